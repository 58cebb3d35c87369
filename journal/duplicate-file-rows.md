# A correction that is appended to a reading file is averaged (open)

**Found by.** An independent test of the clients, as a lead without a script.

**Symptom.** Two rows with one timestamp give their mean, whereas the later of two posts stays.

**Cause.** The streaming pass and its checkpoint keep only each step's mean and count.

**Fix.** None was built. Replacing one of a step's rows needs every row's timestamp and load, 67 million in a
2 GB file, or a second pass over the steps whose rows are out of order. A correction in place or by post works.

**Test.** `test_an_appended_row_corrects_its_timestamp` is expected to fail.
