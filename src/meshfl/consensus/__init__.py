"""Paxos for the epoch log, as pure state machines: `step(event) -> Ready`.

The roster of epoch n decides epoch n+1. The package has no clock, randomness, network or disk: the
caller supplies nonces, carries requests and votes, and performs the writes. Requests and votes may
be lost, duplicated, delayed and reordered.

events          the inputs of both roles
acceptor        promises, accepts and learns; releases a vote only after its write
proposer        chooses ballots, recovers accepted records and decides
promises        merges votes on their way to the proposer
quorum          vote sets and the quorum rule
confirmation    proves to a restarted device that a record is newer than its boot
seals           let a node keep its votes across a planned restart
roster          who votes in the next epoch
"""
