"""Offline evaluation and run reports."""
