"""The queue: accounts, quotas, admission, and the division of nodes among jobs."""
