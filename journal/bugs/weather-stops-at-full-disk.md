# `fleet weather` failed at every repetition while the first node's disk was full

**Found by** an independent test of the clients. An earlier test of rotations had seen the command fail with HTTP 400 after an interrupted `ca rotate`.

**Cause.** Without `--url`, it always chose the first node in contact with a majority. After the interruption, it signed with a key whose introduction was saved but not published.

**Fix.** It tries up to 3 nodes of a region. If no node stores the weather while changes are unpublished, the error names `device publish`.

**Cost.** Each failed node takes 4 s, and the file is read again.

**Tests.** `test_weather_goes_to_a_node_that_can_store_it`, `test_weather_after_an_interrupted_rotation_names_the_remedy`.
