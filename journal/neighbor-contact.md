# One rule for contact on field links

**Problem.** Five faults had one cause: contact depended on a single probe, or on a schedule that the other end had
forgotten. They are [a restarted relay](bugs/child-of-restarted-relay.md), [a moved relay](bugs/leaf-of-moved-relay.md), [a
healed link](bugs/healed-link.md), [unused links](bugs/majority-on-unused-links.md) and [a rolling
restart](bugs/rolling-restart-quorum.md).

**Rule.** `mesh/contact.py` tries each link that may lead to a missing device, at a rate that follows the round
interval. It replaces the search of [an earlier entry](mesh-rules.md#the-search-for-absent-neighbors), and the
timers of the node and the simulator.

| Option | Why not |
|---|---|
| Every census lists the absent devices (not built) | Before a regular round, each device checks in by itself. Twenty neighbors would dial each dead device in each round |
| A restarted device tries all neighbors until they answer (built) | 8% of the links are dead for good, and over an initial link the missing end can dial too |
| A second probe 3 s after each, as before (built) | It doubles the cost of a search, which now has two passes per round |

**Cost.** Simulated with 100 light devices on `wisun-150`, 15-minute rounds and one seed, over the second hour of
each condition. The device has 20 neighbors.

| Bytes sent | Before | After |
|---|---|---|
| A fleet without faults, per device and 15 minutes | 2.77 kB | 2.77 kB |
| One restart, added over all devices | 10 kB | 63 kB |
| A link from a signed change that never answers, per 15 minutes | 0 | 1.2 kB |
| A device that is cut off from all neighbors, per 15 minutes | 19 kB | 46 kB |
| 40 devices whose other 60 are down, per device and 15 minutes | 28 kB | 34 kB |

A restarted device also keeps a session with each neighbor, on which later signed changes are announced.

With this rule and the restoration of witnesses, two cases of `tests/simulator/test_field_conditions.py` exceed their
budget of 20 kB: `regional` with signed changes sends 29 kB, and `streets` with a storm and a cut 32 kB. In
`tests/mesh/test_tree.py`, a neighbor's handshake takes the root to 3,073 bytes against 3,000. All three are strict
expected failures.

**Since.** A restarted device [contacts only its former tree links](measured-links.md#stored-hints), and the third test passes.
