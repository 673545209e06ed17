"""The copies of a job's chunks: placement, repair, retention and backups, without I/O."""
