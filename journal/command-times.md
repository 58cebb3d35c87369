# The time of every command and route

**Problem.** The commands were tuned one at a time, at the sizes of their own features. None had been timed on a long history, and
the newer ones not on one-device nodes or with regions.

All times are measured on a shared 32-core machine with a load average of 30 to 60, on at most 3 workers, with cached bytecode. Wall
times there vary by a factor of 2, and an `fsync` takes 1 to 5 ms. The rooflines are computed.

```sh
cd benchmarks/runtime    # route_times.py is part of each `run`
python command_times.py run --devices 10                                   # pilot
python command_times.py run --devices 20000 --nodes 2 --seed 41            # large
python command_times.py run --devices 30000 --region-size 10000            # large, with regions
python command_times.py run --devices 60 --rounds 2000 --set model=linear  # long: 16,000 versions, 187 MB of histories
python command_times.py operator --devices 400000 --nodes 1000             # also with --region-size 12500
python command_times.py operator --devices 6000                            # one-device nodes; also with --region-size 200
python command_times.py offline --devices 8000
python observers.py FLEET --nodes 1000                                     # 400,000 devices behind a mock server
```

## What was changed

Each row is one change, with the range of three alternating runs unless it is marked.

| Case | Cause | Before | After |
|---|---|---|---|
| `verify`, long | **Quadratic.** For each version, a holder that was no member caused a scan of all epochs | 15 to 18 s of CPU | 6.6 s |
| `report`, long | **Quadratic.** The same, and each round scanned its clusters' saves from the start | 22 to 28 s of CPU | 8.8 to 10.4 s |
| `export` without `--output`, long | A rich table takes 0.4 ms per row. Plain columns replace it in a pipe, and from 200 rows on | 7.5 to 9.3 s | 1.4 to 1.8 s |
| `export --all`, long | One request and one `fsync` after another. Now 4 requests at a time, and 256 files are synced together | 79 to 118 s | 21 to 36 s |
| The same with `--data-dir` | | 32 to 72 s | 9 to 16 s |
| `device rate`, 6,000 one-device nodes | Two calls of `fsync` per node. `write_files` syncs all files, renames them, and syncs the directories | 27 to 47 s | 10 to 11 s |
| `device renew`, the same | The same. `ca rotate`, which had six calls per node, `upgrade` and `recover` also use it | 49 to 67 s | 14 to 20 s |
| `init`, those nodes in 30 regions (one run) | The number of workers depended on the devices alone, and regions of 500 to 1,000 nodes got none | 29 s | 11 s |
| `GET /v1/summary` and `/v1/devices`, 10,000 devices (one run) | The node's certificate and links were checked for each device. `status`, `/readyz` and the dashboard use the first | 97 and 90 ms of CPU | 69 and 60 ms |
| `import` of 2.2 million CSV rows | Each repeated timestamp's fraction was parsed, and each distance rounded instead of each run | 5.4 to 5.8 s of CPU | 4.6 to 5.1 s |
| `import` of 21.5 million Parquet rows | The latter | 17 to 20 s of CPU | 13.6 to 14.4 s |

These changes follow from reading the code or a profile, and were not timed by themselves:

- A command that saves R regions rewrote all of `nodes.json` R times. It now decodes the file once, and skips a region whose nodes are unchanged.
- `report` decoded each archive's events four times. They are now decoded as they are read, so once.
- `device show` and the dashboard's search decoded every node of the registry to get the identifiers.
- The HTML timeline had an SVG element per version, 3.6 MB for the long run. A long row is now an image.

**Failed:** 16 threads that each fetched and synced one model. `export --all` took 31 s instead of 48, but 31 s of CPU instead of 18, since the threads competed for the interpreter.

## The table

In seconds. A range covers the commands of its row, and both large runs. The long run's cells for `export --all`, `verify` and `report` are after the changes; most others precede them.

