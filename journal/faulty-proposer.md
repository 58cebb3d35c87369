# A proposer whose solutions are wrong

## Problem

The proposer solves every cluster's model, so one node with faulty arithmetic affected all of them.

- With NaN in its solutions, it kept its role, and no cluster trained.
- With a sign-flipped step, every cluster drifted to the validation limit of 10% and stayed there. A shorter step
  passed now and then and reset the count of rejections, so the devices reported `training`.

## The noise of sound candidates

The limit of 10% had been chosen for the noise of a sample of 12 members, without a measurement. These are the products of
both ratios for the plain candidate, simulated at 0472691 for 40 rounds, one seed each:

| Fleet | Model | Candidates | Median | 99th percentile | Highest |
|---|---|---|---|---|---|
| 537 households | `linear` | 273 | 1.0000 | 1.0029 | 1.0033 |
| | `mlp` | 273 | 0.9996 | 1.0073 | 1.0102 |
| 129 buildings | `linear` | 156 | 1.0001 | 1.0004 | 1.0012 |
| | `mlp` | 156 | 0.9999 | 1.0062 | 1.0071 |
| 300 generated devices | `linear` | 312 | 1.0000 | 1.0097 | 1.0111 |
| | `mlp` | 312 | 1.0000 | 1.0069 | 1.0079 |
| 40 generated devices | `linear` | 312 | 1.0000 | 1.0004 | 1.0008 |
| | `mlp` | 312 | 1.0021 | 1.0193 | 1.0293 |

The comparison is paired, so its noise is far below 10%.

## Options

| Option | Result |
|---|---|
| Another node solves the same sum again | Not built. It needs the sum on a second node, and cannot see a wrong sum |
| Keep 10%, and use 2% once a cluster has failed | Not built. It has two limits and a state, and still serves a model that is 10% worse for a round |
| A paired significance test | Not built. It needs a further sum on the wire, and the nearest members are no random sample |
| **One limit of 3%**, the accuracy target | None of the 2,106 sound candidates exceeds it. A false rejection costs one round |
| Count failures in the proposer's memory | Not built. A fault of the model's code would move the role every second round, for ever |
| **Count them in the record, and step down at 2, 4, 8, ...** | A fault of all nodes moves the role about 6 times in 72 epochs |

A failure is judged on the plain candidate, even if a shorter step is then committed. That ends the reset which hid the flipped step.

The role moves by the search that a proposer without the model already used. A node that stepped down declines that search and the
move to the tree's center for a day, or it would get the role back. If every node declines, the next step-down hands the role to any other machine.

With aggregators, the proposer solves a cluster itself after a failure. A faulty aggregator then costs every second round.

## What each change gains

| Change | Gain by itself |
|---|---|
| The limit | The worst served loss falls from 10% to 3% above the best version, whichever node is at fault |
| The step-down | Training resumes after 2 failed rounds, and the loss returns to the best version's |

## A wrong guess

The status `every candidate validates clearly worse` first kept the proposer's own count of rejections. Each step-down reset it, so
the report came late and vanished again. It now uses the record's count.

## A second wrong guess: two rejections in a row are rare

The table above used fixed readings and well-behaved loads. A test with `nuisance` (40 devices, seed 2, one new reading a round) had a cluster of 5 whose sound
candidates validate up to 50% worse than the head. Of its 55 runs of failures in 200 rounds, 28 reached a length of 2, 16 a length of 4, 3 a length of 8, and the
longest had 11. The root moved 46 times, and the health named all 5 nodes.

| Option | Result |
|---|---|
| Step down only if most clusters fail | Not built. A fleet of one cluster keeps the problem, and a fault that shows in one cluster is never left |
| **2 rounds without a solution, but 16 with a rejected one** | No move in that run. A flipped step is left after 4 hours at the default interval, during which the limit holds |

A lasting cause also had every node named in turn. A node is no longer named once its successor has failed as often.

## A node whose forecasts are NaN

Its members reported the highest loss for the head and the candidate alike. Those terms dominated both sums, so a flipped solution of the same node passed
with 3.9 times the best error. A device on which no model is finite now counts as failed, and the sample grows until others have scored.

## Limits

A relay that corrupts sums, or a node with many false updates, stays in the fleet. Its candidates are rejected, so the cluster keeps its best model and reports a pause.

An independent test found these too:

- If most sampled members have no finite forecast, the cluster pauses, as for any error in the model.
- Finite but huge forecasts reported the highest loss for every model; see [the fix](bugs/diverging-model.md).
- A first version that forecast NaN on every member counted as no failure; see [the fix](bugs/first-model-forecasts-nan.md).
- Both kinds of failure share a counter. After 8 rejections, the step-down took 8 unsolved rounds instead of 2.
