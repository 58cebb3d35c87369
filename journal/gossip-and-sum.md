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
