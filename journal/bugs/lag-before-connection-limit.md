# A forecast flood still dropped single posts

**Found by** repeating `forecast_flood_drops_posts`, four at a time on a loaded machine. In 4 of 24 floods, one to three
delivered requests were closed without a response.

**Cause.** The event loop's lag was deducted from grace periods only while a connection waited at the limit. An iteration
of 5 s just before that counted in full.

**Fix.** Grace periods run only while a connection waits. None of 16 floods dropped a request after that.

**Cost.** The first connection at the limit waits for a grace period, even if others have long been idle: 1 s, or 3 s if
all have an incomplete request.

**Test.** `test_a_lag_before_the_limit_uses_up_no_grace_period` in `tests/node/test_api_timeouts.py`.
