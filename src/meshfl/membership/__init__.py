"""Each device's cluster: surveys, choices, joins, the member table and the member counts.

A device enters a cluster only through a record that counts it there, so no count is too low. For
example, a new sensor whose signature selects c2 says so with its vote in a collect wave. The next
record lists it among the joiners of c2, and the sensor is a member once it has committed that.

Start with `membership` for a device's side, and with `planner` for the proposer's.
"""
