"""The meshfl command."""
