"""The real driver: node process, transport, storage and HTTP API."""
