"""The copies of a job's chunks: placement, repair and retention, without I/O."""
