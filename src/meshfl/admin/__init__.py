"""The operator's tools: authority, provisioning, placement, life cycle and recovery."""
