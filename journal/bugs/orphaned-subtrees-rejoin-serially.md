# The subtrees of a dead relay rejoined one by one

**Found by** an independent test of real nodes on `dtls`.

**Symptom.** A relay died between rounds. Its 35 neighbors were also linked in a line, and only the first had another link. With an early round every 28 s, the last ones fell 5 rounds behind, and reported `training`.

**Cause.** An idle subtree tests its parent only once it hears of a missed wave, and the link timeout then takes 10 to 16 s. `MissedWave` went only up the path, so the next subtree heard nothing until this one had rejoined or become a tree.
The timeouts thus added up along the line. The rule for [stale lists](search-from-stale-list.md) adds up to a round per subtree, but without it they would still add up, so it stays.
The simulator shows the same lag with the same links and gaps. An earlier simulated line of 40 did not; its links were not recorded.

**Fix.** From protocol level 2, `MissedWave` names the newest epoch. A device that lacks it passes the message, once per pause, to its tree links and its 3 best other neighbors, or to all neighbors from the second missed epoch.
The timeouts then run in parallel. A device that has missed only a census, or whose wave is still on its way, tells only its parent, as before. On the real nodes, the lag 20 s after each round is now 0.

**Cost.** Mean kB per device and interval (simulated). Any change alters all later draws.

| Case | Before | All neighbors at once (not kept) | Kept |
|---|---|---|---|
| `streets` of `test_field_conditions.py`, 16 seeds, standard error 0.3 to 0.5 | 18.5 | 19.1 | 18.9 |
| `regional`, 8 seeds, standard error about 1 | 16.0 | 16.5 | 15.4 |
| `feeders`, 8 seeds, standard error about 1 | 11.1 | 11.8 | 11.3 |
| [The cut](../cut-bytes.md), 2,000 devices, 3 intervals, seeds 111 to 114 | 13.3, 17.2, 12.1, 12.1 | 14.4, 21.0, 12.8, 13.8 | 13.4, 18.8, 12.0, 12.3 |
| Its longest round, in seconds | 41, 48, 36, 46 | 58, 75, 46, 87 | 44, 46, 39, 47 |

Larger fleets were not run.

**Test.** `test_a_line_of_subtrees_whose_relay_has_died_follows_early_rounds` and the next one in `tests/mesh/test_contact.py`.

**Remains.** Level 1 keeps the former behavior. A repair still takes 20 to 40 s, so early rounds that are only a few seconds apart can outrun it.
