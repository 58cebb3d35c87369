# Stalled clients blocked the forecast listing

Found by an independent test of the operator's tools (`stalled_readers_block_forecast_listing`). 32
clients that stopped reading held all of its slots for good.

**Cause.** Writes had no timeout.

**Fix.** Any connection whose full write buffer does not shrink for 60 s is closed.

**Test.** `test_a_client_that_stops_reading_is_disconnected` in `tests/node/test_api_timeouts.py`.
