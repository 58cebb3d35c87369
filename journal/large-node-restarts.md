# A blackout with 100,000 devices per node

**Problem.** With 4,000,000 devices on 40 one-core machines, release 0.5.0 needed 160 s from a blackout's end to the next version. At 86f8b202, a traced run needed 63 s, and 113 s to a model.
The trace and a sampling profiler showed [rival trees](bugs/large-nodes-elect-roots-while-they-start.md) and [long slices](bugs/many-restarts-block-a-node.md).
