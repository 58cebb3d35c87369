"""Settings, records, the wire schema and the effects of a device."""
