# A residual layer on analogs from the device's own history

Release 0.5.0 replaced this layer with the analog network; see `cluster-training.md`.

**Problem.** One central LightGBM had about 4% less error than the served forecast. A device that
trained alone was within 0.7% of the fleet. A prototype closed the gap with a pretrained hidden layer of
32 units, which would have been several times the size of the whole model.

The design was tuned on the Swiss households, the buildings and `regional`. The homes and the SimBench
profiles were first scored afterward, and decided nothing. Figures are measured offline, one run each,
as held-out error over that without the layer. Current figures are in `docs/reference/benchmarks.md`.

| Layer, shared by the fleet | Swiss, horizon 4 | Buildings, horizon 4 |
|---|---|---|
| 16 hidden units on 25 quantiles and forecasts, 2,000 Adam steps | 0.893 | 0.967 |
| The same, 40 steps | 0.902 | 0.963 |
| Linear, on 13 medians and forecasts | 0.956 | 0.980 |
| Linear, on 40 such features gated by their spread | 0.915 | 0.959 |
| The same without analogs | 0.992 | 0.979 |
| Linear, on one feature: the kernel mode of the analogs | 0.918 | 0.978 |
| Linear, on 16 features chosen greedily, nearly all kernel sums | 0.888 | 0.950 |

**Choice.** A linear layer on 24 kernel features. The nonlinearity that matters, moving to the nearest
mode of a switching load, fits in the features. It adds 112 bytes to the model, needs no optimizer
state and no pretraining. `residual_perceptron.py` of release 0.4.0 repeated the comparison on those
features: 0.887 and 0.942 after 3 Newton steps, against 0.909 and 0.948 after 12 steps of a perceptron
and 0.887 and 0.938 after 40.

| Also tried | Result |
|---|---|
| A second metric for the analogs, over the last hour | 0.3% better, for a second search |
| Analogs from 5,280 steps instead of 2,688 | 0.2 to 0.5% better, for twice the search |
| The band's median day as a feature | 2.5% worse on `regional`: it had seen the training targets |
| One layer and one cluster for all buildings, instead of four | 0.0554 against 0.0555 while every member contributed |
| A baseline that forgets in 16 days instead of 28; a correction refitted thrice as often | No change on the buildings |

## Wrong guesses

- **That the layer overfitted the season.** Trained in the fleet, it made the buildings 4% worse. A strong
  ridge penalty only brought that to zero. Plotting errors by date showed the cause: the targets were
  in the whole window's scale, and the forecasts in that of the part before them.
- **That a few larger rounds would not matter.** Sending both kinds of statistics raised a simulated
  radio round from 8.5 to 11.3 kB. The linear stages now pause in those rounds: 8.8 kB.
- **That small clusters could afford every member.** At horizon 96, round 4 on three nodes had not ended
  after 80 s. With an eighth of the members it takes 4.7 s, against 1.5 s for other rounds. More rounds
  with shorter steps keep the accuracy on the buildings (0.0553).

## Every counted update comes from its member's readings

A version needs the updates of over half of its cluster. In the layer's rounds, members outside the
sample first sent zeros, so a version of a small cluster could rest on one device.

| Design | Cost | Result |
|---|---|---|
| Every member replays one origin | 175 µs for the forecast, and 6.7 ms where no correction is cached (measured) | Rejected: one origin's statistics also expose its error |
| Every member adds a whole linear update | 11.3 kB per round (simulated) | Rejected |
| Every member sends the blend and the autocovariances | 48 more values; 125 µs against 190 µs for a linear update (measured); at most 7.1 kB per round on 1,000 devices (simulated) | Chosen |

The update also counts the layer's contributors. With fewer than 3 the layer stays as it is, and
the step's length follows the true count instead of the expected one.

## Open at that point

[attention.md](attention.md) continues from here, and replaces the 24 features.

- LightGBM remains up to 5% better on the buildings and the profiles. On the profiles, the gap comes mostly from
  chargers that are rarely on.
- With a full history the fleet gains under 2% over training alone, except on the households at horizon 4.
- After 14 rounds, one cluster is 1 to 2% better than the found ones on both tuned sets. Sharing the
  layer's statistics between clusters may recover that; it was not built.
- Chronos-2 was not run.
