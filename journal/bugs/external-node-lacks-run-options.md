# A node that was started by hand got neither the replay nor the capture of `up`

**Found by** an independent test of the operator's tools.

**Symptom.** During `up --replay` or `up --capture`, a replaced or enrolled node that was started with the printed
command revealed no readings and wrote no capture. `audit` still printed "P5 holds".

**Cause.** Such a node took only the round interval and the held-out range from last-up.json. `audit` passed as soon as
it had one captured message.

**Fix.** last-up.json holds the further options that `up` gives its nodes, and a node that joins the run parses them
before its own. `audit` exits 2 if a device received a Collect or Reply and sent nothing, or if a history shows a process
without a capture that ran beside captured ones. Each Boot entry names its capture file for that.

**Rejected.** Requiring a capture for every boot: a state directory that once ran without `--capture` could never pass.
Requiring one for the target of any message: on field links, beacons also go to nodes that never started.

**Limit.** Without histories, `audit` cannot tell that only one of a node's several processes has a capture.

**Cost.** A node that outlives `up` keeps its churn, replay and capture until its restart. `audit` reads each history
twice, and exits 2 on the capture of only some nodes.

**Test.** tests/launcher/test_external_nodes.py and tests/checker/test_capture_coverage.py.
