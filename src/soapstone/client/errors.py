"""The errors that only the client raises."""

from soapstone.spec.errors import InputError, SoapstoneError


class ClusterUnavailableError(SoapstoneError):
    """No active controller answered within the timeout. A change may or may not have applied."""


class UntrustedClusterError(InputError, ClusterUnavailableError):
    """No controller's certificate can be verified. Repeating the request would not help."""


class InvalidTokenError(InputError):
    """The controller does not accept the token."""
