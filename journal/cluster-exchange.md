# Exchange between clusters

**Problem.** A small cluster has little data, and might gain from another's model. The exchange
offers two blends: halfway to the nearest cluster, and a quarter of the way to the mean of all. One
is taken if it validates over 1% better. For `linear`, only the output layer is blended.

Simulated with `meshfl simulate FLEET --link-profile wisun-150 --rounds 8 --set gossip_steps=0
--set exchange_interval_rounds=N --report FILE`; ranges over seeds 1 to 3. Both fleets have generator
seed 7. Error is held-out normalized MAE without the correction.

| Fleet | Model | Interval | Error | Smallest cluster | Mean / busiest kB | Round, s |
|---|---|---|---|---|---|---|
| `regional`, 1,000 devices; smallest cluster 46 | linear | Off | 0.0778 | 0.1509 | 6.3 / 40 | 18.5 to 18.6 |
| | | 4 | 0.0778 | 0.1509 | 6.6 / 45 | 19.3 to 19.5 |
| | mlp | Off | 0.0778 to 0.0781 | 0.1507 to 0.1512 | 7.7 / 66 | 21.1 |
| | | 4 | 0.0778 to 0.0781 | 0.1507 to 0.1512 | 8.2 / 78 | 23.2 to 23.3 |
| `short-history`, 200 devices; smallest cluster 10 | linear | Off | 0.08405 | 0.1782 | 7.8 / 42 | 14.2 to 15.4 |
| | | 4 | 0.08397 | 0.1782 | 8.5 / 47 | 15.0 to 16.2 |
| | | 1 | 0.08398 | 0.1782 | 10.5 / 64 | 17.3 to 18.5 |
| | mlp | Off | 0.0852 to 0.0858 | 0.1844 to 0.1861 | 10.5 / 70 | 16.2 to 16.3 |
| | | 4 | 0.0852 | 0.1840 to 0.1857 | 12.0 / 83 | 18.2 to 18.5 |
| | | 1 | 0.0852 to 0.0856 | 0.1840 to 0.1847 | 16.2 / 116 | 22.4 to 22.6 |

**Decision.** The guess that small clusters would gain was wrong at these sizes: 10 members with 3
days already have 3,000 origins for 20 features. The exchange gains under 1%, and nothing with a
month of history, so it runs rarely: every 16 rounds instead of every 4. Clusters under 10 members
were not measured.
