# A node error hung a process pool

Found by an independent test of the clients (`node_error_hangs_process_pool`). A 404 in a worker of
`multiprocessing.Pool` never reached the caller.

**Cause.** Unpickling calls `__init__` with `args`, which four error classes replace with their message.

**Fix.** The base class restores `args` and the attributes without `__init__`.

**Test.** `test_an_error_survives_pickling` in `tests/operations/test_pickled_errors.py`.
