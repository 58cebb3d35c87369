# The test of the radio budget

**Problem.** `test_a_device_sends_at_most_20_kilobytes_per_interval` ran one seed per mesh. Any change of a message's size, and even another BLAS kernel, shifts
the random draws, so it passed or failed by chance.

An independent review simulated its three cases of 120 devices with 20 seeds:

| Mean kB per interval | 0.5.0 | 0.6.0 | Seeds over 20 kB, 0.5.0 / 0.6.0 |
|---|---|---|---|
| `regional`, signed changes | 15.6 | 17.0 | 3 / 3 |
| `feeders`, unplanned | 10.2 | 11.1 | 0 / 0 |
| `streets`, a storm and a cut | 19.9 | 19.9 | 9 / 9 |

The rise over all cases is 0.8 kB, with a standard error of 0.35.

**Decision.** The test bounds the mean over 8 seeds for `regional` and `feeders`. `streets` does not keep the budget reliably: its mean over the same seeds is
19.5 kB with AVX-512 kernels, 22.0 with AVX2 and 20.5 with SSE. That bug is the expected failure `20_kilobytes_per_interval_after_faults`. Until it is fixed,
only the bytes per round and the mean over all three meshes bound `streets`.

**Remains.** The bucket of early rounds pays for time and not for bytes, so a small fleet runs about 2 rounds per interval after its faults.
