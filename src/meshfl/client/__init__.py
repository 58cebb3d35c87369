"""Read-only clients of a running fleet."""
