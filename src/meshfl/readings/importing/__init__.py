"""Converts meter exports to a fleet directory."""
