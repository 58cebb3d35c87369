# Unmarked old disks fork the chain behind a cut

**Found by** a review of the manual (N1), and reproduced by an independent test: `restored_copies_lower_served_version`.

**Symptom.** `cp -a` copies of 4 of 5 data directories were restored while the fifth node was cut off. Their devices
served lower versions than before, and rounds were saved twice.

**Cause.** Nothing marks the copies as old, so they form the quorum that ends a blackout.

**Why no protocol prevents it.** Take two runs. In the first, all nodes stop at time t, and a set S starts later behind
a cut. In the second, the fleet continues after t, and S then starts behind the same cut, at the same time, on its disks
of time t. Disks, clocks and messages within S are equal in both, so S acts alike in both. If it resumes in the first,
as it must after a blackout in which the other devices died, it forks in the second. If S is the whole roster, no cut is
needed, and no quorum rule helps. Only state that the restoration does not reach could tell the runs apart: a hardware
counter or a server. The fleet has neither.

**The exact bound.** Let the roster have n devices, and m = ⌊n/2⌋ + 1. At least m voters accepted each decision. A later
quorum misses it only if all its members among those have lost it: o on old disks, and e on empty ones. Such members are
unconfirmed, so that quorum needs a weight over 3n/4, with empty disks counting half. Its weight is at most (n − m) + o
+ e/2. So a fork is possible exactly if **o + e/2 > m − n/4**, which is n/4 + 1/2 for odd n and n/4 + 1 for even n. It
happens if a bare majority decided and its intact members are cut off. Two old disks of five suffice. The manual rounds
the bound down to a quarter. Here n is the size of the roster that the old disks name, which may be far below the
present one.

**Named boots leave no gap in this.** The names are part of the record, so the restoration rolls them back too. All of S
is unconfirmed in both runs, and its first record names its new boots. Requiring the consent of the boots that the old
record names would stop both runs, since a blackout ends those boots. A holder's voucher is state outside the disks, but
a blackout erases it too. A second running copy is unconfirmed and may lack the first one's votes, so it counts in o.

**Rejected.** Binding a directory to its inode: `cp -a` over the old files keeps the inode, and so do block snapshots. A
limit on a disk's age: a long blackout looks the same. A quorum above 3n/4: each further old disk that it tolerates is
one fewer dead device after a blackout.

**Mitigation.** A copy that is restored through `meshfl backup` votes as empty. A fork [is reported and
resolved](forks.md) once the sides meet.

**Test.** In `tests/consensus/test_copies.py`, `test_unmarked_old_disks_behind_a_cut_fork_the_chain_only_above_a_quarter_of_the_roster`
asserts this limit. `test_the_bound_on_old_disks_is_exact` runs that schedule on both sides of the bound, for 3 to 13 voters.
