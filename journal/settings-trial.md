# Trying a change of settings before it applies

## Problem

`meshfl fleet set model=` imported the model on the operator's machine only. If no node had the module, the change still ended every
chain, all devices paused without a model, and no rollback could reach the earlier versions.

## Options

| Option | Result |
|---|---|
| The gateway imports the model before the command signs | Not built. It says nothing about the other nodes, and the gateway is the node most likely to have the module |
| Apply the change, and undo it if no first version appears | Not built. The chains have ended by then, and the served versions may not go down |
| **The collect wave carries the planned settings** | No further wave or epoch. Only the devices of a node that fails add bytes |

A node runs one round on made-up readings: update, solution, validation and forecast. An import alone would miss a dependency that the model
loads later. Its own readings were not used, since an exception could then quote them, and one odd device would speak for the whole node.

The proposer refuses if half of the answering devices failed, or if a cluster has a failed member and too few others. One node without the module
therefore does not block a fleet, as before. The record holds the reason, so the command, `status` and later proposers all see one outcome.
The refusal of a change that would replace frozen models uses the same field.

## What failed at first

| First design | Failure | Now |
|---|---|---|
| Several pending changes were tried as one result | A missing model and then `model=linear` ended every chain. A sound change was refused with an earlier one | An epoch applies one such change |
| The trial caught `Exception` | `sys.exit` in the model stopped all 3 nodes, and again after each restart | It catches `SystemExit` too, as do training and the solve |
| The trial relied on the served forecast | That falls back to a local forecast after an exception, and clips NaN | It also calls the model directly |
| The module stayed imported | A corrected module was refused until its nodes restarted | The trial removes it from `sys.modules` |
| `meshfl recover` applied every pending change | It dropped all models for a change that no node could run | It leaves a change of `model` or `horizon` to the proposer |

## Limits

The trial runs in the node's process, so a model that hangs or crashes the interpreter stops each node that tries it.
