"""Signatures, forecast models and local training. With data, the only package that sees readings."""
