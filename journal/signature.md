# The form of the signature

## Problem

A signature must separate groups that differ in daily shape, weekly pattern or dynamics alone, and
ignore scale, weather and sensor defects. At 12,500 devices per core it may cost about 300 µs, and
it is sent to 20 neighbors. The first design was textbook random network distillation (RND): one
ridge predictor on random features of windows, and its errors on 64 random probes.

## Forms

Measured with `python experiments/clustering_variants.py`, on the 124 fleets with several groups.
Accuracy is balanced and leave-one-out; ARI is for average linkage, given the true group count.

| Form | 3-nearest-neighbor accuracy | ARI | µs per device |
|---|---|---|---|
| Scalar RND error | 0.412 | 0.305 | 626 |
| One predictor, 64 random probes | 0.967 | 0.790 | 623 |
| Three heads with structured probes (adopted) | 0.984 | 0.917 | 135 |

The first two forms do not mask defects, so part of the gain is preprocessing.

The adopted form keeps a seeded random target, a predictor fitted on the device, and errors on public
probes. It differs in using three small predictors with closed forms, and probes with a meaning:
times of day, days of the week, sinusoids. The target's weights are stratified or orthogonal, so the
seed changes the bytes but hardly the metric. In effect the errors estimate a calendar profile, a
log spectrum and four moments; the randomness adds nothing to accuracy.

The deciding advantage is a distance with physical units. The stopping rule needs "too small a
difference to matter", which random probes cannot express without a scale taken from some generator.

## What each part gains by itself

Same command, 150 fleets, whole pipeline.

| Variant | Passed | Too many clusters | Uniform fleets with one cluster |
|---|---|---|---|
| Adopted | 85 | 9 | 24 of 26 |
| Spikes and stuck runs not masked | 60 | 47 | 17 |
| Weekly effects not shrunk by their standard error | 69 | 60 | 22 |
| Uncertainty coordinate not used | 87 | 34 | 23 |

Weather is the hard nuisance. It is shared within a zone, so it looks like a tight group rather than
like noise: four cloudy Tuesdays are a weekly pattern. Only a device can tell, from its own day-to-day
variance. So it shrinks its weekly effects and reports its standard error.

## Failures and wrong guesses

Measured on the tuning fleets (seeds under 210 of `experiments/random_fleets.py`).

- Discounting distances by 3 standard errors removed all splits of uniform fleets, but passes fell
  from 83 to 66 of 150. The adopted gains are 1.5 for the daily block and 2.5 for the weekly ones.
  Even these only trade splits for joins; they raise the mean ARI from 0.923 to 0.942.
- Weekly shrinkage looked useless (69 passes without it, 66 with it) until 60 uniform fleets were
  added to the tuning set. Then 19 uniform fleets split without it and 4 with it.
- The daily profile was weighted too heavily at first, and phase jitter hid differences in dynamics.
  A resolution of 0.33 standard deviations instead of 0.25 raised passes from 136 to 141 of 210.
- A third of the ridge in the window head changed nothing (65 and 64 passes, against 66).
