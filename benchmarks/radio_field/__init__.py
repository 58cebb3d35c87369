"""Simulates pole meshes whose links differ from the plan. See __main__.py."""
