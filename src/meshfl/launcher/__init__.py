"""Starts, observes and injects faults into the nodes of a fleet on one machine."""
