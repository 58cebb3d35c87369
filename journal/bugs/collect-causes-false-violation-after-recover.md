# An archive lost the witnesses of a recovered model

Found by an independent test of the operator's tools (`collect_causes_false_violation_after_recover`).
`verify` reported a violation of P1 for the archives of a frozen, recovered fleet.

**Cause.** `collect` kept only a device's first write of each model, but `verify` checks each generation
by its own events.

**Fix.** It keeps the first write of each boot.

**Test.** `test_an_archive_keeps_the_witnesses_of_a_model_in_each_boot` in
`tests/checker/test_partial_histories.py`.
