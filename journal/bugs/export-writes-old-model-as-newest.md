# An export through a cut-off node wrote an old model as the newest

Found by an independent test of the operator's tools (`export_writes_old_model_as_newest`). It exited 0,
with only a warning.

**Cause.** The head counted as unknown only if a queried node had failed, and the models were written
before that check.

**Fix.** Unless the whole fleet responds or a responding device takes part in rounds, an unknown head is
a gap like any other, so no newest model is written. A node that has not noticed its cut yet still
answers with its own head.

**Test.** `test_export_through_a_node_without_a_quorum_writes_no_newest_model` in
`tests/operations/test_client_results.py`.

**Cost.** A node without a quorum cannot tell stopped peers from a majority that trains, so it no longer exports a newest
model. The script `long_history` expected that. An independently written variant, which accepts this refusal and requires
the export by `--version` and through all nodes, passes.
