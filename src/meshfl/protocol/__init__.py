"""Settings, records, the wire schema and the effects of a device.

A record is immutable, and is identified by its hash. For example, the record of epoch 41 names the
hashes of epoch 40, of the roster and of each cluster's newest model. Two devices with one hash for
epoch 41 therefore agree on all of those. Start with `records`, and then read `messages`.
"""
