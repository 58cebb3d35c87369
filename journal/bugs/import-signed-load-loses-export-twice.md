# A signed load lost its export twice

Found by an independent test of the clients (`import_signed_load_loses_export_twice`). A file of net
load and a file of its export were netted.

**Cause.** A load without a direction was taken for import if an export overlapped it.

**Fix.** That guess is deleted, so the overlap is refused. An import that is itself negative by the
export is refused too.

**Cost.** To be netted with a file of export, a file must name import or consumption in its header,
or the export needs `--subtract-column`.

**Test.** `test_an_export_file_is_not_subtracted_from_an_undirected_load` in
`tests/readings/test_import_exact_names.py`.
