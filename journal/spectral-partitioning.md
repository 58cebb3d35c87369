# Coarsened cuts against distributed spectral iteration

## Problem

Partitioning 400,000 devices must finish well inside 15 minutes on a 150 kbit/s mesh. Coarsening
discards detail, and one device computes the cuts. Iterating on the device graph does neither.

## Comparison

`python experiments/distributed_spectral.py --devices 20000 --scenario NAME`. ARI is measured. Bytes
and times are for `regional`: each communication pattern is simulated on the `wisun-150` radio model
and multiplied by its count. The overlay and central times are computed lower bounds. All designs
but the first are given the true group count. The coarsening contracted to 80 supernodes in these
runs; it now contracts to 72.

| Design | ARI `regional` | `mixed` | `skewed` | kB per device | Radio time |
|---|---|---|---|---|---|
| Coarsened cuts (adopted) | 1.000 | 1.000 | 1.000 | 4.9 | 44 s |
| Chebyshev on mesh links, 26 exchanges | 0.064 | 0.008 | 0.013 | 63 | 397 s |
| 260 exchanges | 0.206 | 0.002 | 0.062 | 270 | 373 s |
| 2,600 exchanges | 0.324 | 0.001 | 0.082 | 2,616 | 2,858 s |
| Chebyshev on a 10-nearest-neighbor overlay, 26 exchanges | 1.000 | 1.000 | 1.000 | 578 | 417 s |
| Central spectral clustering on that graph (reference) | 1.000 | 1.000 | 1.000 | 1.2 | 53 s |

- On mesh links a group is many islands, each with an eigenvalue near 1. The leading eigenvectors
  find islands and regions, so more iterations do not help.
- 26 exchanges take longer than 260 because k-means needs more waves on an unconverged embedding.
- The overlay is accurate, but each of its edges is a route across the mesh. It costs over 100 times
  the bytes even when building it is free.
- Collecting all signatures at one device sends fewer bytes on average than coarsening, and is about
  as fast at this size. Its time grows with the device count, that of coarsening with the tree's
  depth.

## At 400,000 devices

`python benchmarks/clustering/partition_deadline.py`, on `wisun-150`. Collection needs 1,056 s on the root's radio
alone. Power iteration fits 2,039 steps into 900 s, after which the first of seven cuts has a relative
residual of 1.79 against the 0.1 required. Coarsened cuts take 167 s with ARI 1.000.

## Lazy contraction

The prototype contracted at every hop beyond its limit, for 45 µs per device. Concatenating bytes up
to 96 supernodes and then contracting to 72 leaves most devices without any numeric work: 13 µs per
device (measured, `benchmarks/clustering/cluster_quality.py`), with a larger summary.
