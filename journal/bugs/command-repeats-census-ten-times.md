# A command beside a cut-off border device took two minutes

**Found by** an independent test on dtls nodes.

**Symptom.** `fleet set --wait 0` took 112 s to report that only a minority has the change. `device replace` of a border node once took 210 s after a one-way cut.

**Cause.** A trace of the requests on 8 dtls nodes shows 10 uploads of 9 to 11 s each, in 116 s. The count of 10 suits receipts that come at once. On field links a receipt waits for a census, and the
gateway itself already tries 3 border devices. After a replacement, the further attempts also met the stopped border node: a request that it had acknowledged waits 30 s for its first repetition, and 210 s for its third.

**Fix.** No further receipt is requested 15 s after the first attempt. An upload that has reached a node without the earlier changes is still repeated 10 times.

| One run each on 8 dtls nodes, on shared cores; timers set these times | Before | After |
|---|---|---|
| `fleet set --wait 0`, the only far border device cut off from its region | 116 s, 10 uploads | 20 s, 2 uploads |
| `device replace` of that device after a one-way cut from its region, rounds of 900 s | 58 s | 21 s |

The 210 s did not recur. In 11 runs before the fix, with one-way cuts in both directions at either border device and on the border link, and rounds of 0.5 or 900 s, the command took 7 to 58 s.

**Tests.** `test_a_slow_receipt_without_a_majority_is_not_requested_ten_times`.

**Cost.** A cut that heals later than that needs `device publish`, as the error says.
