# `verify` passed a generation that nobody had signed

**Found by** an independent review, with mutants of the campaign.

**Symptom.** `verify` took the survivors and the start of a generation from the proposer. A generation that forgot all members or all models passed 40 campaign seeds.
`verification/seeded_bugs.py` stopped at a pattern that the source no longer had.

**Cause.** No history recorded a statement. No rule compared a generation with its parent, and no test ran the script.

**Fix.** Each node records a pending statement and the revoked devices from its verified signed changes. A generation needs one in its gap that revokes every voter outside its survivors. If the
evidence may be lost, the result is "incomplete". The campaign uses that rule instead of its own, and compares members, models and freezes with the parent's.

Other claims without evidence still give a note: the histories of a running fleet are read one after another, so their newest epoch nearly always has such claims.

**Tests.** `tests/simulator/test_generation_statements.py`, `test_a_generation_that_forgets_is_found`, `test_each_bug_of_the_script_applies_to_the_source_and_names_its_tests`.

**Cost.** A generation of level 1 is not checked, and gives a note. The first fix called it incomplete, which an independent test showed to last for good, since nodes append to their
histories. Release 0.5.0 could not have read the new event after a downgrade either.
