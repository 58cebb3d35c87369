# The rolling restart started a command after a failure

**Found by.** An independent test of the operator's tools, with the script
`rolling_restart_continues_after_failure`. With `--concurrency 1`, the second node's command ran after the first
had failed.

**Cause.** `Executor.map` cancels queued calls only when the main thread reads the failure. The worker had taken
the next one by then.

**Fix.** The failing worker sets a flag, which each call checks first.

**Cost.** None.

**Test.** `test_no_command_starts_after_a_failure` in `tests/operations/test_rolling_restart.py`.
