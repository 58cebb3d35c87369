# Nodes of 100,000 devices ran the first survey twice

**Found by** a run of 4,000,000 devices on 40 machines, and repeated with two nodes of 100,000: the survey timed out after 35 s, and its repetition took 21 s more.

**Cause.** The initial timeouts did not depend on a node's size, but a node does the work of all its devices on one core. The choice wave and the first proposal were close to theirs too.

**Fix.** Beyond 20,000 devices on the root's node, the local part of each initial timeout grows in proportion. The same two nodes then ran one survey of 41 s.
The root takes its own node's size for that of all. If its node is much smaller than the others, the survey is still repeated, as before.

**Cost.** With 100,000 devices per node, a stuck device can hold a new root's first collect wave for 150 s instead of 30. A stopped or frozen node holds none, since its links go down.

**Test.** `test_the_first_survey_of_a_large_node_has_a_millisecond_for_each_of_its_devices` in `tests/mesh/test_deep_waves.py`.
