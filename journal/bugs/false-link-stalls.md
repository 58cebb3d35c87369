# False link stalls starved deep meshes at 50 kbit/s

**Found by** an independent study of failover on radio.

**Symptom.** On a strip of 3,000 devices with `wisun-50`, versions were 1,460 to over 2,000 s apart without any fault (simulated at 26106f47). The tree grew from 168 to over 250 hops, and validation waves missed their members dozens of times in a row.

**Cause.** A link stalled after 3 transmissions. At 10% loss, all 3 fail in 0.7% of the exchanges. Each stall drops a subtree from the wave, and adds 10 hops to its path cost, so devices moved to longer paths.

**Fix.** From its first timeout until it stalls, a watched link repeats one short packet at 0.75 times that timeout. It makes 6 transmissions in the time of the former 3.

| Option | First two rounds on that strip (simulated) | Detection of a death |
|---|---|---|
| 3 transmissions | Seed 1: 514 and 1,527 s. Seed 2: 500 and 833 s | 3 s |
| 5 timeouts before a stall | Seed 1: 323 and 296 s | 8 s. Limited to devices with many retries, it still cost imperfect links 3.5 s of a 28 s round |
| **6 transmissions in 3 timeouts** | Seed 1: 294 and 326 s. Seed 2: 267 and 249 s | 3 s |

The command is `python benchmarks/radio/root_failover.py --meshes rural-line --aspect-ratio 200 --devices 3000 --link-profiles wisun-50 --keep-root --rounds 2`.
With 1,000 devices on `regional` and `feeders`, 3 seeds and 3 rounds each, the mean round changed as follows:

| Profile | Before | After |
|---|---|---|
| `wisun-50` | 81 s | 65 s |
| `wisun-150-imperfect` | 25 s | 26 s |
| `wisun-150-flapping` | 81 s | 85 s, within the noise |

**Cost.** Up to 3 more short packets for each death or outage of a watched link.

**Test.** `test_ordinary_loss_rarely_stalls_a_watched_link_and_a_death_stalls_it_within_4_seconds` in `tests/mesh/test_links.py`.
