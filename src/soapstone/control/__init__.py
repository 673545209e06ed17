"""The controller: membership, queue, metadata stores and HTTP API."""
