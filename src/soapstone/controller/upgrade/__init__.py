"""The migration of the metadata of earlier releases to the current version."""
