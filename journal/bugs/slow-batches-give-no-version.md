# A slow custom model with several batches per node gave no version

**Found by** an independent test of custom models. With calls of 25 s and 80 devices on each of two real nodes, no version followed in 270 s.

**Cause.** A flush waits only for the running batch. The queued ones were abandoned, so the round lacked updates. The collect timeout grows by half per round, but only to 90 s, so larger nodes never reached a majority.

**Fix.** After a flushed collect wave in which a cluster lacked updates, the root of a fleet with a custom model sets `Flush.awaits_writes` for one round, and for twice as many each time that this recurs. A device then waits while its update is queued for a thread, unless one hangs.

**Result** (measured on those nodes, one run). A version about every 126 s, which is five calls.

**Rejected.** Waiting until a wave ends within its timeout: a second test showed that one slow node then kept every wave beyond it. Always waiting: one slow node would delay each round of the fleet by all of its batches. A collect timeout without a ceiling: a frozen disk beside a cluster without history would raise it for ever.

**Cost.** The first slow round gives no version, and neither does the round after each wait. Meanwhile, rounds also wait for slow nodes of other clusters, and for slow disks up to the write timeout. The wire schema is unchanged. Built-in models run in no thread, and wait as before.

**Tests.** `tests/rounds/test_slow_batches.py`, `test_queued_updates_await_a_thread_between_batches_but_not_past_its_timeout`.
