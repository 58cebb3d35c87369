# A root without a quorum slept through the return of its devices

**Found by** [the check of the promises of release 0.5.0](../promise-check-0.5.0.md).

**Symptom.** After a cut of 25 s, a root whose census backoff had reached the round interval resumed 179 to 915 s after the heal, on 15 of 24 seeds (simulated).

**Causes.**

- Only a device that got a census as its first wave in a tree woke the root. One that had stayed in the tree, or had seen that census before, did not.
- A census that lost most of the devices kept the long backoff. The lost devices idled in their pause, and no search told them of the heal.

**Fix.** While the root lacks a quorum, relays on field links report the growth of their subtrees, and the root counts it as wakes. A notable loss of devices resets the backoff, as a notable gain did. All 24 seeds resume within 37 s.

**Cost.** A subtree that only moves can count twice, and cause one needless census in a tree without a quorum.

**Test.** `test_a_short_cut_of_the_root_delays_a_generation_by_under_half_an_interval` in `tests/simulator/test_destroyed_devices.py`.
