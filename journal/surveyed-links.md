# Planning on surveyed links

## Problem

On `wisun-150-imperfect`, 2,000 devices that boot together had a model after 189 to 429 s. The planned tree has the fewest hops, so it
prefers long links: over a fifth of the planned parent links flap or lose over 10% of their frames. A wave waits for each retry and repair.

## Options

| Option | Result |
|---|---|
| Prototype: links with at most 3% loss, plus the minimum spanning tree | Simulated at 20,000 devices on release 0.4.0: 164 instead of 468 s on `regional`, and 474 instead of 862 s on `feeders`. If every link loses 10%, only the spanning tree remains, which is deep and has no backups. The root was chosen without the survey |
| The same from signal strength alone | 349 s. Flapping matters more than loss, hence the column `availability` |
| Shortest paths by expected delay | Not built. It needs the root before the links, and a price in hops for a loss and for an outage |
| Chosen: classes of failure probability, each joining the components that the better ones leave | 0.20 to 0.45 of the time without a survey, before devices [measured their links](measured-links.md). Equal links keep the unsurveyed plan, and the root is chosen on the selected links |

The limit of 3% is the prototype's, and about what 100 probes can resolve. No other value was tried, and the seeds were run once. The classes and the choice of the
root were not measured separately. Each pair of components gets one link, because the level search would use a device with several dead
links as a relay. An unmeasured link ranks just below the reliable ones, which suits both a file that marks only bad links and one that measures most links.

## Length of the survey

Simulated time to model at 2,000 devices, for seeds 11, 12 and 13:

| Survey | `regional` | `feeders` |
|---|---|---|
| None | 237, 208, 189 s | 257, 310, 255 s |
| 5 minutes, 20 probes per direction | 78, 84, 96 s | 126, 142, 168 s |
| 30 minutes, 120 probes | 60, 57, 59 s | 100, 109, 114 s |

Five minutes miss 24% of the flapping links (computed).

## Costs and limits

- For 400,000 devices and 4.0 million links, planning takes 2.5 to 3.1 s of CPU time with a survey, and 2.4 to 2.6 s without. Reading `links.csv` takes
  2.7 to 3.0 instead of 1.2 to 1.3 s. These are three alternating runs on a busy machine.
- Bytes do not always fall. Two of 15 surveyed runs sent 22.5 and 20.8 kB per device and interval, against 13.3 and 14.7 kB without.
  In the first, `bridges` with seed 12, handshakes and retries took 10 kB. The cause is untraced.
- A reliable detour of any length is preferred to one link that fails 4% of the time. A mesh whose reliable links barely connect it
  therefore gets a deep tree. The simulated profile has no such case.
