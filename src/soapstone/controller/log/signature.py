"""Signs the registry with the operator's token, which nodes lack, so that none can add a user."""

import hmac
import logging

from msgspec.structs import replace

from soapstone.controller.metadata.store import MetadataStore
from soapstone.controller.metadata.values import decode_stored, encode_stored
from soapstone.protocol.registry import Registry

logger = logging.getLogger(__name__)

_SIGNATURE_KEY = "registry-signature"


def sign_registry(puts: dict[str, bytes], token: str) -> dict[str, bytes]:
    """Return `puts` with the signature of the registry, if they replace it."""
    if "registry" not in puts:
        return puts
    return puts | {_SIGNATURE_KEY: hmac.digest(token.encode(), puts["registry"], "sha256")}


def renew_signature(store: MetadataStore, token: str, is_restored: bool) -> dict[str, bytes]:
    """Return the puts that give the registry a valid signature, or none if it has one.

    A registry that `is_restored` from a node loses its tokens and limits unless it has one.
    """
    values = dict(store.read_prefixes(["registry"]))
    if "registry" not in values or sign_registry(values, token) == values:
        return {}
    if not is_restored:
        return {"registry": values["registry"]}
    logger.error("the restored registry was not signed with this token; add its users again")
    registry = decode_stored(values["registry"], Registry)
    revoked_users = tuple(sorted({*registry.revoked_users, *registry.accounts}))
    return {"registry": encode_stored(replace(registry, accounts={}, revoked_users=revoked_users))}
