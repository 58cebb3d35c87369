"""A node's HTTP API and metrics."""
