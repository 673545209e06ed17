"""The nodes: which are connected, how fast they are, and which can be given work."""
