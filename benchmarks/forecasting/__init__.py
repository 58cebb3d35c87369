"""The accuracy of served forecasts on real meters, with and without injected events."""
