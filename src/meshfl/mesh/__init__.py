"""The spanning tree and its waves (sans-IO)."""
