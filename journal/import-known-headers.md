# Import decides only by flags and known headers

**Problem.** Release 0.4.0 inferred signs and units from titles, remarks and partial headers, with exceptions for
prices, addresses, tariffs, firmware versions and creation dates. Each exception hid another statement. Five kinds
of ordinary file were read wrongly with exit code 0: a direction column beside a channel column, an export period
taken for a creation date, an export after a tariff, a named zone, and an unsupported unit.

**Decision.** The two questions are separate. `known_names.py` decides, and only for a whole text. `cues.py` is
the one word list, and only refuses, so a word too many costs a flag. A refusal is useful only if flags can express
both readings, which needed four new ones: `--direction`, `--scale`, `--scale-column` and `--missing-mark`.

| Lines | 0.4.0 | Now |
|---|---|---|
| Interpretation of words: 6 deleted modules, 5 new ones | 1,131 | 875 |
| The same, with the modules that choose columns and net channels | 2,464 | 1,910 |
| Damaged lines, a new feature | 0 | 229 |
| `readings/importing/` | 4,976 | 4,788 |

The design review estimated 2,600 lines. That was not reached: times, clock changes, interval lengths, archives,
NEM12 and cleaning, which were to stay, have about 2,650 by themselves. Of the 875 lines, about 250 are the two
tables. The cyclomatic complexity of `take_value_columns` was 43; no function that reads a table now exceeds 10.

**Options that were rejected.**

| Option | Result |
|---|---|
| Refuse every unknown title | Not built: a plain title must give the result of a clean file. So the word list can miss a statement, whereas an unknown header of a value column is refused without it |
| Let `--value-column` dismiss an export title, as 0.4.0 did | Another refusal asks for that flag first, so the user would never see the title. `--unit` and multipliers have the same flaw |
| Take every set of unknown headers with units for meters | `Consumo registado (kW)` and `Injeção registada (kW)` became two meters with positive load |
| Read a unit from the end of any header | `Load 1000 kW` lost its factor. With a unit before a name, `kWp` was `P` in kW |
| No exception for creation dates | `# Exported: 2025-01-20` is a common plain title. It is now a known whole line with exactly one date |
| Refuse a file that mentions no unit | Not built: `time;MT_001;MT_002` is a documented layout. It remained kW, with a note, [until that gave wrong loads](bugs/import-guesses.md) |

**Check.** `tests/readings/test_import_utilities.py` has 46 model-written layouts that resemble the exports of
utilities, historians and loggers. 16 need no flag, and 29 are refused with flags that give the true loads. One has
end labels and says nothing of them, so it needs `--interval-label` unprompted. Of over 100 further model-written
titles with a statement, the first word list missed 20, such as `Gain: 10` and `London time`. Most were then added, so
other misses are likely.

**Independent check.** Of 1,492 model-written files with known loads, most of them written to find misses, 196
were imported wrongly with exit code 0. The largest groups had no word in common: sheet names, cover sheets, tables of
metadata, and columns of codes. The first three are now compared like titles. For codes, no word list works
(`Q` with `A` and `N`), so `code_columns.py` refuses by structure: short unknown codes that vary within one series,
or a cell whose rows all hold one placeholder. Refusing every short code was not built, since regions and
tariff groups are short codes too, but constant per meter. Unlisted words remain the limit of a word list.

**Damage.** A line is repaired only if a power loss explains it: NUL bytes, the start of a row before a whole row,
a rare short row, or the header. Skipping every invalid line, as a node does, would also have skipped `1,5` with an
unquoted decimal comma, and a second header in MW.

**Speed.** A separate pass for damage took 0.86 s of a profiled 10.3 s, so it now also collects the column samples.
Measuring the fleet's interval only for a sparse meter saves 0.89 s of that profile. These are wall times on 2 cores
of a busy machine, in alternating runs:

| Input | 0.4.0 | Now |
|---|---|---|
| Long table, 5.8 million rows, 178 MB | 7.2, 7.6, 6.7 s | 7.3, 6.9, 6.8 s |
| Long table with dates like `1/5/2025 8:15`, 75 MB | 3.3, 3.6, 3.6 s | 3.6, 4.1, 3.2 s |
| 2,000 columns of meters, 18 MB | 5.9, 6.1, 8.7 s | 5.3, 7.1, 6.5 s |
| 300 files of 2,880 rows | 3.7, 4.6, 4.7 s | 4.2, 3.9, 4.5 s |
