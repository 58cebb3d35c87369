"""A read-only web view of a running fleet. It uses only the HTTP API of the nodes."""
