"""A job's backups: which steps are due, which nodes write them, and which hosts see them."""
