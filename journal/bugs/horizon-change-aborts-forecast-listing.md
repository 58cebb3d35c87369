# A new horizon aborted a forecast listing

Found by an independent test of the clients (`horizon_change_aborts_forecast_listing`). On a proposer
with a slow disk, the JSON array ended in the middle.

**Cause.** The listing tested the durable epoch for a new horizon, but the workload changes before that
epoch is durable.

**Fix.** That test is deleted. A listing keeps each model with the workload under which it was selected.

**Test.** `test_a_listing_keeps_the_workload_of_its_models` in `tests/node/test_forecast_listing.py`.
