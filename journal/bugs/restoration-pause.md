# A restoration ignored a shorter round interval

**Found by** an independent check of clients' records: `restoration_ignores_shorter_round_interval`.

**Symptom.** On `dtls`, a blank witness stayed unready for 900 s although the interval had been set to 2 s.

**Cause.** The pause after each 24 kB was one timer, set with the interval of that time.

**Fix.** The pause counts intervals, and each write computes its end again.

**Cost.** None.

**Test.** `tests/rounds/test_restoration_pause.py`.
