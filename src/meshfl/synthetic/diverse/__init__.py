"""Loads of many kinds with random parameters, on which the analog network is pretrained.

A scenario tests the clustering with a few known kinds. These series instead cover as much as
possible of what meters record, and have no labels.
"""
