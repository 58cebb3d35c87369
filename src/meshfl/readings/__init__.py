"""Fleet directories, reading files, live readings and importers."""
