# A healed field link was probed many rounds later

**Found by.** A known limit, which an independent test of the field transport reproduced with
`healed_link_is_probed_late`. A leaf stayed behind for 8 rounds after a cut.

**Cause.** The link layer's backoff reaches 512 s, and a lone root's census 60 s, whatever the round interval.

**Fix.** A device without a quorum tries each absent neighbor twice per round interval, but at most every 10 s.
That is the time in which the link layer gives up on one attempt.

**Cost.** See [the contact rule](../neighbor-contact.md).

**Test.** `test_a_device_catches_up_within_3_rounds_of_the_end_of_a_long_cut` in `tests/mesh/test_contact.py`.
