# A valid node exited as revoked after a discarded replacement

**Found by** an independent test of the fixes for keys and recovery: `enrollment_inherits_discarded_incarnation`.

**Symptom.** A discarded branch had enrolled and replaced a device. The next device at that index exited with code 5, or
stayed `recovering`. So did the kept one of two replacements, if epochs had recorded the other, later one.

**Cause.** Epochs never lower an index's incarnation, while a node derived its own from the kept changes alone.

**Fix.** The change that ends a conflict carries a new incarnation, which follows the clock. Each node assigns it to every index that
another branch replaced, whenever it learns of that branch. A node with a valid key restarts such a device under it. A node exits for an epoch's incarnation only once it
has the changes of that epoch's term.

**Rejected.** Reusing the recorded incarnation would let the discarded node and the kept one both vote. An incarnation
in each enrollment would miss the devices that the kept branch enrolled or replaced before the conflict ended.

**Cost.** One restart of each such device, without a restart of its process. If the other branch replaced a device
after `publish --keep`, or by a clock that is ahead of it, the command must be repeated once the sides have met.

**First attempt.** The command listed the indexes itself, so it missed the branches that it had not seen.

**Test.** `test_a_device_joins_at_the_index_of_a_discarded_replacement` and
`test_the_kept_replacement_votes_after_epochs_recorded_a_later_discarded_one` in
`tests/operations/test_discarded_branches.py`.
