# A rotating training sample

**Problem.** Updates took about 40% of a round's CPU time, although a large cluster's model has only a few
hundred parameters. Cross-device systems train a sample instead. That may be the default only if the
served error after 40 rounds is within 0.3% of training all members.

## The draw

Each member trains once in a cycle of n epochs, at a position drawn anew for each cycle.

**Wrong guess: that Python's `hash((cycle, index))` is a good draw.** A tuple's hash is nearly linear in its
items, so a new cycle mostly shifts all positions alike. With the first draw, up to a third of a sample
recurred together in the next cycle. No other choice of bits helps; squaring the hash does. The largest
share of a sample of 2,048 that recurs together, over six cycles:

| Position from | n = 8 | n = 16 | n = 25 |
|---|---|---|---|
| The hash | 97% | 100% | 63% |
| The hash, shifted by 16, 32 or 48 bits | 58 to 83% | 58 to 83% | 48 to 50% |
| Its square, shifted by 48 bits (kept) | 15% | 8% | 6% |
| Mean of independent draws (computed) | 12.5% | 6% | 4% |

## Accuracy

`python benchmarks/forecasting/sample_accuracy.py --model M --members N --subgroup-fraction F --seeds S...` trains one
cluster of generated residential devices for 40 rounds, with the product's draw, updates and serving path.
It has no churn and no validation, and `mlp` gossips with uniformly drawn peers. Served error with samples
of 2,048, over that of training all, per seed:

| Model | Members | Industrial subgroup | Seeds | Cluster | Subgroup |
|---|---|---|---|---|---|
| `linear` | 16,384 | None | 1, 2, 3 | +0.05%, +0.05%, -0.02% | |
| `linear` | 16,384 | 2% | 1, 2, 3 | +0.01%, +0.03%, -0.01% | +0.6%, +0.3%, +2.5% |
| `mlp` | 8,192 | None | 1, 2 | -0.01%, +0.01% | |
| `mlp` | 16,384; 8,192 | 2% | 1; 2 | +0.01%; +0.01% | +0.02%; 0.00% |

Every cluster passes. With `linear`, the subgroup's own error **exceeds 0.3% in all three seeds**. The
cause is the residual layer, which takes 32 contributors a round whether or not the cluster is sampled,
so under one from the subgroup. Seed 3 was repeated with other draws of those contributors:

| The subgroup's error | Sample | All |
|---|---|---|
| By draw | 0.0554, 0.0558, 0.0558, 0.0569, 0.0570, 0.0572 | 0.0552, 0.0558, 0.0559, 0.0576 |
| Mean | 0.0563 | 0.0561 |
| With the layer's weights set to zero | 0.0600 | 0.0603 |

Training all differs from itself by up to 4%. The means differ by 0.4% with a standard error of 1.1%, so
these runs show no loss from sampling, but cannot bound it to 0.3% for the subgroup alone. A steadier
layer would need more contributors, at 15 to 25 ms each.

### Paired

The benchmark now gives both runs the same layer contributors. They are a uniform draw from all members in either
run, so neither distribution changes. `linear`, 16,384 members, a 2% subgroup, seeds 1 to 8:

| Error with a sample, over training all | By seed | Mean |
|---|---|---|
| Cluster | -0.012% to +0.011% | +0.001% |
| Subgroup | +0.16, +0.45, -0.52, -0.08, -0.05, +0.23, +0.21, +0.11% | +0.06%, with a standard error of 0.10% |

**The gate holds on average:** the one-sided 95% bound is +0.25%. One seed lies above 0.3% and one below -0.3%. The
default stays.

## Gain by itself

One cluster of 16,384, one run each, on a busy machine. The last three rows are from `meshfl simulate
--workers 1 --rounds 10 --round-interval 0 --set training_sample_size=N` on the scenario `uniform`, with
the CPU time of a run of 2 rounds subtracted.

| Per member and round | All | Sample |
|---|---|---|
| CPU time of training, `linear` (measured) | 124 to 142 µs | 22 to 40 µs |
| The same, `mlp` | 1,008 µs | 134 µs |
| CPU time of the whole simulated round (measured) | 353 µs | 235 µs |
| Bytes sent, mean (simulated) | 2,609 | 1,464 |
| The same for the busiest device | 7,313 | 7,378 |

The busiest device gains nothing: it still relays a sum, and every vote and version.

## Figures at commit 07684d0f

About `training_sample_size` members of a cluster train in a round. If that is one member in n, each
trains once in every cycle of n epochs, at a position that is drawn anew for each cycle. The others still
vote, count towards the cluster's majority and serve each version. n falls if few members have enough history.

After 40 rounds of `linear`, sampling changes a cluster's served error by at most 0.02%, and that of a 2% subgroup by
+0.06% on average (-0.5% to +0.4% by seed). This was measured without the protocol, on generated readings:

```sh
python benchmarks/forecasting/sample_accuracy.py --members 16384 --subgroup-fraction 0.02 --seeds 1 2 3 4 5 6 7 8
```

A sampled member trains when it holds the previous commit durably. The tree adds the
updates, each with weight 1 and at most once. An update that is late or lost is left out. If a custom model's
updates differ in length, each relay keeps those of the most frequent one, and logs an error.

A version needs the updates of over half of the sampled members that have enough history, and of at least
3. An absent member is presumed to have enough history. In rounds that train the
network, every sampled member sends an update, but only a few add a gradient.

If neither the proposer nor a member has the head's model, the cluster skips an epoch, in which the proposer fetches it from a
holder or replica. If no connected node has it, the chain continues from the newest earlier model that one has.

## A sample of 256

The default was 2,048. With 400,000 devices on 32 nodes, the busiest node then has 1,061 trainers, and with 256 it has 139 (computed from the placement).
They take it 0.22 to 0.33 s and 0.03 to 0.06 s in a round that does not train the adapter (measured). Scoring two models on 12 validators takes 7 ms.
A region of 12,500 devices gains more, since most of its members used to train.

Served error with `sample_accuracy.py --sample-size 256`, after 40 rounds unless stated:

| Model | Cluster | Against | By seed | Mean |
|---|---|---|---|---|
| `linear` | 8,192 generated | 2,048 | -0.07 to +0.04% (6 seeds) | +0.01%; its 2% subgroup -0.03% |
| `analog`, 1 round | The same | 2,048 | -0.04 to 0.00% (4) | -0.03%; subgroup -0.22% |
| `analog` | The same | 2,048 | -0.76 to +0.62% (6) | -0.12%; subgroup +0.26% |
| `mlp` | 4,096 generated | 2,048 | -0.01, +0.04% | +0.02% |
| `linear` | 2,000 periods of real households and buildings, as one cluster | All | -0.03 to +0.14% (4) | +0.05% |
| `analog` | The same | All | -0.06 to +0.51% (4) | +0.18% |
| `linear`, 20 rounds | 537 real households | All | -0.09 to -0.01% (4) | -0.06% |

**Adopted.** Every mean is within 0.3%. With `analog`, one seed of each row of 40 rounds exceeds it, and others fall up to 0.8% below. That model's adapter takes 10 to 20 random
contributors with either size, and the two runs of a seed draw different ones. The rows of `linear` isolate the sample itself.

A cluster whose sample is just under 256 trains on whole windows, at 320 instead of 230 µs each. Rounding the stride down would avoid
that, but adds as much work in further trainers (computed for one region).
