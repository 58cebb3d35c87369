"""Real one-device nodes on an emulated radio mesh. See docs/reference/verification.md.

namespaces  gives each node a network namespace, and the operator a wired path to each
medium      carries IP packets between mesh neighbors, with airtime, latency and loss
fleet       writes a fleet, provisions it and runs its nodes
measure     reports time to model, bytes and memory, and compares them with the simulator
faults      checks the promises under kills, a cut, one-way links and a blackout
pilot       runs the commands of docs/getting-started/pilot.md
"""
