# A file of corrected exports was dropped

Found by an independent test of the later fixes (`import_export_correction_dropped`). An export without
an import also still became load beside a file of net load.

**Cause.** [Emptying a group without an import](import-lone-channel-file-taken-as-net-load.md) came
before the comparison of duplicates, and ignored time ranges.

**Fix.** An interval that lacks a direction which its meter has in any file is a gap, by the rule that
holds inside one file. The series key records whether a header names import. Over a fifth of such
intervals, or one that overlaps a complete file, needs `--missing-channel`. For the time before a site
had generation, that is `zero`.

**Failed attempt.** The first fix required an import in each interval. A file with only an import column
still counted as the whole load, and a meter whose two directions take turns lost its export rows beside
a file of another layout. Directions now take turns only if one resumes after the other, so that an
import file and the next month's export file are no longer joined.

**Tests.** `test_an_export_file_neither_hides_a_conflict_nor_becomes_load`,
`test_an_import_file_lacks_the_export_of_the_other_files` and the three that follow it in
`tests/readings/test_import_evidence.py`.
