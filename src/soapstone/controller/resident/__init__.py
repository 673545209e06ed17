"""The jobs that have a state machine: their table, their quotas and their link to the queue."""
