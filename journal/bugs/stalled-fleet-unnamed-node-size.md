# `verify` reported `stalled_fleet` for voters that were no quorum

**Found by** a review of the [margin for unnamed nodes](../copies-of-unnamed-nodes.md), and reproduced with a scripted history.

**Symptom.** 4 of 5 devices ran, 2 of them on an unnamed node of 3. The protocol requires all 5 there, but the checker reported a stall.

**Cause.** The checker sized an unnamed node by its voters, and the protocol by its started roster devices.

**Fix.** `stalled_fleet` sizes each voting node by its roster devices. `no_quorum` keeps the voters, which are a lower bound:
a boot may vote before it has started all its devices.

**Test.** `test_a_stopped_device_counts_for_the_size_of_its_unnamed_node` in `tests/checker/test_liveness.py`.
