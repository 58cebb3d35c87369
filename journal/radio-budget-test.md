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

## A second independent review

It compared the test with its form at 26106f47. **It is stricter for two meshes, and weaker for `streets`.**

| Case | At 26106f47 | Since | Verdict |
|---|---|---|---|
| `regional` | An expected failure | The mean of 8 seeds | Stricter |
| `feeders` | One seed | That seed, and the mean of 8 | Stricter |
| `streets` | The mean of one seed, at most 20 kB | A mean with the other two, which lets it reach about 30 kB, and the bytes per round | Weaker |

The expected failure does not replace the lost bound. It asserts the *largest* interval, not the mean, so it would not notice if the mean returned to the budget or left it.
The former bound held by chance, in 11 of 20 seeds, so restoring it would restore no guarantee.

With [fewer searches and repeats](cut-bytes.md), `streets` sends 18.6 kB over seeds 1 to 8, against 20.8 (simulated, with the corrected handshake model). Two seeds exceed 20 kB, against six.
The standard error is 0.7 kB, so a test of that mean would still fail on some processors. The largest interval is 30 to 49 kB, against 24 to 79.

A bucket that pays for bytes was not built, since the traced intervals do not depend on the bucket:

| Interval | kB | Cause |
|---|---|---|
| Seed 3, the storm | 30 | No early round. The root stopped, and its successor needed three collect waves on a reversed tree: 17 kB of sums |
| Seed 5, the return after the storm | 49, twice | Four rounds in each. One cluster lacked its majority, and returning devices caused repeats, which bypass the bucket on purpose. Each was followed by a search for the stopped devices |

Without those repeats, a cluster would wait up to an interval for its version after its majority is back.
