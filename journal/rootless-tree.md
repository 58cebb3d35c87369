# A dead root's tree wins elections

**Problem.** After the proposer's node was killed among 5 nodes of 6,000 devices, the next census with a quorum
came 12 s later (measured, `time_to_model.py --fault kill --fault-target proposer`). New trees of thousands of
devices formed, shrank and vanished.

The old tree has the later term, so it is better than any new one until the last of its orphans gives up. Only
subtrees of 30 devices asked for its root before returning. That rule missed that a returning leaf reverses the
path to its own root, and so takes the whole new tree along.

Simulated with the same fleet, 5% churn and fixed costs per event. Seconds from the kill to a census with a quorum:

| Design | Seconds, by seed |
|---|---|
| Subtrees of 30 devices ask | 3.8 to 10.9 (8 runs) |
| On stream links, every device asks | 1.9, 1.9, 2.1, 2.2; 4.9 where churn had just removed the root |
| The same, and a reply with a broken path does not count | The same times in the 3 seeds repeated |

**Decision:** the second row. Field links keep the first, since a request costs 0.6 kB per hop there.
