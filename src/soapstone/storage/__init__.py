"""The durable chunk store of one node."""
