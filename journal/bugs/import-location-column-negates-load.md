# A postcode or a customer's name negated a meter's load

Found by an independent test of the clients (`import_location_column_negates_load`). `B1 1AA` beside `E1
6AN` made the first meter's load negative.

**Cause.** Any text column with an import word and an export word became the channel column.

**Fix.** Each cell must be an [exact name](import-subtracts-capacity-or-gross-generation.md), and either
one meter has both directions or the export names its unit. A column that only resembles that is
refused.

**Cost.** One more pass over two columns, if a text column has words of both directions. A cell such as
`Solar` needs `--ignore-column`.

**Test.** `test_a_location_or_a_customer_is_no_direction` in
`tests/readings/test_import_exact_names.py`.
