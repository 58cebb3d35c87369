# `audit` ignored the histories in result archives

**Found by** an independent test of the operator's tools: `audit_ignores_archived_histories`.

**Symptom.** "P5 holds", although a restarted node captured nothing. The plain histories gave exit 2.

**Cause.** The check for missing captures read only plain histories.

**Fix.** It reads archives too, and counts a process in several files once. Other xz files, such as rotated logs, are skipped.

**Cost.** `audit` exits 2 on an unreadable `.xz` file. It still searches no compressed file for tags.

**Test.** `tests/checker/test_capture_coverage.py`.
