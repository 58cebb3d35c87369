# The devices of a discarded enrollment stayed voters

**Found by** an independent test of the operator's commands. Four of five remaining devices had no quorum, and no command knew the three absent
voters.

**Cause.** Only a revocation removes a voter, and the kept chain had never reached those indexes.

**Fix.** A node states the highest index of its roster. `device publish` enrolls the indexes that the chain lacks without bodies, and revokes them, as
`--revoke-missing` does. Revoking them without the enrollment would have revoked the next device to get that index. A first version also revoked all
indexes of the other branch, which wasted those that had never voted.

**Cost.** It needs a gateway of release 0.6.0.

**Test.** `test_the_devices_of_a_discarded_enrollment_lose_their_votes`.
