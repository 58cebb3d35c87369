# A listed version was only a candidate on its holders

**Found by** an independent record check, and by tests of export and of `recover --destroyed` on real nodes.

**Symptom.** With writes of 0.4 s, a blackout just after one node listed a version left it on the other holders only as one of several candidates.
`export --version` failed on their disks. After `recover --destroyed`, `export --all` omitted it and exited 0. The manual had called this a limit.

**Cause.** A node listed a version at its own commit. The wave that had first stored that outcome on the holders was removed in 0.5.0.

**Fix.** From protocol level 2, a version is listed once each holder has acknowledged its fsync of the commit; see [acknowledged saves](../acknowledged-saves.md).

**Tests.** `tests/rounds/test_saved_versions.py`. The campaign now checks it too.
