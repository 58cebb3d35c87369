# `export --cluster` through a silently cut gateway wrote an older model

**Found by** the work on [a stopped witness](export-with-stopped-witness.md): `export_through_silently_cut_gateway_is_stale`
with `--cluster c1` added.

**Symptom.** On `dtls`, it wrote version 4 and exited 0 after 6 s, while version 6 was saved.

**Cause.** A search for one cluster ends once it has all rounds up to the gateway's own head. The gateway then still reported `training`.

**Fix.** Unless it names a version, an export first searches for all clusters, which does not succeed behind a new cut.

**Cost.** `--cluster` too waits 60 s while a holder is missing or the root is new.

**Test.** `test_a_cut_that_only_the_search_reveals_is_a_gap[c1]`.
