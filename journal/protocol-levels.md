# Protocol levels

## Problem

Every release so far required stopping all nodes. Upgrading 2 adjacent nodes of 10 paused all 10, since peers required equal wire formats and
equal settings. Tolerant decoding is no remedy: a relay re-encodes what it merges, and a proposer rebuilds the record, so both drop new fields.

## Decision

An epoch commits the level, as etcd does with its cluster version.

| Question | Choice | Rejected |
|---|---|---|
| Where is the level? | A field at a fixed index of the record, read without decoding the others | A prefix before the record, which would change the hash of every first epoch |
| How does the disk refuse a downgrade? | It already holds the accepted record, in the same write as the vote | A further field in the device's state |
| How do field links learn the peer's level? | One ALPN name per level, so the handshake selects the highest common one | A greeting, which adds a round trip to each handshake on radio |
| What do peers compare? | A fixed list of settings. The ALPN name has a digest of that list | All settings, which made each new one a refusal |
| How is support counted? | Counts in the collect wave, only while a request is pending | A level in every vote, which costs bytes in every round |
| How does a straggler leave the tree? | The transport closes the link, and the next handshake tells both ends why | Isolation between devices, as after a fork. The older node cannot decode new messages, so its connections would fail again and again |

A wave's header also names the level. Without it, a new relay that has not yet fetched the raising record would pass a wave of the new level to an old child.

## What the test on real nodes found

- **The level never rose with 9 of 10 nodes upgraded.** The tenth was a relay, and an old relay drops its subtree's count, since that subtree may have no
  other path. In a deep tree, 1% of stragglers would hide most of the fleet. An old relay now asks its children to move, with the request that an
  overloaded relay sends. The level then rises.
- **An unknown setting still crashed the proposer,** in the history event of its proposal, after `override_settings` had been fixed.
- **Upgraded peers were reported as outdated.** Field links keep a session from before the peer's restart. The raise now closes such sessions without a report.
- An old root that sees enough support could hand its role to a new node, and get it back from the move to the tree's center. A node now declines
  the role for as long as it lacks the requested level.

## Not done

The simulator has one build, so its tests vary only the level that a node claims. The randomized check of mixed releases ran on a model, before this code.
