"""The wire schema of meshfl.weather."""
