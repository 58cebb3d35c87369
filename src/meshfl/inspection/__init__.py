"""Queries that an operator sends through one gateway: any device, and the absent voters."""
