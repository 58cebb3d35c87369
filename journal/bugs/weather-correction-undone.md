# A corrected weather issue came back

**Found by** an independent test of the clients: eight issues after a correction, the fit used the wrong values again, for four weeks.

**Cause.** The retention kept the first issue of each 12 hours, and dropped all that had replaced it. It also dropped issues that alone had some hours, such as a history
with one issue per row.

**Fix.** It keeps the last of each 12 hours, a correction of that within an hour, and each issue with an hour that those lack. A first attempt kept the longest issue
instead, and left a history of fixed lead with 2 hours a day.

**Test.** `test_a_corrected_issue_does_not_return`, `test_an_issue_stays_while_it_alone_has_some_hours`, `test_the_retained_issues_do_not_depend_on_the_publications`.

**Cost.** A retained issue still stands for up to 12 past hours that dropped issues had revised. Nodes of 0.5.0 retain other issues, so forecasts differ slightly during
an upgrade.

With all changes to the correction, the substations' error a day ahead went from 0.833 to 0.837 of that without weather (seed 41), and that of six
generated solar sites from 0.848 to 0.820. Retaining every issue would remove the remaining fault, for 75% more history at four issues a day (computed).
