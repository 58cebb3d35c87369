"""The wire schema of meshfl.groups."""
