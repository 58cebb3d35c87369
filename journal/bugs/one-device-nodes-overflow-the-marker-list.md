# One-device nodes that restart together overflow the marker list (open)

**Found by** reading [the fix for large nodes](restarted-nodes-overflow-the-marker-list.md), and reproduced in the simulator.

**Symptom.** After 8,000 of 20,000 one-device nodes return to a deep mesh with churn and back-to-back rounds, some serve their first version after 4 epochs instead of 3.

**Cause.** The list holds 4,096 nonces. The other devices depend on replies, which need every relay of their path to survive. With an unbounded list, no device took 4 epochs.

**Attempts.** Simulated with `python -m experiments.mass_rejoin SEED 8000 CHURN`. Each cell counts the restarts that took 4 epochs, of 9,000 to 11,000:

| Seed, and churn per hour | 2, 15% | 5, 15% | 3, 5% | 14, 5% | 17, 5% |
|---|---|---|---|---|---|
| Unchanged | 229 | 11 | 1 | 25 | 30 |
| An unbounded list | 0 | | 0 | 0 | |
| Covers | 0 | 0 | 1 | 147 | |
| Covers, and a full list keeps the shorter of two merged ones | 0 | 0 | 0 | 662 | 95 |
| The same, with new covers in each wave | 1 | | | 187 | 63 |

A *cover* was the nonce of a relay's own request, listed once per 100 overdue devices and kept by a full list. Its marker served as the reply to that request. It needed no new message.
It fixed the three seeds that it was designed on, and made both new failing seeds worse, so it was withdrawn. The late devices got no marker for two epochs although their covers were listed; why was not established.
One candidate: while the nodes return, the tree changes, and a cover reaches only the devices that asked through its relay. The unchanged code had no late device on 9 further seeds.

The unbounded list was not adopted. For 100,000 devices it puts 900 kB on each link of the trunk ahead of the votes, and can put as much into a proposal (computed). That would stall a radio, to save one round.

**Test.** `test_more_one_device_nodes_than_a_list_has_nonces_serve_within_3_rounds`, an expected failure.
