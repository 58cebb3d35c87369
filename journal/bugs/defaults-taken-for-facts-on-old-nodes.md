# Commands took the defaults of omitted fields for the reports of 0.5.0 nodes

**Found by** an independent test of the upgrade, in which the operator's machine comes first.

**Symptom.** A node without a quorum confirmed `Published`, and let `ca rotate --only-copy` proceed. `publish --keep` left a discarded rollback and a discarded voter in effect.

**Cause.** Release 0.5.0 omits `reaches_majority`, `rollback_ranges` and `voter_index_limit`, whose defaults mean "connected" and "nothing to reverse".

**Fix.** The receipt of such a node takes the count of voters from its summary. `--keep` needs an upgraded gateway whose epoch has applied as much as that of any other. Without that condition, an independent test lost the reversal of a freeze. While old nodes run, it also needs the applied branch, which they do not
[pass on](refused-directive-signed-again.md).

**Cost.** Two more requests per receipt of an old node. A conflict during an upgrade ends only after one node is upgraded.

**Test.** `test_no_report_and_no_resolution_rests_on_a_field_that_the_nodes_omit`.
