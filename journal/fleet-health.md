# Fleet health from one node

**Problem.** `status` asked every node, and a control room reaches a few gateways.

| Option | Cost |
|---|---|
| A wave of its own | Four more packets per link, about 400 bytes of headers per device (computed). Not built |
| In the epoch record | Stored and hashed by every device in every round, and a new record format. Not built |
| Only at the root, fetched on request | A routed request and reply over up to hundreds of hops. Not built |
| **Up in the collect wave, down in the propose wave** | 88 bytes per device and round |

That figure is simulated: 200 one-device nodes on `wisun-150` for 4 rounds sent 9,929 bytes per device
and round without health, and 10,017 with it; the busiest sent 47.2 and 47.8 kB. No device had a
problem. A full list of five adds about 120 bytes (computed).

Assessing a device takes its status and the age of its readings, which is too slow for every
back-to-back round of a node with thousands of devices. So the proposer sets `needs_health`, and other
rounds cost two attribute tests per device and no call. A timer per host was the alternative, but the
simulator would then run 400,000 of them.

Absent devices are counted, not named: only their indexes are known on the mesh. A side without a
quorum runs no propose wave, so its figures age, and `age_seconds` shows that.

## A freeze is no fault

The worst devices were first ranked by "does not train", then by "stale". A frozen device is both, so
after a freeze five arbitrary identifiers displaced a stuck sensor, and one banner line per cluster
displaced an outage. A new device state would have broken clients that know five. Instead, one ranked
cause replaces the first flag at the same size on the wire, and a freeze has none. A count of stuck
sensors was left out, since every count costs each device bytes in each round.

A report's age alone is a poor sign that it is outdated: at 15 minutes a round, a gateway behind a cut
would show the old counts for half an hour. A lost quorum therefore outdates it at once.

## States that the next record decides

After a blackout at the default interval, `status` said "a fault has paused devices" for 15 minutes
while all trained. The collect wave assessed the devices under the record with too few members, and the
total travelled with the record that ended the pause. Recovering and overdue devices fared likewise.

| Option | Result |
|---|---|
| Another round after such a record | Four more waves, on field links right after an outage. Not built |
| Clients hide the warning once the head is newer | Also hides a lasting fault, and leaves the counts wrong. Not built |
| **Such devices report by cluster, and the root sets their state from its proposal** | No wave; one more summary per affected cluster |

A first version required a restarted device to hold its marker. The reply is often still in flight, so
30 of 120 simulated devices stayed "recovering". A device that the record does not confirm hastens the
next round, which corrects the report. Training devices were grouped only later: see [late-pause.md](bugs/late-pause.md).
