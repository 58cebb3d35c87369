# An optional build with mypyc

## Problem

The profiles of the simulator and of a large node are flat: no function takes over 7%. A prototype compiled them with mypyc for 1.5 times the
speed on radio, but rewrote the sources at build time, and put its modules beside them, where they shadow every later edit.

## Decision

`python -m meshfl.compiled DIRECTORY` compiles about 150 modules as they are, in 3 CPU-minutes. `MESHFL_COMPILED=DIRECTORY` adds an import hook for them.

| Option | Verdict |
|---|---|
| Modules beside the sources, as `hatch-mypyc` builds them | Not built. Python prefers the compiled file, and no hook of ours runs first to refuse it |
| A separate directory that is used whenever it exists | Not built. Tests and benchmarks patch methods, which compiled callers ignore without an error |
| **A separate directory, an environment variable and a digest of all sources** | Chosen. A stale or incomplete build gives a warning, and plain Python runs, so an upgraded node still starts |

The digest covers interpreted modules too, since compiled code checks their types at run time.

## Gains

Measured CPU time, with equal histories. The simulator's variants shared one core, as in [its own entry](simulator-speed.md#method).

| Case | Plain | Compiled | Ratio |
|---|---|---|---|
| Radio, 4,000 devices, to the first model | 29.2, 31.8 s | 24.0, 26.4 s | 0.82, 0.83 |
| Radio, 12,500 devices, the first 60 s | 43.6, 49.6, 58.5 s | 36.9, 42.1, 49.8 s | 0.85 in each |
| 25,000 devices on 2 real nodes, per device and round; four simultaneous pairs | 230, 242, 235, 228 µs | 210, 237, 219, 232 µs | 0.96 at the median |
| The same, time to model | 6.5, 9.8, 8.9, 9.6 s | 7.8, 9.3, 7.9, 7.7 s | Within the noise |
| The same, memory per device | 17.9 kB | 19.1 kB | |

In a fifth pair, one collect wave stalled for 12 s in both fleets at once, on a loaded machine. A compiled class has no `__slots__`, so a stopped device is freed
only by the garbage collector. **So the build is for the simulator.**

**Wrong guess: that the prototype's rewrites were the missing gain.** With every constant `Final`, and `Port` bound to its implementation, the radio took
23.2 and 25.1 s: 4% less. They were not kept. `perf` finds 18% of the compiled run in compiled code, and 5% in the interpreter's loop. The rest is dictionaries,
allocation, NumPy and zlib, and probably waits for memory.
The plain code has also become faster since the prototype.

## What mypyc 2.5 gets wrong

| Construct | Effect | Remedy |
|---|---|---|
| A module that defines a Struct | Its annotations are erased | It stays interpreted, like the wave tasks. `Ready` and `NodeOutcome` moved out of hot modules |
| A NumPy scalar where mypy sees a `bool` | `TypeError` | Modules that import NumPy stay interpreted |
| A class attribute `losses: tuple \| JobError \| None = None` | **The default is dropped silently.** Only cases with cluster aggregators raised the `AttributeError` | The build refuses it |
| `x in (*a, *b)`, tuple assignment in a class body, an `int` assigned to a `float` | The build fails | Rewritten |
| `lambda *args`, `break` inside `with` | The prototype found both faulty | Rewritten |
| A generator expression that is not consumed in place | It becomes a list | None is endless or has a side effect |

`tests/compiled/test_build.py` builds without optimization and compares the digests of 14 fault cases, in 195 to 285 s with 2 jobs on a loaded machine. The 142 cases of `verification/history_digests.py` had equal digests too.
Of 347 other tests under the build, 18 failed, all of which patch or mock a compiled class.
