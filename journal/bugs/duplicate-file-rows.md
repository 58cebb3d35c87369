# A correction that was appended to a reading file was averaged

**Found by.** An independent test of the clients, as a lead without a script.

**Symptom.** Two rows with one timestamp gave their mean, whereas the later of two posts stays.

**Cause.** The streaming pass and its checkpoint keep only each step's mean and count. A 2 GB file has 67 million rows.

**Fix.** Timestamps are parsed to the microsecond, as in posts. Each chunk keeps the last row of a timestamp, and a row
without a load withdraws it, unless its line is unfinished. The pass notes each step to which a chunk returns, other than
by continuing the previous chunk's last step. Before the checkpoint, it reads the rows of those steps again. The checkpoint
of a CSV file lists the range of steps in each segment of about 2 MB, so only those segments are parsed. The shared
decoder of `readings.parquet` passes rows to the nodes instead of means, and so needs no second pass.

**Failed attempt.** A prototype without segments parsed the whole file at each poll if a logger repeated its last row
(1.4 s instead of 0.17 s for 8 million rows). It also took rows within one second for duplicates.

**Later.** An independent test found that a withdrawn last step lost the file's cadence. The two steps before it are now
read again too.

**Cost.** CPU time of two alternating runs on a loaded machine:

| Read | Before | After |
|---|---|---|
| Sorted CSV file of 8 million rows | 1.6 to 1.7 s | 1.8 to 2.0 s |
| After appending its last row again | 0.2 s | 0.2 s |
| The same rows shuffled | 1.8 to 2.1 s, 120 MB | 11 s, 375 MB |
| 4,000 devices from the shared decoder | 0.1 s | 0.7 to 0.8 s |

A shuffled file with readings finer than the step takes a further pass for each 4 million rows. A Parquet file has no
segments, so a duplicate across chunks costs one pass over its device's row groups. Earlier caches are rebuilt once.

**Test.** `tests/readings/test_duplicate_rows.py` compares growing files of all three kinds, and the shared decoder, with
a dictionary of their rows.
