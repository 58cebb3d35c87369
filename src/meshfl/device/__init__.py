"""The device state machine (sans-IO)."""
