"""Tells the stores which tokens are valid, so that a read credential ends with its token."""

from itertools import count

from soapstone.controller.commands import accounts
from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.protocol.credentials import derive_grant_id
from soapstone.protocol.identity import OPERATOR, hash_token
from soapstone.protocol.messages import GrantsSet, SetGrants


class ReadGrants:
    """A store accepts the grants of its last `SetGrants`, and none while it has no controller."""

    def __init__(self, coordinator: Coordinator, secret: str, operator_token: str) -> None:
        self._coordinator = coordinator
        self._secret = secret
        self._operator_hash = hash_token(operator_token)
        self._versions = count(1)
        self._message = SetGrants(version=0, grant_ids=())
        self._inputs: object = None
        self._answered_versions: dict[str, int] = {}

    def get_grant_id(self, user: str) -> str:
        """Return the id of the current token and role of `user`."""
        registry = self._coordinator.queue.registry
        token_hash = self._operator_hash if user == OPERATOR else registry.accounts[user].token_hash
        is_operator = accounts.is_operator(registry, user)
        return derive_grant_id(self._secret, registry.get_owner(user), token_hash, is_operator)

    def publish_grants(self) -> int:
        """Send the grants to all nodes if they have changed, and return their version."""
        coordinator = self._coordinator
        registry = coordinator.queue.registry
        if (inputs := (registry.accounts, registry.account_ids)) != self._inputs:
            self._inputs = inputs
            users = (OPERATOR, *registry.accounts)
            grant_ids = tuple(sorted(map(self.get_grant_id, users)))
            if grant_ids != self._message.grant_ids:
                self._message = SetGrants(version=next(self._versions), grant_ids=grant_ids)
                coordinator.environment.send(list(coordinator.membership.members), self._message)
        return self._message.version

    def handle_join(self, name: str) -> None:
        """Send the grants to node `name`, which has had none since its last session."""
        self._answered_versions.pop(name, None)
        self._coordinator.environment.send([name], self._message)

    def handle_answer(self, name: str, answer: GrantsSet) -> None:
        """Count the `answer` of node `name`."""
        self._answered_versions[name] = answer.version

    def is_applied(self, version: int) -> bool:
        """Return whether no connected node accepts grants from before `version`."""
        members = self._coordinator.membership.members
        return all(self._answered_versions.get(name, -1) >= version for name in members)
