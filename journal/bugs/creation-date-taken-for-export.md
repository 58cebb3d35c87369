# A title `Generated on 2025-01-20` was refused as export

Found by an independent test of the import. The refusal of export titles caused it.

**Cause.** The date was removed first, which left only a word for generation. `PV: none` and `negative = export` were split into such words too.

**Fix.** A line without a unit that starts with such a participle and one full date is the file's creation.
A first attempt accepted a year anywhere, and an independent test imported `Exported energy 2025` as load. A sign convention states no direction.

**Test.** `test_a_title_on_the_file_or_the_site_needs_no_flag` in `tests/readings/test_import_ground_truth.py`.
