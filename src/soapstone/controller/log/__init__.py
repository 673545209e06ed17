"""The log that replicates all metadata on witnesses (docs/metadata.md).

Only `service` and `sessions` use threads, sockets or clocks.
"""
