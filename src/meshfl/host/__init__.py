"""Schedules the devices of one node. The runtime and the simulator drive the same code.

A host performs no I/O, and its devices talk only along their mesh links. For example, a driver
passes a frame to `Host.receive_frame` and calls `advance`. It then sends the result of
`take_frames`, writes that of `take_write_batch`, and calls `complete_write` after the fsync. Only
then do the devices send the votes that depend on that write. Start with `host`.
"""
