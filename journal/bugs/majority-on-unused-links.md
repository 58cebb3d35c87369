# A majority that only unused links connected did not train

**Found by.** [The check on separate machines](../promise-check.md). An independent test reproduced it with
`connected_majority_does_not_train`: 23 of 45 nodes in a line had no round in 120 s.

**Cause.** The search tried 3 of 44 neighbors every 10 s, and each census restarted that timer.

**Fix.** A pass over all absent neighbors fits in half a round interval, and no wave interrupts it. A tree with
more gaps than a census holds searches all neighbors in a long pause, instead of a sample.

**Cost.** See [the contact rule](../neighbor-contact.md).

**Test.** `test_a_majority_that_a_cut_leaves_as_a_line_of_unused_links_trains` in `tests/mesh/test_contact.py`.
