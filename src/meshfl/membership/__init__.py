"""Each device's cluster: surveys, choices, joins, the member table and the member counts."""
