# A frequent sender starved another sender's post

**Found by** an independent test of [the order of posts](late-resend-undoes-correction.md). A collector posted each reading with its predecessor. A backfill of 9,600 readings over 8 Mbit/s got 409 at every attempt, and raised after 30 s.

**Cause.** Each overlapping post counts as a correction, and a post is numbered before its upload. So every repetition was overtaken again. A sender with a slow clock lost likewise.

**Fix.** The node remembers the hash of a refused post with the number that it stated. That is the highest number of any admitted post of its devices; a first version stated the correction's, and a second test undid a correction with a copy
that had been stored before the refusal. A repetition that exceeds this number has not been stored yet, so it is admitted whatever was corrected since.
Any stored copy ends that exemption, because its sender may then correct it. `NodeClient` repeats at once, also after its deadline for retries. No header or stored row changes.

**Rejected.** A time range per correction: posts with common timestamps would still starve. Numbers per sender: a resend would undo another program's correction. Counting only changed loads as corrections: a 409 would reveal stored loads.

**Cost.** An overtaken post is uploaded twice. The hashes take at most 0.6 MB.

**Remains.** A post is refused again if another sender stores the same readings during each repetition. If a proxy delays the repetition, and its sender meanwhile posts those readings in other batches and corrects them, the repetition still applies.
The same holds if the node restarts between a stored copy and the refusal of an earlier one, since only corrections store their numbers.

**Tests.** `test_a_frequent_sender_refuses_another_senders_post_only_once`, `test_a_delayed_repetition_undoes_no_correction`, `test_a_refused_first_attempt_exempts_no_stored_one`, `test_a_node_refuses_an_outdated_number_and_the_client_overtakes_a_high_one`.
