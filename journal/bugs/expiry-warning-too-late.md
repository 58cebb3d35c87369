# The warning of expiry came too late for a large fleet

**Found by** the [measurement of certificate delivery](../certificate-delivery.md): 400,000 nodes take over 17 days through one gateway (computed), and all
certificates of `init` expire on one day.

**Cause.** Nodes warned 30 days ahead, which left no time for longer paths, or for the nodes that were down.

**Fix.** They warn 90 days ahead, and so does the alert rule.

**Cost.** A certificate from `renew --days 90` or less warns from its first day.

**Test.** `test_warnings_start_90_days_before_the_expiry`.
