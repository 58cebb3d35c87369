# A new horizon on a full disk gave a false model error

**Found by** an independent test with random faults (`horizon_change_on_full_disk_reports_model_error`). After the disk
had recovered, the node's devices reported `paused: validation raised ValueError` until the next round.

**Cause.** A device scores candidates under its committed head, but the host replaced the workload only once that head
was durable.

**Fix.** The validation task applies the head's policy before it scores, as the proposer and a delegated solver already
did. Training needs a vote, and so a durable head.

**Test.** `tests/operations/test_settings_on_full_disk.py`.
