"""Measured speeds of nodes and links, and the reactions to them, without I/O."""
