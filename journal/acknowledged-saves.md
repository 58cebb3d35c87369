# Acknowledged saves

## Problem

A holder stores a candidate before the proposal, but its disk is the same whether or not that candidate is committed. So a version that one node
[had listed](bugs/listed-before-holders-stored-commit.md) could be unidentifiable on the only surviving holder.

## Design

A version is *saved* once each holder that its record names has fsynced the commit. From protocol level 2:

| Part | Rule | Code in `archive/` |
|---|---|---|
| Acknowledgment | A cluster, a round, and a mask of the holders that are still pending. Masks merge by AND, so a repetition counts once, and no identifier travels | `wire/reports.py` |
| Fast path | Each holder's node sends one up the tree. The root sends one notice for all clusters down the holder routes | `save_relay.py` |
| Repair | Each collect wave repeats the acknowledgments. The next record lists the rounds that still lack one in `Chain.unsaved_rounds`; all earlier ones are saved | `replica_plan.py` |
| Listing | One row of the store names the node's versions that are not known to be saved. A round enters it only with its version, so a listed version stays listed | `save_ledger.py` |

If a holder never returns, its round stays committed and unsaved. It is still on the other holders and the replicas, and `export` writes it, because
the nodes that knew a version to be saved can be destroyed too. Only a chain's newest 4 unsaved rounds are acknowledged again, which bounds the collect wave.
A node also reports up to 32 rounds that it knows to be saved, so that the rounds of a [rejoined disk](bugs/recovery-lists-unacknowledged-version.md) leave that list.
The history's `save` event still marks the commit.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| The certification wave of 0.4 | It lies between two rounds, and all its relays keep the version |
| Only the next record | Each listing is one round late: 15 minutes by default |
| The next version's holders also keep its parent | It needs no message and replaces a dead holder, but a frozen or ended cluster has no next version |
| A node that misses the notice asks the mesh | After a blackout, each of 1,000 nodes would search the whole tree |
| Promote a candidate whose record the holder accepted | Another ballot may have committed another model under that name |

## Cost

Each node that keeps a version makes one more fsync per round, off the path of the waves. Each unsaved round adds about 2 bytes to its chain in every later record.

Simulated with `python benchmarks/radio/fleet_rounds.py --devices 1000 --intervals 6 --seed N` for seeds 1 to 3, as means of the intervals. "Without" is the same code with `ACKNOWLEDGMENT_LEVEL = 99`.

| | Without | With |
|---|---|---|
| Mean bytes per device and round | 6.49, 5.58, 5.66 kB | 6.72, 5.60, 5.67 kB |
| Busiest device | 42.1, 33.3, 35.0 kB | 43.1, 33.6, 35.8 kB |
| Time to model | 37.5, 35.1, 36.9 s | The same |

Seed 1 differs mostly in one interval with 8 waves. In a light fleet of 1,000 devices and 6 clusters, the last node listed round 3 about 2.8 s after its decision on `wisun-150`,
and within 20 ms on `lan` with 50 nodes (simulated, 3 seeds). The further fsync was not timed on machines.

## Checks

`holder_search.py --epochs 3` now also accepts records and checks the acknowledgments: 159,385 states, no violation. It finds the 10 bugs of `unsafe_holders.py`.
The campaign with its stricter check of the disks passed seeds 3000 to 3799, with 34,750 versions.
