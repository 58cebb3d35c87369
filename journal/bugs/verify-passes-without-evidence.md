# `verify` passed claims without evidence

**Found by** an independent review of the checker.

**Symptom.** With the history of one holder missing, `verify` printed "P1 to P4 hold" and exited with 0. Only a note said that the saved versions could not be checked.
The same held for under half of the quorums, for versions without their epoch's record, and for a generation of level 1.

**Cause.** The verdict tolerated a minority of unverified claims, so that the histories of a running fleet would pass.

**Fix.** Any unverified claim gives the status `partial`, a headline that says so, and exit code 2. The report shows the promises as undetermined. `incomplete` keeps its meaning, so a script can still
tell the two apart with `--json`. `demo`, which kills a node, exits with 0 for both `passed` and `partial`.

**Cost.** The histories of running nodes, or those after a power loss or a lost disk, usually give 2. A killed process loses no evidence, since a node writes its history before it sends.

**Tests.** `test_a_saved_version_without_evidence_is_no_pass`. Tests that had asserted a pass for such histories now assert `partial`. Those that kill nodes or omit
histories assert `is_mostly_proven`, which is the former condition for a pass.
