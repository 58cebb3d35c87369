# Encoding of updates

**Problem.** A sum passes up to 400 hops, and each hop adds a small update to a large sum and
encodes it again. Fewer bits save radio time, and lose the small contributions.

`python experiments/update_encodings.py FLEET` sums each group of
`meshfl generate FLEET --devices 1000 --seed 7` along a chain of all its members. Error is measured,
one seed. Radio time is computed for one sum over 200 hops of 65 ms at 150 kbit/s.

| Encoding | mlp, 10 rounds: error | Bytes | Seconds | linear, round 1: error | Bytes | Seconds |
|---|---|---|---|---|---|---|
| float32 | 0.07768 | 1,536 | 29 | 0.0779 | 2,096 | 35 |
| float16 | 0.07768 | 768 | 21 | 0.0857 | 1,048 | 24 |
| int16 with one scale | 0.07769 | 768 | 21 | 0.0791 | 1,048 | 24 |
| int8 | 0.07776 | 384 | 17 | 3.19 | 524 | 19 |
| int8 with error feedback | 0.07769 | 384 | 17 | 3.19 | 524 | 19 |

**Decisions.**

- `linear` uses float32. Its statistics enter a matrix inverse, and error feedback cannot repair a
  first round. After 400 merges into a sum of 400,000 devices, float32 is off by 0.1% of what was
  added, and the validation loss differs in the sixth digit (`benchmarks/learning_kernels.py`).
- Parameter deltas use int16 with one scale, and float32 once a sum exceeds 256 devices.
- For `mlp`, 8 bits with error feedback are as accurate at half the size. They stay an experiment:
  every relay would keep a residual per cluster, for a model that is not the default.

**Wrong guess.** float16 came first. NumPy converted 1,188 values of magnitude 1e-3 in 13 µs, but
values of 1e-5, which are subnormal, in 140 µs (measured): as long as 16 SGD steps. Deltas become that
small as a model converges.
