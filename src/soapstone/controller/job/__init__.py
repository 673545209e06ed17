"""One job's start, commits and recovery, as state machines without I/O."""
