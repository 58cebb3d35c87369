# The Python API raised undocumented exceptions

Found by an independent test of the operator's tools (`python_api_raises_other_exceptions`). A NumPy
load raised TypeError, and an unwritable path OSError. `DeviceReading` was not exported.

**Cause.** Only the command line converted OSError, and msgspec encodes only exact built-in types.

**Fix.** Every function of `meshfl.api` converts OSError to InputError. Other numbers and subclasses of
datetime are converted, and any other type is an InputError.

**Test.** `test_a_path_that_cannot_be_written_raises_an_input_error` in
`tests/operations/test_client_results.py`.
