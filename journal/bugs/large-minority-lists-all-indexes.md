# A large minority listed all indexes as absent

**Found by** an analysis of [the bytes in a cut](../cut-bytes.md).

**Symptom.** In a minority of over about 25,000 radio devices, each device dialed all of its neighbors, for about 40 kB (computed).

**Cause.** A census before a long pause must list every absent range, but could hold only 256 of them. Beyond that, it listed all indexes.

**Fix.** From protocol level 2, a longer list travels as the runs of the present indexes (`CensusPlan.present_runs`).

| Minority, share that is stopped | Ranges | Bytes of the plan (measured) |
|---|---|---|
| 40,000, 1.25% | 485 | 565 |
| 160,000, 1.25% | 1,980 | 2,261 |
| 200,000, 2% | 3,874 | 4,089 |

Beyond 4,096 ranges, the census still lists all indexes. Each hop stores a census whole, so a longer list would add minutes to the wave.

**Rejected.** Merging the closest ranges needs no new field, but lists 55% of the present devices of 160,000 (computed). A listed device also starts no search.

**Cost.** Those bytes, in each census of such a minority before a pause of 160 s or more.

**Tests.** `test_a_minority_with_a_long_list_of_gaps_contacts_only_absent_neighbors` in `tests/mesh/test_field_search.py`, and `test_a_large_minority_lists_only_absent_devices_before_a_long_pause` in `tests/mesh/test_tree.py`.
