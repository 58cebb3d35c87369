"""Signed weather issues, their store and their relay through the mesh."""
