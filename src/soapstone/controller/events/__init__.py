"""The event log: what has happened to jobs and nodes, and when. See journal/event-log.md."""
