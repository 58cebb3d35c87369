# Two model settings shared a model tag

**Found by** a review of the check of malformed messages. It has no script.

**Symptom.** The 384 pairs of a built-in model and a horizon up to 192 had 382 tags. During a change between two colliding
settings, a node would take a correct neighbor's update for malformed, and close the connection.
No parameters could be confused: the tag only selects the check of an update's length. Updates are matched by wave or by epoch,
cluster and round, and models by hash and layout.

**Cause.** The tag was a 16-bit checksum of the settings.

**Fix.** The tag enumerates the built-in models and horizons. Custom models, and horizons that do not fit, get a reserved tag
whose length no node checks.

**Cost.** None; the tag keeps its 2 bytes.

**Tests.** `test_built_in_models_never_share_a_model_tag` and `test_no_node_checks_the_length_of_a_custom_models_update` in
`tests/host/test_malformed_messages.py`.
