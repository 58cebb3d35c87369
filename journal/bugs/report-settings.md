# Reports failed after a change of the horizon or the model

**Found by.** An independent test of the operator's tools, with the script
`report_fails_on_archives_after_horizon_change`, and in a browser.

**Symptom.** `report` on archives, and `up --report` after `fleet set horizon=8`, exited 2: a cluster was trained with
other settings.

**Cause.** Both took the settings from the operator's files, as they were at the start.

**Fix.** A proposal in the history records its epoch's settings, and the report uses the newest. It scores no version
from before the change. `collect` takes the settings from the node's stored epoch.

**Cost.** About 65 bytes per proposal in a history (computed).

**Test.** `test_rounds_and_evaluation_follow_a_new_horizon` in tests/launcher/test_fleet_changes.py.
