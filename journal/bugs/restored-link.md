# A restored link was never contacted

**Found by.** An independent test of the field transport, with `restored_link_is_never_contacted`. A provisioned link was
removed, and added again while one end was off. That device never rejoined.

**Cause.** A link counted as coming from a signed change only if it was not among the provisioned ones.

**Fix.** Each link that a change adds is contacted, both when the change arrives and after a restart.

**Cost.** That of [any added link](idle-added-link.md).

**Test.** `test_a_link_from_a_signed_change_is_probed_while_it_is_idle` and
`test_a_restored_link_is_required_after_a_restart` in `tests/mesh/test_contact.py`.
