# `newest_only` ignored `limit`

**Found by** an independent review of the code, and reproduced on 3 real nodes. There is no script.

**Symptom.** `GET /v1/versions?newest_only=true&limit=1` returned 3 versions.

**Cause.** The handler replaced the limit with 1 for each cluster, and did not apply it to the total.

**Fix.** It returns the newest `limit` of those versions.

**Cost.** None.

**Test.** `tests/operations/test_fleet_control.py`.
