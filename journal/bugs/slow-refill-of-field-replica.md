# A field replica refilled only 12 days of a chain per day

**Found by** the independent promise check, and computed in a review.

**Cause.** A replica may pull 24 kB per round, which keeps its relays within the radio budget. It pulled whole models of 1.9 kB, although consecutive
versions differ in 30 to 1,062 bytes, 140 on average (38 versions of the default model).

**Fix.** From level 2, a reply on field links has each cluster's first model whole, and the others as deltas (`archive/version_deltas.py`). The replica
checks each result against the version's hash. The budget is unchanged, and counts 100 bytes of metadata per delta.

**Result.** 90 versions per round instead of 12, so a year takes 4 days instead of 30 (computed). In the simulated test, 100 versions take 0.25 round intervals instead of 7.9.

**Cost.** `ArchivedVersion.delta` adds a byte to each listed version. Relays cannot check a delta's hash.

**Remains.** The refill is still bounded by the radio, and a model that changes all its bytes in each round gains nothing.

**Tests.** `tests/rounds/test_version_deltas.py`.

**No faster refill fits the radio budget** (computed). The expected failure asks for 95 models that do not compress within 3 rounds. At the default model's size, each relay on the path then sends 60 kB more per round,
6 times a mean device's traffic, and a longer chain needs more in proportion: a year needs 22 MB per round, or 2.8 MB as deltas. The limit for the busiest device is 10 times the mean.
