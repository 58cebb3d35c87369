"""Lets each cluster train the analog network from its shipped parameters; refined.py uses it.

A version stores the network as an adapter: 1,024 coordinates of its difference from those
parameters. Equal bytes always mean an equal network, and a round's messages stay small.

    basis.py (offline) -> adapter.py -> objectives.py (on examples.py)
"""
