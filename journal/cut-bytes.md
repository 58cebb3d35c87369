# Bytes in a cut: stale lists and repeated rounds

**Problem.** During a cut of 20,000 devices, the busiest sent up to 54 times the mean, against a target of 20. At 12,500 devices, the mean itself reached 27 to 52 kB per interval.

All figures are simulated with `benchmarks.radio_field` on `regional` with `restarts+surveyed+cut` and 4 intervals. The cut was moved to intervals 0.5 to 2.5, so the first interval holds its start, and the third its heal.
All runs pass `verify`. A temporary script attributed each handshake to the message that caused it, and to the state of its target.

## Causes

| Finding | Change |
|---|---|
| The busiest devices had *stopped*. The simulator charged them for the acceptor's flights of each dial: 192 of 205 kB in one case. The acceptor also repeated flights on a timer that real nodes lack | **Model:** a stopped device sends nothing, and only the dialer has a timer |
| Over half of the search's handshakes went to a neighbor in the same tree. A census lists the devices that the *previous* wave lacked, so a fragment that has joined since finds itself and all its neighbors listed | **Stale lists:** [a listed device starts no search](bugs/search-from-stale-list.md) |
| While a cluster's majority was behind the cut, the quorum repeated its round every 225 s | **Repeats:** [one, until the tree grows](bugs/rounds-repeated-throughout-a-cut.md) |

## What each gains

Any change alters all later draws, and where a cut falls in a round changes its first interval by a factor of two.

| Devices, seed | Code | Mean kB per interval | Busiest over the mean | Busiest kB |
|---|---|---|---|---|
| 20,000, 115 | 86f8b202 | 9.4, 6.9, 7.8, 4.7 | 17.6, **30.0**, 19.0, 15.2 | 205 |
| | The model alone | 22.6, 6.9, 7.7, 4.7 | 6.5, 14.4, 13.9, 12.7 | 147 |
| | Also stale lists and repeats | 8.8, 7.3, 8.4, 4.8 | 14.6, 16.8, **18.9**, 14.9 | 158 |
| | Also paced dials (not kept) | 8.7, 7.0, 7.9, 4.8 | 13.9, 12.8, 14.3, 13.6 | 120 |
| 20,000, 117 | c978318e | 20.0, 5.6, 11.2, 5.0 | 11.3, 12.6, 11.9, 9.5 | 225 |
| 20,000, 119 | 0bb837b4 | 13.9, 5.2, 10.3, 5.2 | 11.9, 14.3, 10.0, 10.8 | 165 |
| 12,500, 114 | The dialer's timer alone | 32.1, 23.2, 37.0, 6.1 | 6.6, 6.7, 4.7, 17.0 | 211 |
| | The model, stale lists and repeats | 24.7, 5.5, 7.4, 6.0 | 8.0, 16.0, 13.9, 8.3 | 198 |
| 8,000, 118 | c978318e | 22.2, 10.5, 6.7 | 9.7, 10.7, 18.4 | 215 |
| | Also paced dials (not kept) | 22.2, 10.3, 6.3 | 9.6, 9.3, 16.1 | 213 |
| 2,000, 111 and 112 | The dialer's timer alone | 21.6, 12.8, 11.5 | up to 9.6 | 171 |
| | The model and stale lists | 17.0, 12.9, 11.0 | up to 9.8 | 160 |

**The ratio meets its target through the model's correction, not through the product.** The product's changes lower the mean, which raises the ratio. In the rows of 2,000 devices, the search's
first dials in the first interval fell from 5.5 to 2.0 kB per device. The repeats cause most of the gain at 12,500 devices: 11 rounds became 6.

## Not kept

**Paced dials** (`experiments/paced_dials.patch`) probe a failed link that has never answered once per half interval, instead of up to every 160 s. The busiest device of the later intervals sends 15 to 25% less.
But a fragment then needs up to 480 s to find a neighbor that starts late, and `test_a_fragment_searches_although_a_device_joins_it_in_each_pause` allows 200 s. Time to model ranks above bytes.

**A repeat that only a census can permit** was my first design. The root delays a wake until its next early round, so it took no census after the heal. A wake now gets its census at the time of a repeat.

## What remains

- The first interval of a cut costs 9 to 25 kB. The side without the root elects one, and the quorum needs up to four collect waves. Its busiest device is a relay near the new root.
- A minority with over 256 gaps, which at 1% of stopped devices is about 25,000 devices, lists all indexes before a long pause. Each device then dials all its neighbors, for about 40 kB once (computed).
  A sample would break P4 if the only healed link leads into an omitted range. An exact list of 160,000 devices takes about 5 kB per census with a new encoding (computed), and was not built.
- A subtree of the minority whose relay stopped during a pause learns of the heal only at its keepalive. In seed 117, 1,700 devices were missing for that reason, it seems, and one round took 304 s to reach 99%.
  The search after an early round omits them, since another root had told them of the pause.
