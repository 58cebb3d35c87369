"""Fleet directories, readings, importers and synthetic fleets."""
