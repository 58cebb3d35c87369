"""The wire schema of meshfl.inspection."""
