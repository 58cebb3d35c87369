# `audit` failed after a rolling restart that removed `--capture`

**Found by** an independent test of the operator's tools: `audit_fails_after_capture_is_removed`.

**Symptom.** A temporary capture of a running fleet gave exit 2 with the later histories.

**Cause.** Only the rolling restart that adds `--capture` was exempt.

**Fix.** The successor of a captured process is exempt if each process that still captured was also replaced by one without a
capture while it ran. A single node that restarts without `--capture` still gives exit 2.

**Second fix.** A crash during that rolling restart still gave exit 2, since only a direct successor was exempt. The rules now
apply to a node's consecutive processes with, or without, a capture as one span.

**Test.** `test_only_a_complete_rolling_restart_ends_the_capture` in `tests/checker/test_capture_coverage.py`.
