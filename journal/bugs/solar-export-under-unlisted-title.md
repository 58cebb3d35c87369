# Solar export under an unlisted title was imported as load

**Found by** an independent test of the import, with the title `Rückfluss`.

**Cause.** Only a word list decided whether a title may state the sign. [A name must be accepted](import-guesses.md), so no rule on the text separates `Rückfluss` from `Werk Nord`.

**Fix.** The values decide, in any language. If nothing states the direction, and they are positive by day and 0 in every night, any unknown title, sheet name or constant column needs `--direction`.
Like a cue, this only refuses.

**The count of misses.** The earlier 1,700 files were not kept. These are new ones, in which 195 model-written statements each stand in a title, in a line of metadata and in a column. Their author had read the word list and aimed at
its gaps, so the shares say nothing about real files, and cannot be compared with the earlier 47. No word was added to the list.

| The text states | Files | Wrong with exit code 0, before | After |
|---|---|---|---|
| Export, of a solar plant | 285 | 201 | 0 |
| Export, by day and night | 285 | 201 | 201 |
| A scale | 120 | 33 | 33 |
| A unit, against the header | 90 | 24 | 24 |
| A clock or an interval label | 90 | 54 | 54 |

None of 60 files with a plain title was refused.

**Cost.** A load that is 0 in every night needs one flag under such a title. That holds for none of the 675 real meters of the manual over their whole range, and for one over its first week.
The irradiance of all 9 substations counts as solar, in each week.

**Tried: refuse every unknown title,** unless it or the header names load or import. That ends the misses of the sign, and deletes the check of the nights. But 159 of 1,850 import tests then
failed, among them 10 or more of the 46 layouts of utilities, and plain titles such as `Lastgang Werk Nord` and `Account,0000000001`, which must give the result of a clean file.
Two files that differ only in `Rückfluss` and `Werk Nord` need opposite results, so only a vocabulary separates them. It was undone.

**Open.** Export that continues at night, and the other rows of the table.

**Tests.** `test_any_title_of_solar_values_needs_a_flag`, `test_an_unambiguous_daily_load_needs_no_flag`.
