"""History checker and privacy audit. Imports no protocol logic."""
