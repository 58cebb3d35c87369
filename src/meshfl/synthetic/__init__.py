"""Seeded synthetic fleets: load kinds, weather, scenarios and geometry."""
