"""Coarsening, spectral cuts and the assignment rule. Sees signatures only."""
