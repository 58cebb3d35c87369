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

If several changes of the model are pending in one epoch, their result is tried once, and a failure refuses them all.
