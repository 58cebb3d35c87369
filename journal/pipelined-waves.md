# Sequential or pipelined waves

**Problem.** A reply with the sums of 8 clusters takes 0.6 s of airtime at 150 kbit/s. Stored and
forwarded whole, it pays that at each of over 200 hops.

- **Sequential:** a relay waits for all children, then sends one reply with all sums.
- **Pipelined:** it sends each cluster's sum as soon as that sum is complete.

`python experiments/pipelined_waves.py`: sums only, 400,000 devices, simulated on a static tree.

| Design | wisun-150 | wisun-50 | Mean bytes | Busiest |
|---|---|---|---|---|
| Sequential | 159.0 s | 498.0 s | 2,787 | 10,628 |
| Pipelined | 44.5 s | 115.3 s | 2,826 | 10,880 |

The whole protocol of commit `d512fb0` in the simulator: 4,000 devices, wisun-150, 5% churn, one seed.

| `pipelined_waves` | Collect wave, p50 | Rounds 1 to 3 | Mean bytes | Busiest |
|---|---|---|---|---|
| false | 20.7 s | 51.9, 37.7, 38.7 s | 7,915 | 37,535 |
| true | 12.1 s | 38.2, 29.6, 28.7 s | 7,965 | 40,656 |

The static model sends a sum once every child has sent that cluster's. The product is simpler: it
forwards early only while a single child is pending. At 4,000 devices the model saves 9.8 s
(15.5 to 5.7 s) and the product 8.6 s, so the simpler rule gets most of the gain. With large sums it did not, and the
product now uses the static model's rule ([rounds on radio](radio-rounds.md)).

**Decision: pipelined.** It costs about 1% of the mean in reply headers. At 400,000 devices,
sequential sums alone would take 159 s of a round's 180 s. Models go down one message each under
either setting.
