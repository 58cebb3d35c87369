# `audit` missed a tag in a table of three numbers

Found by an independent test of the checkers: a log with a load, a voltage and a power factor per line got "P5 holds".

**Cause.** The numbers of a text or a message were searched only 1 or 2 apart, and rounded values escape the search for exact ones.

**Fix.** They are searched up to 16 apart, and a text is also searched by column, which covers any width and cells of varying format. Chunks overlap by 16 lines of 8 kB.

**Test.** `tests/checker/test_audit.py`: `test_a_rounded_column_of_a_table_is_found`, and the encodings of records.

**Cost.** More passes over the numbers of a text.
