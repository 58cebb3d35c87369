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
churn, that raised the mean traffic from 14.5 to 20.9 kB a round. Certifications and announcements now carry the witnesses' indexes, so most revocations
cause no poll, and on field links a first poll visits only the witnesses' paths.

**Bug found** by 164 simulated schedules of revocations and disk replacements, which lost no version: in 2, a node stayed unready for good. Its
former custodian had finished a poll that predated a revocation, and overwrote the newer result.

**Cost.** On simulated radio meshes of 120 and 200 devices under churn, a storm and a cut, polls, successors and early rounds added
0.1, 0.3, 3.2 and 11.1 kB to a device's 20 to 30 kB per round, in four seeds. A witness that is only down during a poll of its versions gets a successor too. `/readyz` is 503 for the
time of a poll after a revocation.

**Tests.** `tests/rounds/test_replica_replacement.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
