# An overload by export was shown and ranked with the import peak

**Found by.** An independent test of `meshfl overloads`.

**Symptom.** A transformer of 100 kW that exported 200 kW each noon was listed last, with a probability of 100% and a peak of 21 kW.

**Cause.** The sample paths had their lowest loads, but a forecast kept only the quantiles of the highest. The row copied those, and the client sorted by them.

**Fix.** A `Peak` also has the quantiles of the lowest load. A row has the peaks of its direction, and the direction with a likely overload comes before one with a larger but unlikely one.

**Cost.** `peak_kw` and `peak_upper_kw` of a row with `direction` `export` are now negative. Those of a forecast are unchanged.

**Test.** `test_an_export_overload_has_its_own_peak_and_rank`.
