# `publish --keep` signed a refused directive again

**Found by** a review of [the inference of the fork](common-directives-replayed.md), and reproduced on three nodes with a model that they cannot import.
An independent test found that the same inference dropped a kept rollback and setting if both branches ended with a freeze, and left a discarded horizon in effect.

**Cause.** Without a gateway on the applied branch, the command took each directive whose effect the epoch lacks for one after the fork. A refused one lacks its effect too. Had the nodes
accepted it the second time, a `model` or `horizon` would have ended all chains.

**Fix.** Nodes that find a conflict know its position, and already share their branch's revocations with it. They now share its directives too, which have no effect. The command finds the one
with the epoch's applied hash at any gateway, and so has the exact fork and the discarded directives. That may be a resolution, which the gateway lists among the revocations. The registry keeps only those that revoke.

**Left.** If no node has the applied branch any more, the fork is still inferred, and the command says so. A refusal would make that conflict permanent.

**Cost.** Each directive of a conflict reaches every node once, and stays there: about 200 bytes. The format is unchanged, and nodes of 0.5.0 pass them on.

**Test.** `test_a_resolution_repeats_no_refused_directive_from_before_the_fork` and `test_a_gateway_on_the_kept_branch_suffices_to_restore_each_setting`.
