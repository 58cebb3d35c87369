# `export --all` omitted the version that the devices served

**Found by** an independent test of [acknowledged saves](../acknowledged-saves.md) on real nodes.

**Symptom.** A holder was killed before it had stored a commit. Until the next epoch, `export --all` and the listing exited 0 without that version.

**Cause.** `RegionCatalog.find_versions` computed the gaps, and then dropped each version of the newest epoch that had no witnesses.

**Fix.** That filter is deleted. The listing can now show a head without `witnesses` also in the short time between its commit and its acknowledgments.

**Tests.** `test_export_writes_an_unannounced_version`, which had required the omission, and `test_export_writes_an_unannounced_head_as_the_newest`.
