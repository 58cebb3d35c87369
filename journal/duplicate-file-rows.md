# A correction that is appended to a reading file is averaged (open)

**Found by.** An independent test of the clients, as a lead without a script.

**Symptom.** Two rows with one timestamp give their mean, whereas the later of two posts stays.

**Cause.** The streaming pass and its checkpoint keep only each step's mean and count.

**Attempt.** Keeping every row is too large: a 2 GB file has 67 million. A prototype for CSV files kept the last
row of each timestamp within a chunk, and recorded the steps in which a chunk overlapped earlier rows. Before the
checkpoint, it rebuilt those steps in further passes over the file, 2 million rows at a time to bound memory.
It applied an appended correction, also after a restart. One run each, on 8 million rows and a loaded machine:

| Read | Today | Prototype |
|---|---|---|
| Sorted file | 1.4 s | 1.5 s |
| After appending a new row | 0.17 s | 0.17 s |
| After appending a row again | 0.17 s | 1.4 s |
| Shuffled file without duplicates | 1.8 s | 13 s |

It was rejected, because it harms files that are read correctly today:

- A logger that repeats its last row causes a full pass at every poll.
- An unsorted file takes quadratic time: 34 more passes at 2 GB (computed).
- Timestamps are parsed to whole seconds, so loads of 9 and 1 within one second gave 1 instead of 5.
- An unfinished last line that ended after the comma withdrew its timestamp's load.

The last two can be repaired. The first two need an index from steps to byte ranges in the checkpoint, and the
parallel decoder of `readings.parquet` would need an equivalent. Not tried: storing the row at each step's start
separately, for 4 more bytes per step, which would correct only those rows. A correction in place or by post works.

**Test.** `test_an_appended_row_corrects_its_timestamp` is expected to fail.
