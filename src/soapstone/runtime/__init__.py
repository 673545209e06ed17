"""The worker: arena, executor, parameter exchange and optimizer step."""
