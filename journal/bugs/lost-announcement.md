# A saved version was never listed after its announcement was lost

**Found by** an independent test of the operator's tools: `lost_announcement_hides_saved_version`.

**Symptom.** All three witnesses were cut off just after a certification. No node ever listed that version, and `export --all` omitted it with exit code 0.

**Cause.** One wave announces a save, and a node of one device keeps that only as a witness. The witnesses kept the version as merely named.

**Fix.** A proposer certifies a head before it proposes a successor. So once a named version has one, its holder asks the other holders for the certified
witnesses, and takes the named ones if a complete search finds none. An ended cluster's last version counts once a comparison shows that all named witnesses
hold it. A head that stays, as in a frozen cluster, is announced again in each collect wave. This also repairs existing stores, at one version per round.

Only repeating the announcement was rejected on paper: the proposer can fail before the witnesses return.

**Cost.** A frozen or paused cluster's witnesses travel in each round, as a training one's do. If a certification failed and no connected disk knows
the one that followed, the list includes named devices that have yet to fetch the version. The same holds for a version that was succeeded without a
certificate, because no connected device had its model. For an absent named witness, see [the ended head](unannounced-ended-head.md).

**Test.** `rounds/test_missed_announcements.py`, which went with [that mechanism](../recorded-holders.md).

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
