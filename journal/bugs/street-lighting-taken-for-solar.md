# Street lighting was refused as solar export

**Found by** an independent test of [the check for solar values](solar-export-under-unlisted-title.md). Night heating, floodlights and a school's `Load profile` were refused too.

**Cause.** With offsets or UTC, any six idle hours counted as a night. On a local clock, only hour 0 was tested. `Load` and `Demand` did not count as a direction.

**Fix.** The hours are those of the fleet's zone. Noon must be positive, and 23:00 to 03:00 idle. A header or title with `load` or `demand` needs no flag.

**Cost.** Solar export under an unlisted title is imported as load, as in 0.5.0, if the fleet's zone is hours from the site's, or if its header says `load`.

**Tests.** `test_street_lighting_with_offsets_needs_no_flag`, `test_an_unambiguous_daily_load_needs_no_flag`.
