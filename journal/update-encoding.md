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
  added, and the validation loss differs in the sixth digit (`benchmarks/forecasting/learning_kernels.py`).
- Parameter deltas use int16 with one scale, and float32 once a sum exceeds 256 devices.
- For `mlp`, 8 bits with error feedback are as accurate at half the size. They stay an experiment:
  every relay would keep a residual per cluster, for a model that is not the default.

**Wrong guess.** float16 came first. NumPy converted 1,188 values of magnitude 1e-3 in 13 µs, but
values of 1e-5, which are subnormal, in 140 µs (measured): as long as 16 SGD steps. Deltas become that
small as a model converges.

## Fewer packets on field links

**Problem.** With the link layer counted, each packet costs about 260 bytes with its acknowledgment. A
sum of 1,360 bytes took two packets, and each model of 744 bytes one.

| Change | Effect by itself |
|---|---|
| The upper 24 bits of each float32 | A sum takes 1,026 bytes. In the experiment above, `linear`'s error is 0.07718 with 32 and with 24 bits, 0.0780 with int16 and 0.0800 with float16. Reply payload per device: 2.60 to 2.05 kB |
| Models as the 8-byte blocks that changed | Model payload per device: 1.33 to 0.64 kB |
| Records deflated with their parent as the dictionary | Not measured by itself. A proposal for 8 clusters takes 545 bytes |
| 12 validators instead of 32 | At 250 devices, 20.4 to 17.4 kB until the first model; not isolated from a change to the clustering |

Payloads are simulated, with `python benchmarks/radio/fleet_rounds.py --devices 1000 --workers 1 --intervals 5
--list-messages` and one seed. The first two changes together took a steady round from 8.8 to 7.1 kB
per device on the wire, the busiest device from 52 to 41 kB, and time to model from 45.6 to 39.7 s.

- The 24-bit round trip takes 27 µs (measured, loaded machine), so stream links keep float32.
- It encodes the mean. In a sum of 100,000 devices, one more device is below half a unit in the last
  place, and dropping it would shrink the sum while its weight grew.
- Deflate would shorten models about as much, and 16 bits with a scale per block would shorten sums
  further. Both would hide a leak from `meshfl audit`, and were not built.

**Wrong guess.** That smaller payloads would bring the busiest device within 5 times the mean. The mean
fell as much, and the ratio stayed near 6, and near 7 at 4,000 devices. A third of a busy relay's bytes are now
acknowledgments and probes. Only separate paths per cluster would change the ratio
([shared-tree.md](shared-tree.md)).

## Time per call

Measured by alternating the versions on a loaded machine. The formats are unchanged.

| Change | Before | After |
|---|---|---|
| 24-bit encoding: byte operations instead of `np.trim_zeros` and a strided copy | 25 µs | 7 µs |
| 24-bit decoding through overlapping words | 7.8 µs | 5.8 µs |
| Merging three 16-bit updates: a scalar unit instead of a batch of one | 33.5 µs | 25.0 µs |
| Encoding a batch, per device: no pass for clipping when no norm exceeds the bound | 3.6 µs | 3.1 µs |
