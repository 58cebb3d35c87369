# Readings passed to another device with their index

**Found by** an independent test of the operator's tools (`discarded_enrollment_leaks_readings`). After
`device publish --keep` discarded an enrollment, the device that took its index trained on its readings and
forecast 4,900 kW. The owner, enrolled again, had none.

**Cause.** `readings.sqlite` named a device by its index, which a discarded enrollment frees.

| Option | Verdict |
|---|---|
| Delete the rows when an enrollment is discarded | Rejected on paper: they were acknowledged |
| A hash of the identifier in every key and journal entry | Rejected on paper: the migration rewrites the whole store, and cannot run on a full disk |
| Rows name a *slot*, and further rows bind each slot to an identifier for good | Chosen |

A slot is the device's first index unless that is taken, so the migration adds two rows and moves nothing. It
runs at a node's first start, so it also covers backups and recovered disks. A binding is repeated in every
commit until one succeeds, and is stored twice, since one damaged row would otherwise detach all readings.

Old readings whose index the node does not host at the migration are ambiguous: their enrollment was discarded,
or the node lost `state.sqlite` and has yet to receive it. They go to the next device with that index only if no
conflict has ever been resolved in the fleet.

**The same mistake elsewhere.** Between noticing a reused index and exiting, the node already ran the new device on
the old window, and took posts for it; it now does neither. `cache/fits.sqlite` is keyed by index, but a fit is used
only if the digest of its readings matches. The history cache is keyed by file and identifier, and witnesses by
identifier. Votes belong to the index by design.

**Cost.** About twice the identifier's length plus 10 bytes per device on disk.

**Tests.** `tests/node/test_reading_owners.py`, and `tests/compatibility/test_released_state.py` for the migration.
