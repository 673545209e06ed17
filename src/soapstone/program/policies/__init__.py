"""Task policies: state machines without I/O that decide what each node does next."""
