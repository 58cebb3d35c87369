# Gossip, the exact sum, or both

**Problem.** A version must be one model, bit for bit, which takes an exact sum. Does gossip before
the sum pay for its bytes, and what would gossip alone lose?

The fleet is `meshfl generate FLEET --devices 1000 --seed 7`, trained for 8 rounds. Error is held-out
normalized MAE without the correction.

Simulated with `meshfl simulate FLEET --link-profile wisun-150 --rounds 8 --set gossip_steps=N
--set exchange_interval_rounds=0 --report FILE`; ranges over seeds 1 to 3, all protocol traffic included:

| Model | Gossip steps | Error | Mean kB per device-round | Median round, s |
|---|---|---|---|---|
| linear | 0 (sum alone) | 0.07776 | 6.3 | 18.5 to 18.6 |
| | 1 | 0.07776 | 7.5 | 18.9 to 19.1 |
| | 3 | 0.07776 | 10.1 | 19.5 to 19.6 |
| mlp | 0 (sum alone) | 0.07781 to 0.07806 | 7.7 | 21.1 |
| | 1 | 0.07785 to 0.07805 | 8.4 | 21.3 to 21.4 |
| | 3 | 0.07786 to 0.07804 | 9.9 | 21.6 to 21.7 |

Gossip alone cannot run in the product, since it forks the model. `python
experiments/training_variants.py FLEET --model M` runs it in lockstep. Error is measured, one seed;
bytes and radio time are computed for models and updates only, without consensus or relaying for
other clusters.

| Variant | Error, linear / mlp | Distinct models | kB per device-round | Round, s |
|---|---|---|---|---|
| Sum alone | 0.0778 / 0.0778 | 8 | 2.0 / 2.6 | 2.4 / 2.7 |
| Gossip alone, 4 steps | 0.0780 / 0.0781 | 741 | 2.7 / 6.5 | 0.8 / 1.3 |
| No communication | 0.0785 / 0.0793 | 1,000 | 0 | 0 |

Disagreement, the distance of updates from their cluster's mean relative to its start (measured):

| Step | 1 | 2 | 3 | 4 | 8 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|---|---|
| linear | 0.78 | 0.64 | 0.56 | 0.50 | 0.41 | 0.38 | 0.37 | 0.37 |
| mlp | 0.79 | 0.64 | 0.55 | 0.48 | 0.38 | 0.35 | 0.34 | 0.33 |

**Findings.**

- Disagreement stops falling, because a cluster's members form islands that gossip cannot join.
- Gossip alone is within 0.4% in error, and its round does not grow with the mesh. What it lacks is
  one model per version.
- Before an exact sum, gossip gains nothing. For `linear` it cannot, since it preserves the sum. One
  step costs 18% more bytes and 3% more time. The numbers favor `gossip_steps=0`; a step can only
  help a custom model whose local steps diverge.
- With 22 days of history, the same model trained alone is only 1% to 2% worse. Most of the gain
  over local ridge on this fleet comes from the model, not from collaboration.

**Decision.** The default stays at one step. Gossip inside clusters is a requirement of the product, custom
models can need it, and the mean traffic stays within its budget. `--set gossip_steps=0` saves its cost.

## Gossip that cannot change weights

**Problems.** With one-hot updates and 1% message loss, versions gave a device up to 1.5 times its
weight: the answering side had moved halfway, and the offering side had not. And on a radio, each of
the 20 links that carried a signature or an offer costs a 2.5 kB handshake.

| Option | Verdict |
|---|---|
| Keep the sum-preserving exchange on reliable links | A link that goes down between the two messages still duplicates weight |
| Push-sum with half of the weight | Never duplicates, but a receiver that has replied loses the half. Counts of updates become fractions, and it costs a whole update per device |
| Hand-over to the parent, which trains on from the average | The parent starts first, so it would wait for its children. That serializes computation along the tree, and splits a host's batches |
| Exchange estimates, and sum only each device's own steps | Chosen for models with local steps. Without faults, the sum is that of all local steps, as before |
| Hand-over without further training | Chosen for all models. On a tree link it is an early part of the reply, so it changes timing only |

The first three were rejected on paper. For `linear` there is no longer any pairwise exchange, since
nothing would read its result.

Simulated with `python benchmarks/radio/fleet_rounds.py --fleet FLEET --churn 0 --intervals 3 --set model=M --set
gossip_steps=N`, all bytes on the wire per device and 15 minutes, one seed:

| Model | Off | On | Before, payload only |
|---|---|---|---|
| linear | 7.80 kB | 7.82 kB (+0.2%) | +18% |
| mlp | 8.75 kB | 9.32 kB (+6.5%) | +9% |

Gossip still gains nothing: after round 2, `mlp` was 2.8% above the reference error without it and 2.7%
with it.

**Wrong guess.** That the hand-over is always free. In round 1 the children's cluster masks are not yet
known, so every relay handed over and then sent its children's sum as well: 20.9 against 19.8 kB until the
first model. It is now skipped in the epoch after a partition.

**Cost.** Conductance is now measured on the tree's links, about a tenth of all.

**The gate.** A cluster's majority was counted in answers. A device that a timeout overtook answered
without an update, so one device's own model could become the version of 1,000. Sums now count their
updates. That exposed a stall: with the head's model lost, members train from different older models, and
no base has a majority. The proposer now names one substitute for all.

## Figures at commit 07684d0f

Members gossip only with their parent and children, and only inside their cluster. A device learns
their clusters by exchanging signatures with each new parent. On stream links, for a model without local
steps, only about 256 members of each cluster do so, since a hand-over saves no time there.
A member draws its peer with a probability proportional to the similarity of their signatures.

| Step | Who | Cost |
|---|---|---|
| Pairwise averaging, `gossip_steps` times between local steps | Models with `refine_updates`, such as `mlp`, except on relays of over 4 clusters | 6% of `mlp`'s bytes |
| Push-sum hand-over: the parent takes the member's whole update and weight | A member with no other member below it. A leaf does so in its reply | 0.2% of `linear`'s bytes after round 1 |

Averaging chooses where the next local steps start. A member's update is the sum of its own steps
only, so a lost exchange changes no weight. The hand-over sends an update earlier, and does not
change the model. `--set gossip_steps=0` turns both off.

The costs are simulated: `python benchmarks/radio/fleet_rounds.py --devices 1000 --churn 0 --set gossip_steps=N`.
