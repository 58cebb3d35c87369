# `set_frozen` reported "Connection refused", yet the fleet froze

Found by an independent test of the Python clients, which restarted the only gateway after the change was stored.

**Cause.** One failed poll ended the wait of every `meshfl fleet` command, with an error that read as if nothing had changed.

**Fix.** The wait continues until its timeout, like that for a revocation. It then reports the change as issued.

**Test.** `tests/admin/test_directive_wait.py`.
