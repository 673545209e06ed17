"""Keeps a copy of the accounts on every node, so that no rollback revives a revoked token."""

import hashlib
import hmac

from msgspec.msgpack import decode, encode

from soapstone.controller.coordinator import Coordinator
from soapstone.protocol.messages import Join, StoreAccounts
from soapstone.protocol.registry import Registry

_SIGNATURE_BYTES = hashlib.sha256().digest_size


class AccountMirror:
    """The copy is signed with the `operator_token`, which nodes lack, so no node can add a user.

    For each name, the copy with the highest version applies, also if that is a removal. The copy
    also has the last deletions of jobs, of which the stores keep nothing else.
    """

    def __init__(self, coordinator: Coordinator, operator_token: str) -> None:
        self._coordinator = coordinator
        self._key = operator_token.encode()
        self._signed = self._sign_accounts(coordinator.queue.registry)

    def publish_registry(self, registry: Registry) -> None:
        """Send the accounts of `registry`, which is durable, to all nodes if they have changed."""
        if (signed := self._sign_accounts(registry)) != self._signed:
            self._signed = signed
            names = list(self._coordinator.membership.members)
            self._coordinator.environment.send(names, StoreAccounts(accounts=signed))

    def handle_join(self, join: Join) -> None:
        """Adopt the changes that only the node of `join` knows, or else bring it up to date."""
        if (join.accounts or self._sign_accounts(Registry())) == self._signed:
            return
        content = (join.accounts or b"")[:-_SIGNATURE_BYTES]
        is_authentic = hmac.compare_digest(self._append_signature(content), join.accounts or b"")
        if is_authentic:
            copy = decode(content, type=Registry)
            self._merge_accounts(copy)
            self._coordinator.restoration.add_deletions(copy.deleted_jobs)
        if self._sign_accounts(self._coordinator.queue.registry) == self._signed:
            message = StoreAccounts(accounts=self._signed)
            self._coordinator.environment.send([join.node.name], message)

    def _merge_accounts(self, copy: Registry) -> None:
        queue = self._coordinator.queue
        registry = queue.registry
        known = _get_versions(registry)
        newer = {
            name: version
            for name, version in _get_versions(copy).items()
            if name not in known or version > known[name]
        }
        if not newer:
            return
        accounts = {k: v for k, v in registry.accounts.items() if k not in newer}
        account_ids = {k: v for k, v in registry.account_ids.items() if k not in newer}
        queue.update_registry(
            accounts=accounts | {k: v for k, v in copy.accounts.items() if k in newer},
            account_ids=account_ids | {k: v for k, v in copy.account_ids.items() if k in newer},
            account_versions=registry.account_versions | newer,
        )

    def _sign_accounts(self, registry: Registry) -> bytes:
        copy = Registry(
            accounts=registry.accounts,
            account_ids=registry.account_ids,
            account_versions=registry.account_versions,
            deleted_jobs=registry.deleted_jobs,
        )
        return self._append_signature(encode(copy, order="deterministic"))

    def _append_signature(self, content: bytes) -> bytes:
        return content + hmac.digest(self._key, b"accounts " + content, "sha256")


def _get_versions(registry: Registry) -> dict[str, int]:
    """An account that has not changed since metadata version 1 has version 0."""
    return dict.fromkeys(registry.accounts, 0) | registry.account_versions
