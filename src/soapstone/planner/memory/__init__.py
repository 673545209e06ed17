"""Memory and disk limits, and the division of each node's memory."""
