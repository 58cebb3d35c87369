"""Paxos for the epoch log, as pure state machines whose outputs are a `Ready`.

The roster of epoch n decides at most one record as epoch n+1. For example, 3 of 5 voters accept
a record as epoch 41, and its proposer crashes. The next proposer's quorum includes one of the 3, so
it proposes that same record again.

The package has no clock, randomness, network or disk: the caller supplies nonces, carries requests
and votes, and performs the writes. Requests and votes may be lost, duplicated, delayed and
reordered.

events          the inputs and requests of the proposer
acceptor        promises, accepts and learns; releases a vote only after its write
replica         an acceptor with confirmation, vouchers and the floor of served versions
next_record     which records may follow an epoch
majority        how many members a new version needs
proposer        chooses ballots, recovers accepted records and decides
promises        merges votes on their way to the proposer
quorum          vote sets and the quorum rule
freshness       routes the markers that prove a record to be newer than a boot
boots           confirms only one of two running copies of a node
seals           let a node keep its votes across a planned restart
roster          who votes in the next epoch
generations     lets the survivors of a disaster decide without the revoked voters
forks           detects two chains, and decides which one continues
"""
