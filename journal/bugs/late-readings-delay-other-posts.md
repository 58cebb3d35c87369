# Late readings for thousands of devices delayed all posts

**Found by** an independent test of the HTTP API.

**Cause.** A late reading makes its device sum that step again from the log, in about 1 ms. Posts updated the windows one after the other, under one lock.

**Fix.** Only the order per device matters. A commit appends its records to each device's queue in the buffer. A post applies the queues of its own
devices for up to 1 s, and leaves the rest to one background task. A forecast or an update applies its device's queue first, so no answer changes.
A health report does not, or a collect wave would wait for all of them.

**Rejected.** Refusing with 503. Queues of one device merge, so the work is bounded by one pass over the devices, however often a client repeats its post.

**Result** (measured once, 4,000 devices on a node). The late post took 1.1 s, and a small one beside it 0.07 s.

**Test.** `test_late_readings_of_many_devices_delay_no_other_post`.
