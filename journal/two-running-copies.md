# Two running copies of a node fork the chain behind a cut (open)

**Found by** a review of the manual (N2), and reproduced by an independent test: `two_copies_of_node_fork_chain`.

**Symptom.** A copy of a node started while the original was cut off. The cut then moved, so that each side had a
majority with its copy. Both saved different models under the same names.

**Cause.** An epoch confirms the copy without ending the original's confirmation, and a vote names an index, not a boot.
Both have one key, and so [one incarnation](replaced-key-votes.md). The duplicate detector needs a neighbor that reaches
both.

**Possible fix, not attempted.** The record could name the one boot of each node that may vote, as it names a replaced
device's incarnation. After a blackout of 400,000 nodes, that adds about 3 MB to the record (computed, at 8 bytes per
boot).

**Test.** `test_two_running_copies_of_a_voter_do_not_fork_the_chain` in `tests/consensus/test_copies.py` is a strict
`xfail`.
