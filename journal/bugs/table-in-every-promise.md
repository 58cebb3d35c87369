# A root's death during the first proposal stopped a deep mesh for 20 minutes

**Found by** reading the code, and shown by a simulation of a line of 1,500 devices whose member table was padded to the 80 kB of 400,000.

**Symptom.** The next decision followed the death by 1,102, 1,103 and 1,179 s in three seeds, of which the collect wave took 947 to 1,000 s.

**Cause.** Each promise carries the accepted record, and each hop stores a reply whole.

**Fix.** From level 2, a collect request names the root's own accepted record by its hash, and promises omit that record. The root restores it before it counts, so the consensus rules and their searches are unchanged.
The same runs take 227, 240 and 256 s. An ordinary record of that small fleet gains nothing: 103 to 121 s before, and 105 to 121 s after.

**Cost.** 2 bytes per collect request. A new root that lacks the record still gets it from every device, but the largest orphan is among the first to accept it.

**Test.** `tests/rounds/test_known_record.py`.
