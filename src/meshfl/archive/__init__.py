"""Keeps saved versions: their holders and replicas, their layout in a store, and their search."""
