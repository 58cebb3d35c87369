# A recovered node stayed suspended while a cluster needed it

**Found by.** `benchmarks/runtime/version_gaps.py --seed 151`. After many relapses, a healthy node stayed out for 60 s. A
second slow node then left clusters without a majority.

**Cause.** The recovery time doubles with each relapse, whatever its cost to the fleet.

**Fix.** A peer counts the epochs of a suspension in which every cluster got a version. If a cluster pauses after
two of them, its status says so, and the suspended node recovers after 0.5 s without starvation.

Skipping the backoff for any paused cluster was rejected without a run. A node that is starved only while it works,
and that a cluster depends on, would then return and relapse without end. Such a cluster still pauses for up to 60
s.

**Cost.** A node that only seemed healthy delays one more round before it is suspended again.

**Test.** `test_a_recovered_node_skips_its_backoff_once_a_second_fault_pauses_a_cluster` in
`tests/node/test_suspension.py`, on a virtual clock. The benchmark needs a machine of its own, and was not run
again.
