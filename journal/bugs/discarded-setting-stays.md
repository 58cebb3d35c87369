# `publish --keep` left a discarded setting in effect

**Found by** an independent test of the operator's commands. The kept value had been set together with `horizon`, and the discarded change had
restored the former value.

**Cause.** Each value of a directive with a tried setting was judged alone, and counted as refused if the former value was in effect.

**Fix.** A directive is refused as a whole, and only a tried setting that the discarded branch has not set shows that. Tried settings are restored
in a directive of their own, whose refusal affects no other.

**Cost.** None.

**Test.** tests/admin/test_kept_directives.py.
