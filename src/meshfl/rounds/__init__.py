"""Training rounds: local updates, their sums, the candidates and their validation (sans-IO).

A version holds each member's update at most once, and needs over half of its cluster to be present.
For example, about 256 of 50,000 members compute an update (`sampling`, `trainer`), and the tree
adds those up (`sums`). The proposer builds candidates from the sum (`candidates`), and members
score and store them (`validation`). The next epoch commits one of them (`selection`).
"""
