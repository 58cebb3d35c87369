# An adjacent region accepted a revoked key

**Found by** an independent test of the operator's commands: with a border link that was added after `device replace`, and after `publish --keep` had
discarded the adjacent region's part of a revocation.

**Cause.** The adjacent region was told once, by the revoking command, and only if a link existed then. That change did not count as a revocation of
another branch.

**Fix.** `align_borders` compares a region's links with the foreign registries, and signs whatever is missing. `link add`, `revoke`, `replace` and
`publish` all use it, which also covers a part that a lost copy never published. Nodes keep a border's minimum serial numbers across branches, except
for a key that the kept branch accepts.

**Cost.** `device publish` reads each registry once more. No format changes: release 0.5.0 relays such a branch revocation and ignores it.

**Test.** `test_a_later_border_link_refuses_a_replaced_key`, `test_publish_restores_the_border_part_of_a_revocation`,
`test_a_foreign_key_stays_revoked_and_the_kept_foreign_key_valid`.
