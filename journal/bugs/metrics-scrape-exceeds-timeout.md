# A scrape of a busy node took over 10 s

Found by an independent test of the later storage fixes (`metrics_scrape_exceeds_timeout`). Prometheus
would report the node as down.

**Cause.** [The fix for the blocked node](metrics-block-node.md) gave the scrape a listing's priority,
which is 2.5% of the time under load.

**Fix.** It only yields to the event loop.

**Test.** `test_the_metrics_let_the_node_run_between_slow_sensors` in `tests/node/test_slow_routes.py`.
