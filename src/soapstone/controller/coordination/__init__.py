"""The active controller's state machine, and the decisions that span jobs and the archive."""
