"""Corrects any model's forecast with the weather, by a regression that stays on the device."""
