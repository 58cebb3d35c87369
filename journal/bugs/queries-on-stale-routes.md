# A query failed until the next round, although a route existed

**Found by** independent tests of the gateway on `dtls` with rounds of 900 s. After a relay died, or `link add` and `link remove` moved a border
link, the adjacent region was unreachable for up to 15 minutes. A device that had reconnected and caught up was "absent" for as long.

**Cause.** Routes, border devices and absences all come from the newest wave, and an idle radio mesh has none between rounds. The child of a dead
relay does not even notice that, since an idle link is silent.

**Fix.** A failure that rests on the newest wave makes the root start a *recount*: a census, a search for the absent devices, and censuses until the
tree stops growing. Meanwhile the root answers "the tree is changing", which the gateway retries. Nothing changed on the wire.

**Wrong guess.** That three censuses would do, and that a lost quorum should end the recount. The death of a relay near the root took the quorum in
16 of 40 seeds, and the returning subtrees triggered censuses of their own.

**Cost.** A recount that finds nobody takes three censuses of 0.5 kB per device (computed). A token bucket allows two at once, and then one per 900 s. `device show` for
a dead device on idle radio answers after about 30 s instead of at once, if it starts a recount.

**Later.** A proposer that was cut off between rounds [listed no absences](cut-off-proposer-lists-nobody.md).

**Test.** `test_a_query_between_rounds_reaches_a_device_whose_relay_has_died`, which passed on 40 seeds.
