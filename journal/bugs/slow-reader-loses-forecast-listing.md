# A slow client was disconnected as stalled

Found by an independent test of the fixes to the import and the clients
(`slow_reader_loses_forecast_listing`). A reader at 15 kB/s lost the listing after 4 MB.

**Cause.** [The write timeout](stalled-readers-block-forecast-listing.md) first watched asyncio's
buffer, which shrinks only after a third of the kernel's has drained.

**Fix.** It watches the bytes that the peer has acknowledged.

**Test.** `test_a_client_that_reads_slowly_is_not_disconnected` in `tests/node/test_api_timeouts.py`.
