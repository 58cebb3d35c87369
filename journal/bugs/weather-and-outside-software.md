# Three small faults of weather files and signatures

**Found by** a review of the dependencies, and a test of input files.

**Cause.** `generate --weather` called `clip(None)`, which NumPy 2.0 refuses. Signatures covered msgspec's encoding of `Issue`, which an upstream fix would change. A
column `Ozone` contains `zone`, and was refused as a misspelling.

**Fix.** The bound is `-inf`. The signed tuple is explicit, with the same bytes. Ozone and time zones are no misspelling.

**Test.** `tests/weather` is part of `make test-lowest`; `test_the_signed_bytes_are_those_of_earlier_releases`, `test_a_column_of_another_quantity_is_no_misspelled_zone`.
