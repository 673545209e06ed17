"""The event log: a buffer without I/O, and its storage in the metadata."""
