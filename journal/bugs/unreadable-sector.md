# One unreadable sector blocked the start, the repair and the export

**Found by** a review of [the salvage](salvage-from-pages.md). There is no script.

**Symptom.** The node exited 3 at every start, and `export --data-dir` failed, until the operator ran `ddrescue`.

**Cause.** Every read error counted as transient, since a repair after a transient one would discard intact rows.

**Fix.** A file whose read fails with EIO is copied page by page. A page that fails four times in 5 s becomes zeros, which
the existing verification and repair treat as any other damage. An export uses such a copy. A start sets the original aside
with a hard link and installs the copy, so rows whose sector recovers later are not destroyed. If over half of a file or
over 64 pages fail, the disk as a whole is failing: nothing changes, and the node exits 3 as before.

**Rejected.** Skipping pages inside the salvage. The checks of the log and SQLite itself read the same sectors, and each
failed read can take seconds.

**Cost.** A start reads its stores once more. Such a repair needs up to twice the store's size in free space.

**Test.** `tests/node/test_unreadable_pages.py` fails the reads of a byte range through a preloaded library.
