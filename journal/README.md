# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and the reason for the choice. An entry describes
the code of its time; the [manual](../README.md#documentation) describes the present one. [bugs/](bugs) has one record per bug, named after its symptom.

## Clustering

- [The form of the signature](signature.md)
- [Coarsened cuts against distributed spectral iteration](spectral-partitioning.md)
- [Finding the number of clusters](stopping-rule.md)
- [How many clusters a continuum gets](continuum-cuts.md)
- [Clustering under variation within groups (format 2)](clustering-robustness.md)
- [Groups that do not depend on the tree](tree-independent-groups.md)
- [Exact covariances, and bounds that settle cuts](exact-covariances.md)
- [Devices that changed kind, and devices with part of a week](change-points.md)
- [Three of 25 random uniform fleets got two clusters (two still do)](uniform-fleets.md)
- [Exact member counts](member-counts.md)
- [A complete member table, and first models without a choice wave](complete-member-table.md)
- [Counts from the first survey, and a member table that fills at a fixed rate](paced-member-table.md)
- [Counts through restarts and generations, before the table is complete](counts-without-labels.md)
- [A choice wave before every first partition](first-choice-wave.md)
- [Lists of restarted devices follow their requests](routed-marker-lists.md)
- [Locked clusters and learners](locked-clusters.md)
- [IFCA, DFCA and unclustered gossip learning](clustered-baselines.md)

## Forecasts

- [A forecast model that trains in one round](forecast-model.md)
- [Baseline](baseline.md)
- [A residual layer on analogs from the device's own history](residual-layer.md)
- [An attention over the residual layer's candidates](attention.md)
- [A learned network instead of screening rules](analog-network.md)
- [Deviations that can end](deviations-that-end.md)
- [How a cluster trains the analog network](cluster-training.md)
- [A second network, and a filter of extreme readings](second-network.md)
- [A calibrated mean, and a drift term](calibrated-mean.md)
- [The private model and the guard](private-model.md)
- [A serving path with a mean, quantiles and a reaction to faults](serving-path.md)
- [One serving path, without screening rules](serving-without-rules.md)
- [Tests that changed with the serving path](forecast-tests-replaced.md)
- [Steps of a single household](household-steps.md)
- [The known forecast failures, without new parameters](known-forecast-failures.md)
- [The expected load follows the served median](expected-load.md)
- [Prediction intervals](intervals.md)
- [A private weather correction after the network](weather-correction.md)
- [Sensors without history, incomplete steps and wrong clocks](new-sensors.md)
- [A cheaper update, and a baseline that closes the gaps to ridge](training-kernel.md)
- [The peak of a forecast, and where a rating lives](peak-forecasts.md)
- [Live accuracy without revealing readings](live-accuracy.md)
- [Reconstructing readings from a leaf's messages](reconstruction.md)

## Rounds and saved versions

- [Gossip, the exact sum, or both](gossip-and-sum.md)
- [A rotating training sample](training-sample.md)
- [Encoding of updates](update-encoding.md)
- [Validating candidates](validation.md)
- [A proposer whose solutions are wrong](faulty-proposer.md)
- [Exchange between clusters](cluster-exchange.md)
- [Rounds that wait for no straggler](stragglers.md)
- [One rule for partial answers](partial-answers.md)
- [Sequential or pipelined waves](pipelined-waves.md)
- [One fleet-wide convergecast per round](one-convergecast.md)
- [Recorded holders and replicas](recorded-holders.md)
- [Acknowledged saves](acknowledged-saves.md)
- [Restoring saved versions](restoration.md)
- [Comparing witnesses in every round](witness-digests.md)

## Consensus

- [Who leaves the roster](roster.md)
- [Vote sets or exactly-once counts](vote-sets.md)
- [Confirming a restarted device](rejoining.md)
- [Confirming restarted devices, and old disks beyond the fault model](restart-rules.md)
- [A limit of 32 listed nonces broke P4 on a deep radio mesh](listed-nonces-on-field-links.md)
- [Forks by old disks and by copies of a node](forks.md)
- [Two running copies of a node forked the chain behind a cut](two-running-copies.md)
- [Two running copies of an unnamed node forked the chain](copies-of-unnamed-nodes.md)
- [Unmarked old disks fork the chain behind a cut](unmarked-old-disks.md)
- [Rounds with a slow disk](slow-disks.md)
- [Rounds and failover on many machines](failover.md)
- [Protocol levels](protocol-levels.md)
- [Regions: one log per part of the mesh](regions.md)
- [Gossip between regions](gossip-between-regions.md)

## Mesh and radio

- [The spanning tree and its repair](spanning-tree.md)
- [One shared tree or a tree per cluster](shared-tree.md)
- [Trees and aggregators per cluster](cluster-trees.md)
- [A tree for costly links and silent failures](sparse-tree.md)
- [A dead root's tree wins elections](rootless-tree.md)
- [Why an election converges](election.md)
- [The link layer and an honest radio](link-layer.md)
- [Fewer rules in the mesh layer](mesh-rules.md)
- [The tree on imperfect radio](imperfect-radio.md)
- [Planning on surveyed links](surveyed-links.md)
- [Measuring links without a survey](measured-links.md)
- [The test of the radio budget](radio-budget-test.md)
- [Radio targets: further designs for bytes, cold starts and slow disks](radio-targets.md)
- [One rule for contact on field links](neighbor-contact.md)
- [Imperfect links in the simulator, and the bytes that they revealed](radio-bytes.md)
- [Rounds on radio: the busiest device and the critical path](radio-rounds.md)
- [Large fleets on radio: a regression, and what remains](large-radio-fleets.md)
- [The busiest device](busiest-device.md)
- [Bytes in a cut: stale lists and repeated rounds](cut-bytes.md)
- [Slow starts and failovers on poor links](poor-link-tails.md)
- [Where the time goes on the simulated radio](radio-time-breakdown.md)
- [One radio log of 400,000 devices, through a root's death and a cut](one-radio-log.md)
- [Bugs on radio that are still open, and two that did not reproduce](radio-open-bugs.md)
- [A transport for one-device nodes on radio](field-transport.md)
- [Stalls that no failure detector saw](silent-stalls.md)
- [Weather travels by zone, on the tree](weather-relay.md)

## Nodes and readings

- [The node runtime](runtime.md)
- [Packages by subject, and a proposer of planners](package-structure.md)
- [A damaged write-ahead log](damaged-log.md)
- [Storing posted readings](posted-readings.md)
- [Reading large, foreign and live histories](reading-history.md)
- [Importing meter exports](importer.md)
- [Import decides only by flags and known headers](import-known-headers.md)
- [Expanding synthetic readings on the node](synthetic-data.md)
- [Memory of a one-device node](node-memory.md)
- [Timers and device errors on an overloaded host](host-overload.md)
- [Sharing a node's time between training and requests](request-gate.md)
- [The latency of a forecast during training](forecast-latency.md)
- [Shedding load, and storing the fits](load-shedding.md)
- [Separate API tokens](api-tokens.md)

## Operations

- [Changing and starting a fleet from one gateway](fleet-control.md)
- [Fleet health from one node](fleet-health.md)
- [Reaching any device through one gateway](gateway-queries.md)
- [The operator's requests across borders](requests-across-borders.md)
- [The operator's commands at 400,000 nodes](operator-commands.md)
- [Signed changes from several copies of the state directory](signed-change-chain.md)
- [Enrollments outside the chain, and revocations as sets](enrollment-bodies.md)
- [Delivering renewed certificates](certificate-delivery.md)
- [What a command may report, and when it has happened](command-evidence.md)
- [Polls of other regions](polls-of-other-regions.md)
- [Rotating the certificate authority](authority-rotation.md)
- [Trying a change of settings before it applies](settings-trial.md)
- [Recovery after a lost quorum](recovery.md)
- [Resuming after a storm through one gateway](destroyed-devices.md)
- [The policy records which versions a rollback withdrew](recorded-withdrawals.md)

## Speed

- [Where the time goes](time-breakdown.md)
- [Time to model at 400,000 devices](time-to-model.md)
- [The cost of the survey outside the protocol](survey-cost.md)
- [The cold start](cold-start.md)
- [Winning back the choice wave](cold-start-cpu.md)
- [What `meshfl up` adds to the time to model](launcher-overhead.md)
- [The time of a steady round](round-time.md)
- [Serving a version before the next round starts](commit-before-collect.md)
- [The cost of an epoch in Python calls](protocol-calls.md)
- [The CPU time and memory of a device](device-cpu.md)
- [The order in which a large host delivers messages](transit-priority.md)
- [The cost of the live cycle](live-cycle.md)
- [The time of every command and route](command-times.md)
- [Runs on many machines](many-machines.md)
- [Overlapping faults on 1,152 nodes and at 400,000 devices](overlapping-faults.md)
- [A blackout with 100,000 devices per node](large-node-restarts.md)

## Verification

- [A deterministic simulator on many cores](simulator.md)
- [The simulator's speed on radio, and its error against real nodes](simulator-speed.md)
- [An optional build with mypyc](compiled-build.md)
- [Checking histories and auditing traffic](checker.md)
- [Which lines of a damaged history file count](damaged-history-lines.md)
- [Finding stalls in histories](finding-stalls.md)
- [Testing the consensus core](consensus-tests.md)
- [The fault campaign](fault-campaign.md)
- [The independent promise check](promise-check.md)
- [The promise check of release 0.5.0](promise-check-0.5.0.md)
- [The release check of 0.5.0](release-check-0.5.0.md)
- [The outcome of each known bug of 0.5.0](known-bugs-of-0.5.0.md)
- [Observing a run](run-observation.md)
- [Result archives](result-archives.md)

## Documentation

- [A short manual, and a generated wire table](short-manual.md)
