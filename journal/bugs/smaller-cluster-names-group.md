# A cluster of 16 named the group of one of 30

**Found by** the test of [an earlier fix](stale-group-size.md).

**Cause.** A catalog entry held only the bit length of its member count, and the identifier broke the tie.

**Fix.** From level 2, an entry also has the count's leading 5 bits. A region at level 1 removes them, so that its proposers agree with those of release 0.5.0.
Exact counts would rename the group of two equal clusters in every region with each move.

**Wrong guess.** That a count can simply follow its cluster. An entry that shrinks and loses its group travels no further, so its older copies kept the group in the other regions.
Within a size class, an entry therefore keeps its highest count.

**Cost.** Up to 5 bytes per entry. While regions are at different levels, they can name a group differently, and then do not average its models.

**Tests.** `test_the_larger_of_two_similar_clusters_names_their_group`, `test_regions_at_different_levels_settle_and_agree_once_all_have_level_2` and `test_regions_agree_after_the_naming_cluster_has_shrunk`.

**Left.** The last test showed an older bug, and is an expected failure for it: if the naming cluster falls below a power of two and below another cluster, the regions disagree until the old copies expire.
A fix needs the losing entry to travel on as a tombstone. Keeping its highest class instead would let a cluster of 3 name the group for good.
