# The campaign's second storm left survivors that were not connected

**Found by** the fault campaign, seed 442. It also fails at 553be97d.

**Symptom.** `stuck`: two groups of 35 and 16 devices reported "no quorum" with 39 required, for good. The permanent churn in the same schedule played no part.

**Cause.** The generator was wrong, and the refusal was right. A storm's statement must list the devices that the lost nodes separate from the other survivors. The first statement was false, and the generation had already
resumed when its cut healed. So the second storm began at the same virtual time, before the listed nodes had received the statement and stopped. `select_storm_losses` took their devices 94, 96 and 101 for the path between
the two groups, and listed neither group. `meshfl recover --destroyed` refuses such a list, because too few of the unlisted devices answer.

**Fix.** `has_resumed` also requires that no revoked device runs. This is stricter: one that never stops now gives `stuck` after each storm. Only schedules whose second storm began in that instant change.

**Tests.** `test_a_second_storm_counts_no_revoked_device_as_a_relay`, and the seed in `failed_seeds.txt`.

**Cost.** None; the protocol is unchanged.
