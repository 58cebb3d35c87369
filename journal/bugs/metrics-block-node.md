# A scrape of the metrics blocked the node

**Found by** a measurement of forecasts for coarse meters, and a review of the handler. There is no script.

**Symptom.** `/metrics` took about 4 s on a node with 12,500 unevenly spaced meters.

**Cause.** The handler inspected every sensor without yielding, so posts and the protocol waited for as long.

**Fix.** It gives way after each 50 ms. The scrape itself is no faster.

**Test.** `tests/node/test_slow_routes.py`.