| Command | Pilot | 10,000 devices per node | Long | Roofline, and what the rest is |
|---|---|---|---|---|
| `status`, `forecast ID`, `device list`, `device show` | 0.4 to 0.5 | 0.5 to 2.7 | 0.6 to 1.3 | 0.25 to import Typer, its Pydantic and NumPy; then one summary per node |
| `forecast --all`, `overloads` | 0.5 to 0.6 | 14 to 28 | 1.1 to 1.6 | The nodes' forecasts, at 1.2 to 2.5 ms each. The client takes 0.05 ms |
| `export` of the newest models, `backup` | 0.5 to 1.0 | 0.9 to 2.0 | 1.1 to 1.4 | Startup |
| `export --all` | 0.5 | 1.6 to 2.4 | 21 to 36 | 12 MB. It is bound by a connection and a file per model, at 1 ms of CPU |
| `fleet freeze`, `resume`, `set`, `rollback` | 0.9 to 1.1 | 3.4 to 7.1 | 2.1 to 2.8 | One or two epochs |
| `fleet weather`, `link`, `device enroll`, `revoke`, `replace`, `publish`, `renew`; `ca rotate` | 0.6 to 2.4 | 0.8 to 8.7 | 1.4 to 2.6 | Startup, and an epoch for some |
| `collect` | 0.7 | 1.0 to 2.4 | 13 | xz takes 60% |
| `verify` | 1.1 | 1.1 to 1.4 | 8 | 17 µs per entry, of which decoding JSON takes 3 |
| `report` | 2.2 | 3.2 to 4.0 | 9 to 15 | The same, the observer, and SciPy's import |
| `report --html`, `--report` | 13, with Matplotlib's first import | 188 of CPU | 42 of CPU | 92% are 128,000 replayed forecasts. Constant from 4,000 devices on |
| `audit` | 1.7 | 124 of CPU for 457 MB | Not run | 21 passes over each distinct byte, a third of it cache misses in the filter of 150,000 tags |
| `format`, `upgrade`, `recover` | 0.6 to 0.8 | 0.7 to 1.3 | Not run | Startup |

| Route or method | Pilot | 10,000 devices | Long |
|---|---|---|---|
| One device, one model, `/v1/fleet`, `/v1/accuracy`, `/v1/change-log`, `/v1/weather`, `/healthz` | 1 ms | 1 to 15 ms | 1 to 3 ms |
| `/v1/summary`, `/v1/devices`, `/readyz` | 1 ms | 60 to 70 ms of CPU | 2 to 3 ms |
| `/metrics` | 3 ms | 0.3 s of CPU | 4 ms |
| `/v1/forecasts`, `/v1/overloads` | 17 ms | 12 to 41 s | 0.1 s |
| `/v1/versions`; `/v1/fleet/versions` | 2; 6 ms | 4 to 14; 50 ms | 0.6 s for 6 MB; 0.2 s |
| `POST /v1/readings` for all devices; the same body again | 14; 10 ms | 0.8 to 3.0 s; 3.9 to 17 s | 34; 53 ms |
| `FleetClient.get_status`; `get_device` through the mesh | 11; 11 ms | 0.1 to 0.3 s each | 33; 47 ms |
| The dashboard's first snapshot | 27 ms | 170 to 340 ms | 220 ms |

With 400,000 devices on 1,000 mock nodes, `status` took 2.0 to 3.2 s. The dashboard showed its map after 6.1 s, and drew a frame of a zoom in 22 ms.

| 400,000 devices on 1,000 stopped nodes | One log | 32 regions |
|---|---|---|
| `generate`; `init` | 2.4; 9.7 | 3.0; 9.1 |
| `device rate` for all devices; `upgrade`; `device renew` for all nodes | 6.5; 2.9; 4.5 | 6.6; 2.8; 4.4 |
| `device enroll` and `revoke` of 4,000 new nodes | 6.3; 6.3 | 17; 2.9 |
| `link add`; `device replace` | 5.5; 1.5 | 0.8; 1.0 |

## What was left

- **A listing of forecasts** is the slowest route by a factor of 40, and a repeated one costs the same. See [the live cycle](live-cycle.md).
- **A repeated post** took five times as long as the first, since each device summed its step again from the log. The newest reading is now replaced in
  place if its step has no other: 6 µs instead of 300 µs per device, against 8 µs for a new one (measured). Skipping equal loads was rejected,
  because the time of a post would then confirm a guessed load. A post that repeats earlier steps still costs about 250 µs per device.
- **The evaluation of a report.** Fewer origins per device would add noise to the error of the fleet's total, and so change what it means.
- **Startup.** Avoiding NumPy would save a client command 0.06 of 0.4 s, but needs lazy imports in the protocol's records.
- **`import`** is linear, with a flat profile, on one core: 0.7 µs and 47 bytes per Parquet row. A month of 400,000 meters would take 13 minutes and 50 GB (computed).
- **`export --all`** of a year of 8 clusters would take 6 to 10 minutes (computed). A route for many models would remove most of that.
- Nothing was run on 400,000 one-device nodes. At the rates above, `device renew` would need about 7 minutes of CPU time to write their files (computed).
