# Runs on many machines

**Problem.** A fault that an operator sends to 1,000 machines reaches them over many seconds, which hides
a failover of 5 s. Each machine therefore applies its part by its own clock: SIGSTOP for a silent failure,
and the transport's silent drop for a cut.

Measured on 100 one-core machines with 400 devices each, at fa7be28, one run:

| Figure | Result |
|---|---|
| Time to model; with 4,000 devices each | 4.8 s (starts spread over 2 s); 11.1 s |
| Round, p50 / p99 | 1.13 / 1.65 s |
| Next version after the proposer's node and 5% of the others froze, twice | 4.4 and 5.3 s |
| After a 60/40 cut: the proposer stayed / a new one was elected | 4.2 / 11.5 s |

That run led to three changes, which were not measured by themselves on machines:

- The collect wave took 1.0 to 1.2 s in rounds of the residual layer, and 0.4 s in others, because a small
  cluster's whole sample sat on one or two nodes. The sample is now a share of the cluster.
- The peer timeout was 3 s *plus* 4 times the event loop's lag. It is now the larger of the two.
- An orphan with most of the fleet below it still went through fallbacks and reversals, for up to 1.5 s in a
  simulation of 3,000 devices. On stream links it now becomes a root after its own search.

At 6929e5e, with new seeds and all other changes since, time to model was 3.2 s, and 10.5 s with 4,000 devices
each. Rounds took 1.19 / 1.37 s, the freezes 3.8 and 4.2 s, and the cuts 4.3 and 3.6 s.
