# Importing meter exports

## Problem

Release 0.1.0 failed on all of 22 small files in the layouts of public meter exports. In 13 of them it
exited with 0 and wrong data: quantities taken as meters, units ignored, register totals taken as
load, export added, end labels taken as starts. The common cause was a default for anything that it
did not recognize: an unknown numeric column was a meter, and an unknown channel was added.

## Decision

A role comes from an option, then from the cells, then from whole words of the header. Anything else
is refused with the flag's name. Cells work in any language: a column of times is a time column, and
a column that says `kWh` is a unit column. All 22 files now give the right rows or such a refusal.

Two defaults remain, because refusing them would stop most correct files. A value without any unit is
kW, and plain names without a unit (`North`, `South`) are meters. The summary states both.

## Wrong guesses

- **A rising series is a register.** Three rows of load often rise, and so does an interpolated day.
  The test needs 12 uneven rises, a rise over more than a day, a level of 100 times the rise, or a
  header such as `Zählerstand`. It only refuses; conversion always needs `--register-totals`.
- **A register only rises.** A net register falls during export: one at 5,000 kWh was read as 20,000 kW,
  and with the flag 42% of its intervals were dropped as resets. The test for it, a level of 500 mean
  changes, refuses none of the 537 Swiss households or the campus buildings. The same check of 112 new
  variants found 7 more silent errors, such as `U,I,P,Q` as four meters and `Peak surplus` as import.
- **A period cell can be split by itself.** `08:00-08:30` is also ISO 8601 for 08:00 at UTC-8:30, and
  was read so. The column decides: a period's end moves with its start, and an offset does not.
- **"Delivered" means import.** It depends on who wrote the file, so it gives no direction.

## Libraries

NEM12, measured on 967,680 readings (CPU seconds, one run) and on four small irregular files:

| Reader | Time | Null intervals in a 400 record | 96 values for 48 intervals | No 100 record | Zip | Dependencies |
|---|---|---|---|---|---|---|
| nemreader 0.9.2 | 6.3 s to parse | Flagged | Silently keeps the first 48 | Read | Read | pandas, sqlite-utils |
| aemo-mdff-reader 2.2.1 | 3.0 s to parse | Zeros; the caller joins a second pass | Error about an `int()` literal | Read | No | None |
| Ours, kept | 2.8 s for the whole command | Gaps | Refused with both counts | Read | Read | None |

With either library the two checks that matter would still be our code.

Workbooks are read with python-calamine, one wheel without dependencies that also reads xls, xlsb and
ods. Each sheet becomes a temporary CSV file, so all layout rules exist once. The whole command takes
2.4 CPU seconds for 100,000 rows. openpyxl only writes the tests' workbooks; it was not timed.

The added checks cost nothing measurable: 2.5 million readings take 2.6 s as a long table and 2.5 s
as 537 columns, against 2.8 s and 2.9 s before (one run each, busy machine).

## Evidence from the whole input

The bugs in the `import-*.md` files came from guesses on weak evidence, so release 0.4.0 decides from all rows and
files of a meter, and refuses the rest. Importing the two real data sets as kWh gives identical files, in 2.4 and
1.3 CPU seconds instead of 1.7 and 0.8. Parsing 2 million quoted CSV rows takes 0.76 s instead of 0.21 (one run
each, busy machine). Two independent tests of these fixes found 14 further bugs, most of them caused by the fixes.
