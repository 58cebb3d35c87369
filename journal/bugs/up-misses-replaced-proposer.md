# `up --rounds` did not end after the proposer's node was replaced

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** After `device replace` of the proposer's node and a start of the new directory by hand, that node was the
proposer again, and `--rounds 60` still ran at round 92. After the replacement of 3 of 5 nodes, `up` exited 2.

**Cause.** Only the proposer's history records decisions and saves. The printed start command wrote no history, and `up`
read only those of the nodes that it had started.

**Fix.** A node that starts without `--history` while `up` runs its state directory writes its history there, and takes
the run's round interval and held-out range. `up` follows `nodes.json` and reads these histories. A node locks its
history, by which `up` notices its start and its end, also after a kill. The exit of a replaced node is never fatal.

**Rejected.** Letting `up` start new directories: the operator's own start, perhaps on another machine, would be a
second copy.

**Cost.** Such a node outlives `up`, and keeps the run's settings until its restart. Its first log line names them.

**Test.** The last two tests of `tests/launcher/test_fleet_changes.py`.
