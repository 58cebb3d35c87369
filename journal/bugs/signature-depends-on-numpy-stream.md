# Nothing checked that all nodes draw the same target network

**Found by** a review of the dependencies. It has not happened: NumPy 2.0 and 2.4 agree.

**Cause.** The signature's target network comes from `default_rng`, whose distributions a release of NumPy may change. Such a node's signatures would differ from those of its kind without any error.

**Fix.** A process compares the digest of seed 0's network with a constant before its first signature. If it differs, its devices report the cause and publish none. They still vote and forecast.

**Rejected.** Drawing the same numbers from the raw bit stream, which is stable: the format's draws include normal ones, so that needs NumPy's ziggurat tables.

**Cost.** One more network per process.

**Test.** `test_another_random_stream_gives_an_error_that_names_numpy`.
