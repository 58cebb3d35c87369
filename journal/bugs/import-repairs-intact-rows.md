# The repair of a logger's file changed intact rows

**Found by** an independent test of the import. All exited with 0, and called the rows "damaged lines".

| Symptom | Cause | Fix |
|---|---|---|
| A meter lost 93% of its readings | The share of short rows was measured on the first 50 lines | Two short rows in sequence, anywhere, show a writer that omits empty cells. A lone short row is cut or whole by the decimals of its column, or else refused with its line |
| `21234567890` was merged into the meter `1234567890` | The first cell that resembled Unix seconds was the time column | Unix seconds count only under a header of times. After NUL bytes, an identifier is never shortened |
| After one line of NUL bytes, rows that ended with the title were dropped | They looked like a cut row before a repeated title | A well-formed row whose last column holds text stays |

The property test then showed that the last line of a file without a final line break was compared with the decimals of only 50 rows. Comparing it with all rows
had two faults, which an independent test of this fix found: one whole number anywhere let a cut one pass, and a cut line made the import 8 times slower. It is now
compared with the first 10,000 rows. If none has as few decimals, it counts as cut and is reported, which was wrong for 2 of 4,000 random files. If under 2% have, it is refused.

**Test.** `tests/readings/test_import_ambiguity.py`, and `tests/readings/test_import_spellings.py`.
