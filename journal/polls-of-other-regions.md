# Polls of other regions

**Problem.** The dashboard and the metrics must answer within seconds, and a request to a dead region fails only after minutes. The dashboard
waited for it (76 s on stream links, measured), and the metrics did not ask at all.

| Option | Verdict |
|---|---|
| Regions pass their health across the borders in each round | Not built. Every device would pay for it, also while nobody looks, and it needs a new message type |
| A node asks during a scrape | Not built. It exceeds Prometheus's timeout on radio, and for any dead region |
| One background poll of all regions | Not built. A dead region would delay the others, as it did in the dashboard |
| One background poll per region, started by the caller | Chosen: `client/region_poller.py` |

The node uses the client's route search through `MeshClient`, so that the search exists once. That costs a scraped node one thread per running poll.
Each poll first tries its last route, which saves a search. The search itself [waits for no silent region](bugs/silent-region-delays-first-poll.md).

A poll counts as failed after the caller's timeout, or three times its last duration, although it goes on. The timeout is 10 s for the page, and
the poll interval for the metrics, where a slow answer must not reset an alert's timer. Whether a report is outdated is judged when it arrives;
adding the time since then would make healthy regions on radio flap before each poll.

**Cost.** With a scraped node in each of R regions, there are 2R(R-1) requests per round (computed; not measured on radio). Such a fleet needs no
polls, so `/metrics?other_regions=false` omits them.
