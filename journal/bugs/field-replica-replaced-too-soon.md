# An absence of 4 hours replaced a field replica that had a year

**Found by** a review, by computation.

**Symptom.** The replacement pulls 12 versions per round, so it is unready for 30 days, which blocks rolling restarts.

**Fix.** On field links, the 3 longest absent replicas of a chain keep their role for as many rounds as that refill would take. Two present ones are named in any case.

**Cost.** A dead replica that is not revoked leaves its chain with 2 running replicas for that long.

**Left.** A disk that lasts a day still gets only about 12 days of a chain. A faster pull would exceed the relays' budget of bytes.

**Test.** `test_a_field_replica_may_be_absent_for_as_long_as_its_replacement_would_pull`.
