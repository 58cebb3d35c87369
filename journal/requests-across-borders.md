# The operator's requests across borders

**Problem.** Each region has its own chain of signed changes, its own health and its own device indexes, and the operator reaches one gateway. Publishing a change
is a dialogue: read the region's head, compare hashes, upload, and wait for the epoch.

**Decision.** The gateway forwards the HTTP request itself, on a route that the client names. The relay of [device queries](gateway-queries.md) carries it to
a border, and the first node of the last region passes it to a second application that has only the routes without readings. So every command works as it does
with a node of that region, and no region on the way stores anything.

| Option | Result |
|---|---|
| A typed message for each operation | Not built. It would repeat 9 routes with their validation, and each new command would need a protocol level |
| Routing tables, or all regions' health in the catalog exchange | Not built. Either grows with the number of regions, in every round and whether or not anyone asks |
| Flooding each signed change over all regions | Not built. With 32 regions, a device would relay 31 changes for each that concerns it |
| A route of regions, with a search in the client | Chosen. A node keeps no state, and the client tries another route when one fails |

The price is latency. A command needs several round trips per region, and a gateway runs 12 at a time. An opaque body also weakens the closed wire schema, so
a test checks the schemas of the forwarded routes for values in kW.

**Wrong guess: that one retry timer would do.** It is scaled by the route's length, to 30 s or more on field links. A ring of 4 `dtls` regions with one killed
then blocked `device list --absent` for minutes, and a relay at its rate limit made `fleet set` take 75 s. A border link that goes down now fails its pending
requests, and a refusal is retried after seconds, on the border's next link.
