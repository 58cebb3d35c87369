# An interrupted command left half of its changes

**Found by** an independent test of the operator's commands. Ctrl-C left a revocation signed without its check for `--force`, a full disk enrolled one
of two regions, and a repeated `revoke` refused to publish.

**Cause.** Each step saved its registry at once, and an exception wrote the former ones back. That needs space, and a running process.

**Fix.** All files of a command are staged, and one rename commits them; see [the decision](../command-evidence.md#all-or-none). The next command
publishes what an interrupted one has saved, and a repeated `revoke` publishes again. If another copy wins the race in the first region, all regions
are undone.

**Test.** `tests/admin/test_interrupted_commands.py`, `test_the_next_command_publishes_both_parts_of_an_interrupted_one`,
`test_the_loser_of_a_race_in_one_region_changes_no_region`.
