# Versions of 15 digits could not be downloaded

Found by an independent test of the operator's tools (`late_recover_breaks_model_downloads`). After a
recovery from February 2029 on, downloads over the mesh got 404.

**Cause.** The route allowed 14 digits, which sufficed until a recovery took its first number from the
clock.

**Fix.** It allows the 16 digits of the highest version. No other pattern limits digits.

**Test.** `test_the_highest_versions_can_be_downloaded` in `tests/admin/test_recovered_models.py`.
