# How a cluster trains the analog network

**Problem.** The network has about 10,000 parameters, or 10 kB at one byte each. That is a radio's whole budget for a round, every relay
forwards every cluster's model, and witnesses keep every version. A gradient needs about 1.5 ms per example, whereas a member's linear update takes 0.15 ms in all.
Validation did not cover the former residual layer, so one false update raised the served error by 31%.

Current figures are in `docs/concepts/forecasting.md`. The figures here are offline, on the meters with an even index, unless they name the protocol.

## Designs

`experiments/adapter_variants.py` gives each design 13 steps with 16 contributors, on the same examples. Each pair is the held-out MAE and the loss on
injected events, relative to the shipped parameters; two seeds differ by about 0.003 and 0.01.

| Design | Bytes in a version | Households, 4 leads | Buildings, 24 leads | Household sums, 24 leads |
|---|---|---|---|---|
| Output layer, Newton steps on summed Kronecker factors | 900 | 0.991, 1.10 | 0.996, 1.18 | 1.002, 1.22 |
| Rank 11 in each layer's singular vectors | 1,100 | 0.993, 1.00 | 0.997, 1.00 | 1.004, 0.99 |
| Whole network, orthogonalized steps | 10,000 | 0.991, 1.02 | 0.997, 1.01 | 1.011, 1.01 |
| The same in the adapter's radio bytes, which allow one step | 10,000 | 0.993, 1.00 | 1.008, 1.00 | 0.999, 1.05 |
| Adapter of 256 coordinates | 256 | 0.989, 1.03 | 0.996, 0.98 | 1.010, 1.00 |
| **Adapter of 1,024** | 1,024 | 0.987, 0.99 | 0.997, 1.00 | 1.005, 0.98 |
| Adapter of 4,096 | 4,096 | 0.988, 0.99 | 0.998, 1.00 | 0.999, 0.99 |
| 1,024, without injected events | 1,024 | 0.987, 1.02 | 0.997, 0.99 | 1.010, 1.02 |
| 1,024, twice the steps | 1,024 | 0.986, 0.98 | 0.998, 0.99 | 1.005, 0.98 |
| 1,024, twice the contributors | 1,024 | 0.986, 0.98 | 0.998, 0.99 | 1.003, 0.98 |

The adapter's directions are the products of each layer's Kronecker eigenvectors in which gradients on generated loads vary most. It is as accurate as the
whole network in a tenth of the bytes. The output layer alone is nearly as accurate, but loses 10 to 22% on events.

A well pretrained network leaves little to gain. From a network with only 1,000 steps of pretraining, 25 steps gained 5.4% on households with the adapter, 5.0% with the whole network
and 1.0% with the output layer. All sums of households share one month's weather, so they overfit it, and the cold spell after it costs them 0.5%.

A version holds only the adapter, and names the digest of the shipped files in its tensor's name. Storing the whole network in each version would have cost a witness 350 MB a year (computed). A release
that ships other parameters [resets the adapter](private-model.md#versions-of-another-network).

## What each change gains

| Change | Gain by itself |
|---|---|
| Clipping gradients, instead of normalizing them | Smooth loads take shorter steps: 1.008 became 0.996 on household sums at 96 leads |
| A third term that moves the mean against its average error | The households' bias on the training range fell from -5.3% to between -1.4% and -2.7% in 24 steps, at the same MAE |
| A step every 16 rounds, not every 8 with half the contributors | The same error (0.992 and 0.993), and half the validations |
| About 10 contributors, not one member in 16 | With 12,000 devices on 3 nodes, the network's round took 8 s, where it had taken 18 to 24 s at a similar load |
| Each cluster trains in its own round, set by its profile's peak | The longest round fell from 8.8 s to 3.6 s, against a median of 2.0 s. It was 3.9 s in 0.4.0 |
| Examples are built 6 at a time | A one-device node's peak fell from 103.2 to 97.4 MB, for about a third more CPU time per gradient |

## Validation

Scoring the served forecast costs a member 20 ms, and the linear stages 0.6 ms. The protocol uses only ratios of losses from one call. So the loss is the linear stages',
changed by the relative difference in served pinball loss only if the adapters differ.

| Option | Result |
|---|---|
| Add the absolute difference of served losses | It showed half of the harm: 1.07 for a true 1.14, since the served error is below the linear one |
| The same origins while readings do not change | An old version that was lucky on them stayed the best in 52 to 91% of the rounds, and members then scored two networks |
| **Relative difference, within 20% per member, on origins that depend on the head** | See below |

In 200 rounds of the protocol on the households and the mixed fleet, at two horizons each, the limit of 3% failed sound versions in 3 of 5,572 validations, never twice in a
row. Without the bound of 20%, and with steps in every 8th round, it had failed 13 of 1,393 on the households at 4 leads. Clusters of under 9 members were not measured.

The mean gradient is clipped to a norm of 0.4, under twice that of a correct one, so one false update moves no further than two correct steps. A random false gradient, repeated 6 times, did no measurable harm.
Sign-flipped steps add up, and validation against the best version stops them within 6% (`tests/learning/test_adaptation.py`).

## Wrong guesses

- Bytes were expected to limit learning. CPU time and the noise of few examples do: four times the coordinates gain nothing.
- The rate that suited the poorly pretrained network, 4, was four times too high for the next one, and cost household sums 2%.
- Whitening the adapter with the dense Fisher matrix, or its top 32 directions, gained nothing over the Kronecker scales, and diverged at higher rates.
- One step made a young sensor with a flat load 9% worse. Shifting the expert's clock in the injected events, so that the network would keep distrusting it, changed nothing. The
  cause was noise, which shorter steps with few contributors and better pretraining removed.

## Radio bytes

`analog` seemed to cost 10.2 kB a round where `linear` cost 7.0, but those were two benchmarks. On one (`benchmarks/radio/fleet_rounds.py --devices 1000 --intervals 20`, simulated) they cost 7.3 and 7.2 kB.
The bytes were in the output layer's statistics, 290 of an update's 338 values, which one new reading in 2,688 hardly changes. `analog` now sends them in rounds 1 to 5 and then in every fourth.
On `benchmarks.radio_field` with 1,000 devices and restarts, that lowered the mean from 9.5 to 7.5 kB: updates fell from 2,174 to 908 bytes, and pushed models from 654 to 457.
