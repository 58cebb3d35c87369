# Stalled clients blocked the forecast listing

Found by an independent test of the operator's tools (`stalled_readers_block_forecast_listing`). 32
clients that stopped reading held all of its slots for good.

**Cause.** Writes had no timeout.

**Fix.** A connection with a full write buffer is closed if its peer acknowledges nothing for 60 s.

**Test.** `test_a_client_that_stops_reading_is_disconnected` in `tests/node/test_api_timeouts.py`.
