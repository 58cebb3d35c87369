# The roster kept the incarnations of revoked devices

**Found by** a review of the costs that grow with time.

**Symptom.** Each device that was ever replaced took about 10 bytes of the encoded roster, also after its revocation.

**Cause.** A record kept all incarnations of its parent, and added all signed ones.

**Fix.** A record omits those of revoked devices outside its roster. They have no vote. A proposer that lacks the revocation could admit such a device, as it could any revoked one, and each record still names one incarnation for it.

**Tests.** `test_the_record_drops_the_incarnation_of_a_revoked_device`.

**Cost.** No change of format. A proposer of 0.5.0 adds the entries again, and the next newer one drops them. A replaced device that is still in service keeps its entry.
