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

## Figures at commit 07684d0f

A signature takes about 130 µs of CPU time and an assignment 7 µs. Merging summaries takes a mean of
35 µs per device, and the cuts 50 to 190 ms, whatever the fleet's size (measured at 20,000 and 100,000
devices on a busy AMD EPYC machine). A summary averages under 500 B, and reaches 19 kB next to the
root. A partition of 8 groups takes 1.2 kB. `benchmarks/clustering/cluster_quality.py` prints these figures.

Radio time to partition 400,000 devices, against a deadline of 900 s. It excludes building the tree
and committing the epoch (`python benchmarks/clustering/partition_deadline.py --link-profile NAME`).

| Design | `wisun-150` | `wisun-50` |
|---|---|---|
| All signatures to one device (computed lower bound) | 1,231 s | 3,694 s |
| Power iteration on the device graph (simulated) | First cut not converged at 900 s | The same |
| Coarsened cuts (simulated), ARI 1.000 | 85 s | 203 s |
