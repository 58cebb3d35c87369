# `fleet rollback` failed although its renamed cluster had committed it

**Found by** an independent test of the operator's commands, which ran `recover --destroyed` while a rollback waited.

**Cause.** The command looked for the signed identifier, whereas the proposer follows a rename.

**Fix.** It uses the proposer's `resolve_cluster_id`.

**Test.** `test_a_rollback_follows_the_new_name_of_its_cluster`.
