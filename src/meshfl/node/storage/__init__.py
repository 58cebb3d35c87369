"""A node's data directory and its stores."""
