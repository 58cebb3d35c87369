# Import guessed a unit, a decimal mark, a date order or a sign

**Found by** an independent test of the import, with files of known loads. Each gave wrong loads with exit code 0.

| File | Cause | Fix |
|---|---|---|
| No unit: kWh were 4 times too low, and W 1,000 times too high | kW was the default | Refused. The cue list for "energy without a unit" is gone with the default |
| `987` and `1.287` W | The delimiter decided the mark, even a tab | Only a comma or a semicolon implies a mark, and not if whole numbers stand beside values of three decimals |
| `25-01-13` | A first field above 12 proved day-first | The year is last only if the dates would otherwise be invalid or span more years than days. `--year-first` is the other answer |
| Newest row first: each day's last interval was 24 hours early | A closing `00:00` was recognized only after ascending steps | The rows are examined in the order of time. The convention is decided for the series, so a gap before one midnight does not hide it |
| `Energy supplied to the utility` as a title | No word of it was listed | Function words of a sentence, which are a closed class, ask for `--direction` or `--scale` |
| A real zero beside a gap, in a row per day | Two rules blanked zeros | Only a last zero of an otherwise empty day remains a placeholder |

Refusing files without a unit made `--unit` common, and that flag replaced the stated unit of every other file of the command. It now
fills only the missing units if any is missing.

**Rejected.** Refusing every unknown title. Most titles are names, such as `Lastgang Werk Nord`, and must give the result of a clean file.

**Open.** A title that is one unlisted noun for export, such as `Rückfluss`, cannot be told from a name. The 1,700 files of the earlier count of such
misses were not kept, so [new ones were counted](solar-export-under-unlisted-title.md). In a random order of rows, nothing shows a closing `00:00`, or which autumn hour a row is in.

**Cost.** A file without a unit, and a single day with a year of two digits, now need a flag.

**Test.** `tests/readings/test_import_ambiguity.py`, and the seeded property test `tests/readings/test_import_spellings.py`.
