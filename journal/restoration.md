# Restoring saved versions

**Problem.** Replacing the disks of 6 nodes one at a time lost all 16 versions saved before. Each
witness came back blank, and nothing copied versions to it. A blank device does not know that it was a
witness, and at 400,000 devices with 5% churn, 5,000 devices start in each round, of which almost none
was.

| Option | Cost (computed) | Verdict |
|---|---|---|
| A blank device asks all its neighbors; relays keep what passes them | 20 handshakes, 50 kB per start. Relays near the root store 200 MB a year | Rejected |
| It floods a request | One message per device, for each start | Rejected |
| Blank devices list themselves in the collect wave | 20 kB or more near the root in each round, and a wave to tell them the result | Rejected |
| Witnesses report each other in a Bloom filter; only devices that match ask | 128 bytes on the witnesses' paths, and in proposals that confirm a device | Chosen |

The filters of the children also route the request, so it needs neither the proposer nor a wave. Treating
every start alike covers old disks without a further rule: the device asks for versions from its own
newest epoch on.

Simulated with `python benchmarks/radio/fleet_rounds.py --devices 1000 --workers 1 --list-messages`: the filter adds
about 125 bytes to a device's 8.4 kB per round. In a round with a restarted witness, the busiest device
sent 1.7 kB of restored versions.

## What it needed

- **Named witnesses.** The wave after a commit used to reach 6 members per cluster, and everyone on their
  paths answered as a possible witness. So the root had to keep every version of every cluster. The wave
  now names the devices that the validation found. Its requests cost 25 bytes per device at 250 devices.
- **Stable witnesses.** They were the first to reply, and so changed in most rounds, which would fill the
  filter. They are now the lowest identifiers of the sample.
- **Merged lists.** A new proposer certifies a head again. Overwriting the list left the first
  witnesses unaware of each other. Keeping the first list failed on real machines: two versions were
  announced on nodes {1,3,5} and then {1,2,5}, and after node 2's disk was replaced, nobody supplied
  them to it. Stores and restore replies now take the union, up to 32 witnesses.
- **A filter by age.** After 3,000 versions under faults, a blackout made all former witnesses and
  the filter's false positives ask, each through most of the tree: with 1,800 devices, 30,000
  messages a second per node for 12 s, with empty replies. Spreading the requests over time would keep
  their total, which at 400,000 devices and 9% false positives is 36,000 through the root (computed).
  The filter now has a second half for the last 8 epochs, and a device whose disk is that recent
  checks only this half. That costs up to 128 bytes more where the filter travels.

**Bug found by the test.** A node reported ready when its last reply had arrived, before that was
durable.

The filter no longer decides alone who asks; see `witness-digests.md`.

**Left.** A witness that is destroyed for good is not replaced, so a version's copies only ever fall from 3.
`witness-succession.md` ends that.

**End.** [Recorded holders](recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
