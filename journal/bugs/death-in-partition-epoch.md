# A node that died in a partition's epoch paused small clusters

**Found by** a review of the member counts, and shown on real nodes by an independent test of stalls
(`death_in_partition_epoch_pauses_small_clusters`).

**Symptom.** One of 5 nodes with 600 devices was killed as it committed the first partition. The counts added up to
1,440, and 7 of 8 clusters paused until it returned, one with 66 of 74 members connected.

**Cause.** Above 512 devices the proposer saw only contracted signatures, so it counted each surveyed device in every
cluster until the device answered as a member of another. A dead device never does.

**Fix.** The exact option of [member-counts.md](../member-counts.md): between the survey and the proposal, a choice wave
sends the planned partition down, and each device answers with its cluster. The estimate, the bound and the signature
checksums are deleted.

| Option for the answer | Result |
|---|---|
| Each device sends its index | Exact through every fault, with no roll call. Used on stream links, and up to 8,192 devices on field links |
| The same at any size on field links | Not built: 400,000 labels add 130 kB to one proposal on every link (computed) |
| Counts, with the set of the devices that answered | Used for larger fleets on field links. The table then fills as before |

An anonymous device must never hold another cluster than the one that counts it. Formerly a device presumed that it was
counted if its signature selected the cluster on its disk, which an old disk could make wrong. Now each planned partition
has a nonce, a device remembers its choice under that, and a disk is valid only for the same partition.

Letting every device that missed the wave join again would double the count of a cluster that was cut off as a whole. So
the partition lists the silent unlabeled devices, for its last 4 predecessors, and those keep the cluster on their disk.

A survey whose proposal failed used to be forgotten. It is now repeated.

**Cost.** Two more traversals of the tree per partition. On stream links, the labels travel in one proposal instead of
up to 16.

**Tests.** `tests/simulator/test_partition_counts.py` and `tests/clustering/test_membership.py`.

The extra wave moved the fault of `test_the_tree_returns_to_its_plan_and_a_resumed_root_steps_down` from just after a
decision into a validation. Another device then wins the election, and the tree ends 7 machine hops deep instead of 5.
Release 0.3.0 does the same with the fault 27 ms earlier. The test now starts its fault at the decision, as it did.
