"""Serverless clustered federated learning on a device-to-device mesh."""
