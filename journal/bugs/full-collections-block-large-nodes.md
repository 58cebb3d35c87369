# A full garbage collection blocked a large node every 15 minutes

**Found by** a trace of the event loop during an enrollment: 1.1 s with 25,000 devices. It grows with the devices.

**Cause.** A timer started a full collection whether or not there was garbage, and so did the growth by an enrollment.

**Fix.** Above a million blocks, the timer's collection waits until the peak memory has grown by a quarter. Growth during an enrollment resets the base,
as that of the bootstrap does.

**Cost.** A large node can hold garbage of a quarter of its peak memory. The collection that then follows takes as long as before.

**Test.** `test_a_large_heap_is_collected_periodically_only_if_its_memory_has_grown`.
