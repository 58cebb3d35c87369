# A lone fault in the newest reading, or of a new sensor, was followed

**Found by.** The forecast tests of 0.4.0.

**Symptom.** A newest reading of 30 kW raised a household's forecast by 77%. A new sensor repeated a spike a day later, and a new hourly meter followed a single 0.

**Cause.** The filter of lone spikes left out the newest reading and new sensors, although the bound excludes such a load in both cases. A new sensor has no usual day against which the mixture weighs a 0.

**Fix.** The filter applies to all readings, and a new sensor's only 0 is a gap. The overload probability still counts the newest reading.

**Cost.** A new sensor's first outage is followed from its second reading.

**Test.** `test_a_lone_spike_is_no_step[1]`, `test_a_lone_faulty_reading_hardly_changes_the_forecast` and `test_a_lone_fault_is_screened_as_one_reading`.
`test_only_a_single_spike_is_a_gap` had pinned that the newest spike stays, and now requires the opposite.
