# An enrollment of 8,000 devices blocked their node for a minute

**Found by** an independent test of the limits, on real processes.

**Cause.** Each start of a device scanned the whole inbox for the messages of its previous boot. The inbox grew with every new link, and could not
drain during the change.

**Fix.** Only a device that has run before has such messages, so a first start scans nothing.

**A second cause.** The node still applied the whole change in one call of its event loop: 5.5 s for 8,000 devices, after which its peers had
reconnected. The host now applies signed changes from a queue (`node/step_queue.py`), which pauses after each device of a batch of enrollments. Later
changes wait behind it, while the chain and the access rules follow at once. A new term drops the queue, since it makes the host match the chain anyway.
Meanwhile an unknown identifier gets 503 instead of 404. The inbox's limit, which was fixed at the start, now follows the number of links.

**Result** (measured once, on two busy cores). With 25,000 devices no link closed, and the longest block was 0.5 s, for decoding the change, apart from
the [full collections](full-collections-block-large-nodes.md) that the growth started. Starting all devices took 50 s.

**Remains.** A revocation is one step, so that no epoch sees a part of it. It takes 0.11 ms per device of that node, and so over 1 s from about 9,000.
160,000 devices of other nodes take 0.5 s.

**Tests.** `test_only_a_restart_scans_the_inbox`, `test_a_node_answers_while_it_applies_a_large_enrollment`.

**Later.** [Its devices stop in slices](large-revocation-blocks-node.md).
