# A model that two nodes lacked paused the fleet

**Found by.** An independent test of [the previous fix](proposer-without-model.md), with the script
`missing_model_on_two_nodes_pauses_fleet`. Five healthy nodes of 7 got no version in 30 epochs.

**Cause.** The root's transfer descended into the largest subtree only, and took the same path in each epoch.

**Fix.** It searches the tree depth first. A device returns the transfer after its last child. Children are ordered
by index, so no device keeps state for it.

The script then found a second stall. The new root's nearest members were on the faulty nodes, and their exceptions
ended the validation. It now goes on to all members.

**Cost.** If no node has the model, each epoch sends up to two short messages per tree link.

**Test.** `tests/mesh/test_model_search.py` and `tests/rounds/test_failing_sample.py`.
