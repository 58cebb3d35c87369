# A replaced device on a full disk stopped relaying

**Found by** an independent check of clients' records: `replace_on_full_disk_stops_relay`.

**Symptom.** After `device replace`, the only relay between two halves stayed stopped, and the fleet had no quorum.

**Cause.** A wiped device started only after the write of its empty state.

**Fix.** On a failing or frozen disk it starts at once, and the write stays queued. It promises nothing before a later write succeeds.

**Cost.** None. A device that restarts with its state inside a running node still waits for its last write.

**Test.** `test_a_replaced_device_on_a_bad_disk_starts_and_relays` in `tests/simulator/test_disk_faults.py`.
