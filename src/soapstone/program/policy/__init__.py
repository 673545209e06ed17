"""The task policy: state machines without I/O that route micro-batches and order tasks."""
