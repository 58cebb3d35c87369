# A command printed `Published` behind a distant cut

**Found by** a test of [the fix for an adjacent cut](idle-node-claims-majority.md), on a path of 7 real `dtls` nodes with 15-minute rounds. `fleet weather` missed an adjacent cut too.

**Cause.** The receipt rested on the last round, and on probes of the gateway's own links. Weather had no probe.

**Fix.** The receipt rests on a wave that starts after the request. The gateway sends an `AbsenceQuery` with `max_age_seconds`, and the proposer starts a census unless a
round does that. The changes are stored afterwards, since a revocation or a removed link would disturb the count. `fleet weather` posts an empty list of changes for the same receipt.
The probes are gone.

| Rejected | Why |
|---|---|
| A round trip to the proposer | The cut can lie behind it |
| A new type of query | A relay of 0.5.0 could not decode it. It drops a new field, and the answer then is as old as before |
| A query parameter | A node of 0.5.0 answers 400, as it does for a conflict. The new route `/v1/changes/confirmed` gives 404 there, and the command then uses the former one |

**Cost.** On field links, one census per command and region: 0.6 kB per device and 3.7 to 5.2 s (simulated, 500 devices on `wisun-150`, 3 seeds). The change starts to spread that much later, and behind a cut
only once the dead link has timed out. Further gateways count again only if the first lacks the majority. A census that exceeds 300 s gives the warning.

**Test.** tests/node/test_majority_contact.py, and `test_a_query_for_a_new_wave_shows_a_cut_between_rounds`.
