# Each start of a node verified all of its signed changes again

**Found by** a review of the costs that grow with time.

**Symptom.** A start cost one signature check per stored change, and more after a rotation: 0.2 to 0.47 ms each in that review, or 20 s and more after 100,000 replacements (computed).

**Cause.** Rows of the store took the same path as provisioned changes, although a row has a checksum and is written only after its verification.

**Fix.** A start verifies only provisioned changes that are not yet stored, and rotations, whose signer matters. `recover` wrote the operator's changes into stores unverified, so it now verifies them before it reads any disk.

**Tests.** `test_a_start_verifies_only_the_provisioned_changes_and_rotations` counts 3 checks instead of 24. `test_a_damaged_signed_change_is_written_to_no_store`.

**Cost.** `recover` makes the checks instead. A start still decodes and applies every change.
