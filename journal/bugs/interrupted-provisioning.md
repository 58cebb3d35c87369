# `up` could not run again after a signal during provisioning

**Found by.** An independent test of the operator's tools, with the script
`up_cannot_resume_after_kill_during_provisioning`.

**Symptom.** After SIGTERM between the first key and nodes.json, each `up` exited 2 with the advice to run `up`.

**Cause.** The signal handlers were installed after provisioning, so the cleanup did not run. The remaining files
counted as another fleet's state.

**Fix.** A signal now raises an exception there, so `up` removes its files and exits 130. For SIGKILL and power loss,
also in `init`, a marker file exists until nodes.json does. The next provisioning takes the directory's lock, and
removes the files only if that marker is there.

**Rejected.** Deferring the signal until the provisioning ends, which makes Ctrl-C wait on a large fleet. Removing any
state without nodes.json, which would delete the authority's key of a fleet that has lost only that file.

**Cost.** Two more syncs of the state directory.

**Test.** tests/launcher/test_interrupts.py.
