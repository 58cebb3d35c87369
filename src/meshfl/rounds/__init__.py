"""Training rounds: gossip, sums, candidates, validation, witnesses and model cache (sans-IO)."""
