# A single enrollment could duplicate a meter

**Found by** an independent review of the code, and reproduced on 3 real nodes. There is no script.

**Symptom.** `device enroll` accepted an existing identifier followed by a zero-width space as a second device, and kept
the surrounding spaces of a new one.

**Cause.** Only `enroll --from` normalized identifiers.

**Fix.** A single device and its neighbors take the same path as a row of that file.

**Cost.** None. Identifiers that are already enrolled keep their spelling.

**Test.** `tests/admin/test_mesh_changes.py`.
