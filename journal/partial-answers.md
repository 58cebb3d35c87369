# One rule for partial answers

**Problem.** Four mechanisms decide when a relay sends part of its answer ahead: vote batches, survey
batches, the propose wave's sweep and pipelined sums. The design proposed one rule instead: forward a
partial answer when the uplink is idle and the answer is large enough.

All figures are simulated on `wisun-150`, one seed each.

## The rule as proposed

`experiments/idle_forwarding.py SHARE` forwards all that a relay holds once its uplink is idle, and it has
the votes of 16 devices and of SHARE of its subtree. It takes 20 lines and two constants.

A line of 188 hops (`--devices 3000 --line-reach 8 --nodes 400 --churn 0 --intervals 1 --set
training_sample_size=128`). Ranges span four rounds:

| Design | Survey | Collect wave | Propose wave | Time to model | Round 4 | Mean kB | Busiest kB |
|---|---|---|---|---|---|---|---|
| The four mechanisms | 126 s | 51 to 57 s | 24 to 29 s | 278 s | 103 s | 6.2 | 36 |
| One rule, share 1/8 | 68 s | 132 to 215 s | 35 to 41 s | 387 s | 204 s | 7.0 | 42 |
| One rule, share 1/32 | 67 s | 81 to 184 s | 21 to 23 s | 343 s | 125 s | 8.4 | 61 |
| **Replies of one packet** (below) | 126 s | 47 to 56 s | 23 to 26 s | 275 s | 106 s | 6.2 | 35 |

On `regional` with 12,000 devices and share 1/8, the survey took 24 s instead of 25, the first round's collect
wave 47 s instead of 16, and the propose wave 7 s either way.

**Rejected.** A partial answer holds the sums of all clusters, 8 kB, and each hop stores all of it before it
forwards it. Sums also leave several times. What makes sums fast is that one of them is *complete*, not that
the link is idle.

The rule does win in two places, and neither was adopted:

- A small share beats the sweep by 3 s on this line, and needs no guess of the depth that holds a majority.
  But it allows 32 messages per relay, and on a plain line no relay ever holds 16 votes, so nothing starts.
- It halves the survey on a line, because the inner devices' sampled signatures leave before the last reply
  collects them. In a plane most subtrees finish late, and it gains 5%.

## Replies of one packet

A trace of the critical path (10,000 devices, 201 hops) showed that the sums travelled at 0.13 s per hop, and the
last reply at 0.17 s. It held the last sum and the votes, 1.6 kB, so each hop waited for two packets. And with
a training sample most sums have no update, but each had a reply of its own.

The product now keeps "complete", and takes "large enough" from the proposed rule: complete sums leave once
they fill half of a packet, and an answer is cut into replies of at most one packet. Warm-up collect waves
became 2 to 4 s shorter. Round 4 trains the residual layer, whose sums exceed a packet, and did not gain.
Reply headers fell from 140 to 129 bytes per device on the line with churn.

## Wrong guess

A sweep over 81% of the height was meant to shorten the first proposal, which needs three quarters of the
votes. It took 48.5 s instead of 48.1: a propose wave ends early only with a confirmed majority, and nobody is
confirmed before the first epoch.
