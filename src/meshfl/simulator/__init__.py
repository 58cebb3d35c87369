"""The simulated driver: virtual clock, link and disk models."""
