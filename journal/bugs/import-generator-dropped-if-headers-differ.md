# A generator lost all its readings

Found by an independent test of the import (`import_generator_dropped_if_headers_differ`). Its import
cells were empty in two files with differently spelled headers.

**Cause.** [An earlier fix](import-export-correction-dropped.md) required an import in every interval.

**Fix.** An interval is incomplete only without a direction that its meter has elsewhere.

**Test.** `test_a_meter_without_import_keeps_its_export_in_two_layouts` in
`tests/readings/test_import_evidence.py`.
