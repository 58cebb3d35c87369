"""A node's durable key-value store on SQLite, with its data directory, backups and repair."""
