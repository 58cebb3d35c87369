# A subtree left its tree although a neighbor had offered a path

**Found by.** `test_a_first_survey_keeps_an_answer_whose_link_fails_as_it_is_sent`, after a change of the simulator had altered its draws. With other seeds, 1 of 12 runs had failed before.

**Cause.** The search for a parent ends 1.6 s after its last request if no candidate has been heard. A handshake with one lost flight takes longer. The offer then found no search, and when the stalled
link went down 7 s later, the device did not ask again. It reversed its path, and 71 devices elected a root.

**Fix.** While a device keeps its stalled or stopping parent, it still takes the offers of its failed search.

**Cost.** None is known. In 1 of 40 seeds, that survey still needs a second wave, without an election. Its cause was not traced.

**Test.** `test_a_path_that_arrives_after_the_search_is_taken_while_the_parent_stalls` in `tests/mesh/test_repair.py`.
