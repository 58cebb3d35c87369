# A short issue in Fahrenheit was used

**Found by** an independent test of the [detection of a change of unit](weather-unit-change.md). With an issue of 10 hours, the error was 9.2 kW, against 0.8 kW without weather.

**Cause.** The detection needed 12 values after the jump, and had replaced the limit of 20 K on a forecast's warming.

**Fix.** Two temperatures after the jump suffice, and the limit is restored.

**Test.** `test_a_short_issue_in_another_unit_is_ignored`.
