# A repaired subtree served a version a second late

**Found by** the time-to-model benchmark. In most runs of 400,000 devices, 90% served the first model 0.8 s after its decision, and 99% only after 1.5 s.
[Earlier entries](../time-to-model.md) list that as not diagnosed. On two nodes, the late devices came in blocks of 400 to 1,200.

**Cause.** A large host delivers its newest message first, and commit notices before others. When a relay stopped at the commit, its children's `LinkDown` lay at the bottom of that stack.
So did each step of their repair, and their requests for a missed model. The subtree waited until the notice, and then the next collect wave, had reached all other devices of the node.

**Fix.** Link events, beacons, path searches and fetches of heads and models have a stack of their own, which goes before the notices. Each device still gets its messages in order.
In 16 epochs on two nodes, 99% then served within 0.25 s of the 90%. It costs no measurable CPU time; [the figures](../cold-start-cpu.md) are from 32 nodes.

**Test.** `test_a_repair_does_not_wait_for_a_later_wave` in `tests/host/test_transit.py`.

**Left.** One of six runs on 32 nodes still took 1.2 s. A repair that needs a timer waits until the host's messages have drained, which is the likely cause (not traced).
