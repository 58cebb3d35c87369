# Which lines of a damaged history file count

**Problem.** One line that a power loss had cut made a node ignore the whole file, and the device had no forecast until someone edited it.

**Decision.** Each line is judged by itself. A block that PyArrow parses takes the former path. Any other block is split line by line, and
its cells are converted with a mask of the invalid ones. A row that continues a cut line is lost with it, since its start is unknown.
Bisecting a block with the strict parser was rejected without a trial: a file in which every line is invalid would need two calls per line.

**A last line without a line break** is either a file as an editor saves it, or a cut load.

| Option | Result |
|---|---|
| Count it if it parses, as in 0.4.0 | `12` of `123.4` becomes the forecast's origin |
| Never count it | A saved file loses its last reading |
| Count it if it has as many decimals as the longest of the preceding loads, up to 6 (chosen) | A cut is then below the file's resolution. A complete integer or shorter load is set aside too, and reported |

**Limit.** Damage that leaves a valid row cannot be detected: a cut load whose line the logger ends later, or one that joins the next load
when `load_kw` is the first column.

**Tests.** `tests/readings/test_damaged_lines.py` cuts a row at every byte, in four layouts.

**Cost.** Measured on 3 million rows and 2 cores of a busy machine: a clean file takes 0.66 to 0.69 s, against 0.69 to 0.72 s in 0.4.0 (three
alternating runs). With a cut line in every block, it takes 7.3 s (one run).
