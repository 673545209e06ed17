"""One job's stored record: its writer, its blobs, and what follows from them alone."""
