# Signed changes from several copies of the state directory

## Problem

Peers compared only their counts of changes, and a command signed before it asked any node. On real nodes:

| Steps | Result |
|---|---|
| Enroll from a backup of `operator/` that lacks the last enrollment | Two sensors got one node name and index |
| `fleet set` on one side of a cut, `fleet freeze` from a copy on the other | "In effect", since the counts matched. Training went on, and no node logged anything |
| `recover` from backups older than a revocation and a new horizon | The revoked device trained, and `m2-1` got a second chain |
| `fleet set horizon` through a blank node of a frozen fleet | Frozen models were replaced: only the command checked, against that node's empty view |
| `round_interval_seconds=1e13` | The write timeout, a twelfth of the interval in milliseconds, overflowed its field. No epoch could undo it |

Streams pushed changes and field links pulled them, giving up after 6 attempts. The simulator had neither.

## Who wins a conflict

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| The longest chain, or the one that an epoch applied | Silently drops a revocation that was reported as published |
| Merge both branches | Both may allocate one index and one node name |
| Cut every conflicting link | A stray `freeze` would pause a whole side |
| Report it, and let the operator sign a higher term | Chosen. Links stay down only if both branches issued an identity |

A node stages the other branch, and switches when the signed change of the higher term arrives. Truncating
on a peer's unsigned claim would let any node remove a revocation. The policy records the chain hash and the
term, so epochs never mix branches, and "In effect" means that the hash matches. Changes of 0.2 name no
parent; their chain hash is computed in the same way, so nothing is migrated.

Renewals are no signed changes, so a copy cannot learn their serial numbers, and its revocation could miss
one. Serial numbers now start from the clock as well.

## One exchange

Each side repeats a claim until it is acknowledged, and whoever is behind pulls. A hash in every packet
would cost 16 bytes each; the claims cost four packets per session, and nothing in a fleet without changes.
Pulling alone lets a stream frame overtake the change that it depends on, so there a claim carries the newest
change, and a connection joins its link only after the chains were compared.

`verification/change_search.py` visits 138,491 states of 8 scopes in 5 s. It found no fault in the exchange,
and it finds three seeded ones: no retry, comparing counts only, and ignoring the parent hash. Two wrong
guesses: three scopes never ended, because an unfair timer raises the attempt count without bound, which the
search now caps; and the third seeded bug survived until a scope had chunks too small for two changes.

## Guards

The proposer derives from the settings whether a change restarts training; it no longer trusts a flag that
the operator computed. Limits on settings are checked when a value is given, and a stored value above one
counts as the limit. A 0.2.0 fleet with `round_interval_seconds=1e300` and `gossip_steps=1e9` served again
after the upgrade, and the next `fleet set` undid both (5 real nodes, stream and DTLS).

## Campaign

With directives, 4 of the first 123 schedules failed, all with `deleted_cluster`: a new horizon renames a
cluster whose majority is absent. The check now follows a rename if the new cluster has no version and still
counts the absent members. Enrollments and revocations still reach simulated nodes at once.
