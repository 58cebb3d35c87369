# The release check of 0.5.0

**Problem.** The redesigns of 0.5.0 changed the stored records, the wire format and the layout. The fixtures in `tests/compatibility` hold one stopped
fleet per release, and the scripts that reproduce earlier faults had last run before the final protocol changes.

All checks ran on real processes, at 26106f47 and again at d30965e1, after the last protocol change. All figures are measured on a shared 32-core
machine with a load average of 60 to 160.

| Check | At 26106f47 | At d30965e1 |
|---|---|---|
| Scripts of earlier faults | 177 of 184 | 179 of 184 |
| Meter exports of earlier import faults | 24 of 24 | 24 of 24 |
| Upgraded fleets of 0.1.0 to 0.4.0 | One fault, described below | 18 of 18 |
| Steps from the manual of 0.4.0 | 40 of 40 | 40 of 40 |
| `make demo` in a fresh clone; the wheel's demo outside the checkout | Both pass | Both pass |
| Recorded requests under faults | 19,532; every rule holds | 75,629; every rule holds but an outdated one |

## Upgrades

Each of d512fb0, 3afdbbf, 6a4d9b7 and 0472691 was installed in its own environment. It ran 48 devices on 4 nodes, or 9 one-device nodes, through
posts, enrollments and a revocation. From 0.2.0 on, there were also a backup, a renewal, a setting, a freeze, a rollback and a replacement. The fleets then differed in their end:

| The old fleet stopped | Releases |
|---|---|
| After the first vote for a record, on shared and on one-device nodes | All |
| After a `recover`, and from 0.2.0 on a new horizon | All |
| With a frozen cluster | 0.3.0, 0.4.0 |
| With a lagging node, and an enrollment, a setting and a rollback that lacked a quorum | 0.2.0, 0.4.0 |
| On the transport `tls` | 0.4.0 |

After the changelog's steps, each fleet took an enrollment, a lost `state.sqlite`, its old backup, `model=analog` and a `recover`. After each of the last four, and after the upgrade,
training went on and all earlier models exported byte for byte, 2,707 in all. No served version fell, `verify` passed, and the disks held exactly the 17,278 expected readings.

**The fault: a record that the stop left undecided.** A record of 0.4.0 or earlier names no holders, and the archive skipped such heads, on the assumption that
the earlier release had stored them. It had not if the fleet stopped between the proposal and the commit. The new release committed the record and trained on from its models, but saved none.
Each chain then lacked that round for good, and `export --all` always exited with 2. No version that had been reported as saved was affected.

One of 17 fleets hit this by chance, and the fixtures never had. Stopping at a vote showed it in 2 of 2 fleets of 0.4.0 before the fix, and in 0 of 8 of all releases after it.

| Option | Verdict |
|---|---|
| Tell the operator to stop between two rounds | Rejected: a crash or a large fleet cannot choose the moment |
| Save such a head only on replicas | Rejected: the old record names no replicas, and the next may already have a newer head |
| Every node that has the model saves it | Chosen. It costs a node at most one version per cluster, once. The version names only that node as its witness |

**Programs.** No command option or documented Python name of 0.4.0 is gone. Two undocumented ones are: `Fleet.link_losses` and `FleetClient.get_fleet_summaries`.
The scripts of `benchmarks/` have moved, which the changelog now says. They, the systemd installation and the remote `curl` examples were not run, and the deployment example ran with 90 devices.

## Scripts that did not exit with 0

| Script | Cause | The promise is checked by |
|---|---|---|
| `restored_copies_lower_served_version` | A proven limit of the design | |
| `export_skips_intact_models` | It needs unique bytes in the second half of a model, which are now equal between versions | `test_a_damaged_model_costs_only_its_own_version` and `test_a_zeroed_root_page_costs_no_version`, which allow no other loss. The script passes if it searches the whole model |
| `over_32_witnesses_keep_nodes_unready` | A version's holders no longer grow | `test_all_nodes_are_ready_after_20_failovers_during_a_pause`. The script passes with 25 changes of proposer instead of that precondition |
| `root_crash_after_stopped_copy_stalls_majority` | It waits for an unconfirmed vote of the original node, which no longer occurs | `test_a_bare_majority_survives_a_root_crash_after_a_stopped_copy`. The script passes without that wait |
| `flipped_index_bit_hides_saved_versions` | Its setup must write 17 MB in 200 s, and did not in either pass | Run again unchanged, with fewer scripts beside it, it passed. So did a copy with 600 s, which needed 157 s |
| `conflicting_change_keeps_replaced_key_and_forks`, first pass only | One request of its setup got no response | It passed twice afterwards |
| `skipped_versions`, first pass only | 13 of 310 epochs skipped a cluster, at 2.4 s per round | It passed in the second pass. Side by side, 0.4.0 skipped 0 of 299 and 0.5.0 skipped 0 of 290. **The cause was not isolated,** since the histories were gone; a starved node is a guess |

## "A ready witness lists its version"

This rule of the recorded requests failed in 429 of 22,354 checks. It states a mechanism of 0.4.0, which refilled every blank witness, and the changelog says that only replicas are refilled now.
P1 needs two other facts, and both held in the same records:

| Rule | Checks, all passed |
|---|---|
| A holder lists its version, unless its disk was lost or corrupted after that version | 22,354 |
| While all nodes are ready, each saved version is on at least 3 nodes | 6,782 |

So the rule is outdated. What is lost is that `witnesses` no longer says where to find a version after disks were replaced.

## Readers of the new files

276 variants of a weather file, ratings, surveyed links and lists of destroyed devices were written as spreadsheets and editors save them. Two were misread:

- A list of destroyed devices whose lines end in a carriage return alone was read as one line. All line breaks now count, and added text is refused with its line.
- In `device rate`, `#REF!` or `n/a` removed a rating. Only an empty cell does now.

A zone in another spelling is another zone. `fleet weather` already warns of it, so that was left.
