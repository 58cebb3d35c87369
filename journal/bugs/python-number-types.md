# The Python API refused some numbers

Suspected by an independent test of the clients. A `Decimal` load got 400, and a NumPy `churn_per_hour`
raised `TypeError`.

**Cause.** The encoder wrote the first as text, and could not write the second.

**Fix.** Both are written as numbers.

**Test.** `test_other_number_types_are_accepted` in `tests/operations/test_python_api.py`.
