"""Scheduler, routing and group commit for the devices of one node; shared by both drivers."""
