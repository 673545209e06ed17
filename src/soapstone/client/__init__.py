"""A typed, blocking client of the controllers' HTTP API.

`api_client` has one method for each route. It sends requests through `failover`, which retries
them on all controllers, and that sends each attempt through `http`.
"""

from soapstone.client.api_client import Client
from soapstone.client.errors import (
    ClusterUnavailableError,
    InvalidTokenError,
    UntrustedClusterError,
)
from soapstone.protocol.updates import UpdateConflictError

__all__ = [
    "Client",
    "ClusterUnavailableError",
    "InvalidTokenError",
    "UntrustedClusterError",
    "UpdateConflictError",
]
