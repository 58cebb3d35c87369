# Unambiguous names were refused

Found by an independent test of the import (`import_unambiguous_names_refused`). `Electricity export`,
`Alle Werte in kWh` and `kWh/15m` needed flags.

**Cause.** The rule of exact names was tested only on files that it should refuse.

**Fix.** A generated corpus with known loads now also requires that unambiguous files need no flag. It
was compared with 0.3.0 and 4dd9c57. More words and intervals are known. Unknown words in a title and
generation beside plain consumption gave wrong loads, and need flags again.
The added words first
negated `Einspeisung vom Netz`, so a preposition that reverses the direction now makes a name inexact.

**Cost.** A name with a word that is still unknown needs a flag.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
