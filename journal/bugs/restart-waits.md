# Restarted devices that took 4 epochs to serve (not reproduced)

**Found by** a [run on 100 machines](../many-machines.md) at 0782ee5: 13 of 65,912 restarts, all near a fault. It has no script.

**Result.** That run predates 65c9ba6, which fixed starved marker requests. Four simulations of 100 machines with 20 devices each, with churn, a freeze
and a cut, had 5,591 restarts that served. None missed over 2 saved versions of its cluster while its node was connected, and `verify` passed.
At the original rate, one case was to be expected, so this is weak evidence. The run on machines was not repeated, and no code was changed.

**Test.** `tests/simulator/test_restart_waits.py`.
