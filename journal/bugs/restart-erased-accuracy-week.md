# A restart erased the week of live accuracy

Found by an independent test of the gateway: after SIGTERM, `GET /v1/accuracy` listed only new reports, and the dashboard lost its baseline.

**Cause.** The reports were kept only in memory.

**Fix.** Each is a row of the state store under `node/accuracy/`. Earlier releases ignore those rows.

**Test.** `test_the_history_spans_a_week_evenly`, and the restart in `tests/operations/test_live_forecasts.py`.

**Cost.** One more write per report that differs from the last, so at most one per round, and 84 rows of about 20 bytes per cluster (computed).
