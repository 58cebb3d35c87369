# A command reported no majority during a failover

**Found by** an independent test of [the census per command](distant-cut-claims-majority.md), in 2 of about 20 deaths of an idle `dtls` proposer. About half of the other commands took 31 s.

**Cause.** The command's query starts the repair. `MajorityCheck.poll_result` returned False as soon as the gateway was an orphan, and the root answered from its first census, which counts only
the connected part of the tree. The death of a large relay had the same effect. A query that found no route waited for the timer of a lost reply: 10, 30 and 70 s, and three times that across a border.

**Fix.** The gateway waits for the query's result, whatever its own state. The root reports a missing majority only from a wave that starts 15 s after the tree last grew. After "no_route", the next attempt
follows after a quarter of the query's age.

Simulated on `wisun-150`, 20 seeds with 60 devices, from a random gateway:

| Stopped | False warnings before | After | Median time before | After |
|---|---|---|---|---|
| The root | 1 | 0 | 31 s | 28 s |
| Its largest relay | 12 | 0 | 10 s | 19 s |
| The root of 7 devices | 0 | 0 | 30 s | 18 s |
| All but the root's children (a true warning) | | | 8 s | 24 s |

Measured once each on 10 real `dtls` nodes in two regions, a `link remove` across the border took 31 s before. It now takes 25 s after the death of the near proposer, 13 s after that of the far one,
and 7 s after that of the near border device. An earlier test had seen 63 to 108 s, which fits two or three such timers, but was not reproduced.

What remains is the failover itself, in which each dead link takes about 10 s to time out.

**Cost.** The first true warning after a cut comes 15 s later. A query in a changing tree sends up to 23 more requests.

**Test.** `test_a_failover_during_the_census_is_no_missing_majority`, `test_a_repair_during_the_census_is_no_missing_majority`, `test_a_query_without_a_route_is_repeated_soon_and_a_bounded_number_of_times`
and `test_a_command_after_the_death_of_the_proposer_is_published`.
