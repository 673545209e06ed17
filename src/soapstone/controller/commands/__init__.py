"""What users and operators can ask of the coordinator. Every command is idempotent."""
