"""Messages, and commit, recovery and placement as state machines without I/O."""
