# Identifiers became spreadsheet formulas

Found by an independent test of the operator's tools (`forecast_csv_has_formulas`). `=E1+J01` was
written unchanged to the forecasts, `devices.csv` and `links.csv`.

**Cause.** No writer escaped text.

**Fix.** Such a cell is quoted and starts with a tab, which the readers of all releases strip. An
apostrophe was rejected: a reader that strips it would change identifiers of stored fleets. `="..."` is
itself a formula.

**Test.** `test_fleet_files_hold_no_formula_and_keep_their_identifiers` in
`tests/operations/test_client_results.py`.
