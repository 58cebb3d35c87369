# What a command may report, and when it has happened

Nineteen reports of an independent test had two causes: a command took one node's receipt for the region's state, and it saved
each step as it went.

## Evidence of delivery

Changes need no quorum, so a command cannot always wait for an epoch. Across a border, it cannot even choose its node.

| Option | Result |
|---|---|
| Let every epoch name the hash of all signed changes | Exact, but each `link add` would start an epoch and wait for it, minutes on radio. A paused region could confirm nothing. It also needs a new level |
| Ask for the quorum in a second request | The two requests can reach different nodes, which was the bug |
| **The receipt says whether its node reaches a majority** | Chosen. It is local knowledge: the tree has a term, or its last wave counted over half of the voters |

The flag is as old as the last wave, which on field links is up to a round interval. So a node there [has the voters counted](bugs/distant-cut-claims-majority.md)
before a receipt. A cut can still begin right after that, so "committed" is said only with an epoch and the chain hash in one response. A node of release 0.5.0
omits the flag, and counts as connected.

A node without contact cannot tell a paused region from a cut. If the operator has named it, the command warns and exits with 0, since
revoking devices in a paused region is an ordinary repair. Across a border the upload is repeated 10 times, and then fails.

A change can destroy its own receipt: it removes the border link, or revokes the node that answers. A border node therefore
[applies it after the receipt has left](bugs/change-cuts-its-own-receipt.md).

## All or none

| Option | Result |
|---|---|
| Write, and undo after an error | The former design. A full disk refuses the undo, and SIGKILL skips it |
| An undo log of the new node directories | A restored backup that holds such a log would delete directories in use |
| One registry file for all regions | A new format, and each command would rewrite all regions |
| **Stage every file, then commit a list of renames** | Chosen. No format changes, and nothing after the commit needs space |

The same commit lists the signed regions as unpublished, until the command has reported on them. The list does not outlast an
ordinary failure, because every later command would then wait for a region that is down.

Release 0.5.0 ignores both files. After a crash during the renames, run a command of this release first.
