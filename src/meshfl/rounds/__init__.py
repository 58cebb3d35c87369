"""Training rounds: gossip, sums, candidates, validation, holders and model cache (sans-IO)."""
