"""The state machine of one device, which composes the protocol's packages (sans-IO).

A device changes only on an event, and acts only through its Port. For example, a Collect request
creates a task (`wave_participant`, `tasks`), which asks the port to persist a promise and to
compute an update. The task answers after the host has reported both as complete.

Start with `device`. Only the root of a tree also runs `proposer`.
"""
