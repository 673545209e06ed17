"""Brings restored or lost metadata up to date from what the nodes store."""
