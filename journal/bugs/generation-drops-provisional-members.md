# A generation did not count its members without a signature

**Found by** the fault campaign's comparison of a generation with its parent: `--late-signatures 0.2 --seed 5005`.

**Symptom.** A generation counted 58 members of a cluster that had 70. While the other 12 were absent, a minority could train (simulated).

**Cause.** The generation removed the labels of provisional members, so that no lock would hold them. They counted again only once they had asked to join.

**Fix.** They keep their labels, and the new entry lists them as provisional. That covers `recover` on the disks too.

**Test.** `test_a_generation_counts_the_members_without_a_signature`.

**Cost.** None.
