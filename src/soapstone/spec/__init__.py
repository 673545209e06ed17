"""Job, cluster and plan schemas, with validation."""
