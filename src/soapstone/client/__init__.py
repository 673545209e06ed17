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
from soapstone.client.http import find_channel_address
from soapstone.protocol.updates import UpdateConflictError
from soapstone.spec.errors import InputError, SoapstoneError

__all__ = [
    "Client",
    "ClusterUnavailableError",
    "InputError",
    "InvalidTokenError",
    "SoapstoneError",
    "UntrustedClusterError",
    "UpdateConflictError",
    "find_channel_address",
]
