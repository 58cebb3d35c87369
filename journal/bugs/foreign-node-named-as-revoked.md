# A valid node of another region was named as a revoked key

Found by an independent test of border links: after `link remove`, the health named the former peer for a day.

**Cause.** A node counted as foreign only while it had a link. Afterwards, the device index in its certificate was compared with this region's revoked indexes.

**Fix.** A former border peer stays foreign. A refused key is named only if this region knows the node, which also covers a new border peer that dials before the change has arrived.

**Test.** `test_a_former_border_peer_is_not_named_for_a_revoked_index_of_this_region` in `tests/regions/test_regional_health.py`.
