"""Signatures, forecast models and local training. Besides data, only it sees readings."""
