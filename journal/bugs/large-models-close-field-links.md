# Models of the permitted size closed field links

**Found by** an independent test of the documented limits on real nodes.

**Symptom.** With 4 clusters and a model of 2.0 MB on `dtls`, half of the fleet lost its quorum in every round.

**Cause.** A field link closed with over 16 MiB in its queue, and truncated a longer message. One validation has up to 3 models for each cluster, which made 24 MB.

**Fix.** Field links have the limit of stream links, for the queue and for one message: 3 models for each of 64 clusters, plus one frame. A message over 16 MiB is not deflated, so the limit on inflation stays.

**Cost.** A slow link can hold 400 MiB instead of 16. A link that acknowledges nothing still closes after about 10 s. A node of release 0.5.0 keeps the former limit.

**Test.** `test_a_link_carries_the_largest_models_of_several_clusters` in `tests/mesh/test_links.py`.
