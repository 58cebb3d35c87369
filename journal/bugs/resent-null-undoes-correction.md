# A resent null withdrew its correction after a restart

**Found by** an independent test of [the order of posts](late-resend-undoes-correction.md): a null for the newest timestamp, a restart, the load for that timestamp, and the null again.

**Cause.** The log keeps no timestamp of a null. After the restart, the load counted as a new reading, and stored no sequence number.

**Fix.** A null always stores its number. The first post of such a device after a start already counts as a correction.

**Cost.** One row per device of a post with a null.

**Test.** `test_a_resent_first_null_undoes_no_correction_after_a_restart`.
