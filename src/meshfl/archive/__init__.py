"""Keeps saved versions: their witnesses, their layout in a store, search and restoration."""
