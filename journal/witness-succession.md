# Successors for revoked and dead witnesses

**Found by** an independent test of the device life cycle: `version_lost_by_disk_replacements_after_revocations`.

**Symptom.** After two of a version's three witnesses were revoked, the documented disk replacement lost it.

**Cause.** Nothing ever added a witness to an older version, and `/readyz` ignored how many were left.

| Option | Verdict |
|---|---|
| A blank node restores every version of its clusters | Rejected: it does not help nodes of one device |
| Add the newest version's witnesses to each list with an absent device | Rejected: it repeats at each change of witnesses, so each would copy the whole history |
| Put identifiers into revocations | Rejected: it covers neither stored revocations nor devices that just die |
| Each node polls the witnesses of its versions, and completes the lists that span too few nodes or domains | Chosen |

**Fix.** A node polls after a revocation that may concern its witnesses, after its index was rebuilt, and when 16 comparisons in a row have listed a
witness. A successor enters the version's `named` list, so the existing comparison and restoration maintain its
copy. After a revocation, the node is unready until each version is on two nodes of running witnesses.

**Failed attempt.** At first every holder polled all its witnesses at each revocation. On a simulated radio mesh of 120 devices under
churn, that raised the mean traffic from 14.5 to 20.9 kB a round. Certifications now carry the witnesses' indexes, so most revocations cause no poll.

**Cost.** A poll visits all holders. A witness that is only down during a poll of its versions gets a successor too. `/readyz` is 503 for the
time of a poll after a revocation.

**Tests.** `tests/rounds/test_witness_succession.py`.
