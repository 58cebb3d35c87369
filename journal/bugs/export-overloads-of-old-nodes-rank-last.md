# Export overloads on nodes of 0.5.0 ranked last

**Found by** an independent test of a rolling upgrade.

**Cause.** Those nodes give an export row the peaks of the import, and the client ranks equal probabilities by that peak.

**Fix.** The client takes the peaks of such a row from the device's forecast: its lowest median and lower bound.

**Cost.** One request per such row, until the node is upgraded. The lowest bound of a step understates the quantile of the trough a little.

**Test.** `test_an_export_overload_of_release_0_5_0_has_its_own_peak_and_rank`.
