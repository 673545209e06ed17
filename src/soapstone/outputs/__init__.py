"""The files that a job leaves in its output directory, and its progress display."""
