# A new readings.parquet blocked its node

**Found by** a trace of the event loop on real nodes of 4,000 devices: 1.0 s, and 4.6 s once the devices had posted readings. The peer closed its link.

**Cause.** A thread read the file, but one call of the loop then rebuilt every window.

**Fix.** The windows are rebuilt in slices of 20 ms.

**Test.** `test_changed_files_of_many_devices_apply_in_slices`.
