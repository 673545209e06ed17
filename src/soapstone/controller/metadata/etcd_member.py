"""One member of etcd, through its JSON gateway."""

import math
import re
import time
from base64 import b64decode, b64encode
from collections.abc import Sequence
from typing import Any, NamedTuple
from urllib.parse import urljoin, urlsplit

import requests
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from soapstone.controller.metadata.checksummed_store import Entry, KeyRange
from soapstone.controller.metadata.store import Transaction, get_prefix_end
from soapstone.controller.options import EtcdOptions
from soapstone.spec.errors import InputError

SLOW_REQUEST_SECONDS = 0.2
_ABSENT_KEY = "absent"
_PERMANENT_REFUSALS = ("too large", "larger than max", "too many operations", "duplicate key")


class MemberError(Exception):
    """The member did not answer, or refused the request."""


class TransactionRefusedError(MemberError):
    """The member refuses the transaction itself, whenever it is sent."""


class MissingRevisionError(MemberError):
    """The member has not reached the requested revision, or has compacted it."""

    @property
    def is_compacted(self) -> bool:
        """Whether the revision is too old, not too new."""
        return "compacted" in str(self)


class ResponseTooLargeError(Exception):
    """The JSON gateway of some etcd 3.4 releases limits a response to 4 MiB."""


class RangeResult(NamedTuple):
    """The `entries` at the member's `revision`, and the revision that wrote each of them."""

    entries: list[Entry]
    modification_revisions: list[int]
    revision: int


class EtcdMember:
    """A client of the member at `endpoint`. Any request may raise `MemberError`.

    `slow_at` is the monotonic time at which it last took over `SLOW_REQUEST_SECONDS` to answer.
    `cluster_id` is that of its last response.
    """

    def __init__(self, endpoint: str, options: EtcdOptions) -> None:
        self.endpoint = endpoint
        self.slow_at = -math.inf
        self.cluster_id = ""
        self._options = options
        self._client = _build_client(endpoint, options)

    def read_ranges(
        self, ranges: Sequence[KeyRange], revision: int | None = None, uses_log: bool = False
    ) -> RangeResult:
        """Read `ranges` at `revision`, or at the newest one.

        A plain read can be stale after an etcd process has paused (etcd issue 20418). One that
        `uses_log` cannot: it deletes an absent key, so Raft orders it like a write.
        """
        operations = [
            {"request_range": self._encode_range(r) | {"limit": r.limit, "revision": revision}}
            for r in ranges
        ]
        if uses_log:
            operations.append({"request_delete_range": {"key": self._encode_key(_ABSENT_KEY)}})
        response = self.post_request("/kv/txn", {"success": operations})
        results = response["responses"][: len(ranges)]
        items = [item for result in results for item in result["response_range"].get("kvs", ())]
        return RangeResult(
            [
                (self._decode_key(item.get("key", "")), b64decode(item.get("value", "")))
                for item in items
            ],
            [int(item.get("mod_revision", 0)) for item in items],
            int(response["header"]["revision"]),
        )

    def apply_transaction(self, transaction: Transaction) -> tuple[bool, int]:
        """Return whether the conditions held on this member, and its revision."""
        deleted = [
            self._encode_range(KeyRange(prefix, get_prefix_end(prefix)))
            for prefix in transaction.deleted_prefixes
        ]
        deleted += [{"key": self._encode_key(key)} for key in transaction.deleted_keys]
        puts = [
            {"request_put": {"key": self._encode_key(key), "value": b64encode(value).decode()}}
            for key, value in transaction.puts.items()
        ]
        request = {
            "compare": [self._build_comparison(*item) for item in transaction.conditions.items()],
            "success": [{"request_delete_range": keys} for keys in deleted] + puts,
        }
        response = self.post_request("/kv/txn", request)
        return bool(response.get("succeeded")), int(response["header"]["revision"])

    def read_name(self) -> str:
        """Return the name under which the member was started."""
        response = self.post_request("/cluster/member/list", {})
        member_id = response["header"]["member_id"]
        names = {member["ID"]: member.get("name") for member in response["members"]}
        return names.get(member_id) or f"{int(member_id):x}"

    def read_used_fraction(self) -> float:
        """Return the fraction of the member's quota that is in use."""
        try:
            used_bytes, quota_bytes = read_space_bytes(
                self._client.session, self.endpoint, self._options.timeout_seconds
            )
        except requests.RequestException as error:
            raise MemberError(f"no quota was reported ({error})") from error
        return used_bytes / quota_bytes

    def read_metrics(self) -> dict[str, float]:
        """Return the member's metrics that have no labels, by name without the prefix `etcd_`."""
        try:
            return _fetch_metrics(
                self._client.session, self.endpoint, self._options.timeout_seconds
            )
        except requests.RequestException as error:
            raise MemberError(f"no metrics were reported ({error})") from error

    def extend_timeout(self, seconds: float) -> None:
        """Let each request take `seconds` longer than the options say."""
        self._client.timeout = self._options.timeout_seconds + seconds

    def post_request(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        """Send `request` to `path` of the API, and return the response."""
        started_at = time.monotonic()
        try:
            response = self._post_with_token(path, request)
            self.cluster_id = response.get("header", {}).get("cluster_id", self.cluster_id)
            return response
        except (Etcd3Exception, requests.RequestException) as error:
            message = _describe_error(error)
            if "larger than max" in message and "compare" not in request:
                raise ResponseTooLargeError(message) from error
            if "compare" in request and any(text in message for text in _PERMANENT_REFUSALS):
                raise TransactionRefusedError(message) from error
            is_missing = "required revision" in message
            raise (MissingRevisionError if is_missing else MemberError)(message) from error
        finally:
            if (now := time.monotonic()) - started_at > SLOW_REQUEST_SECONDS:
                self.slow_at = now

    def close(self) -> None:
        """Close the connections."""
        self._client.session.close()

    def _encode_key(self, key: str) -> str:
        return b64encode((self._options.prefix + key).encode()).decode()

    def _decode_key(self, text: str) -> str:
        return b64decode(text).decode(errors="replace").removeprefix(self._options.prefix)

    def _encode_range(self, key_range: KeyRange) -> dict[str, Any]:
        return {
            "key": self._encode_key(key_range.start),
            "range_end": self._encode_key(key_range.end),
        }

    def _build_comparison(self, key: str, value: bytes | None) -> dict[str, Any]:
        comparison = {"key": self._encode_key(key), "result": "EQUAL"}
        if value is None:
            return comparison | {"target": "CREATE", "create_revision": 0}
        return comparison | {"target": "VALUE", "value": b64encode(value).decode()}

    def _post_with_token(self, path: str, request: dict[str, Any]) -> Any:
        """Send `request`, logging in first if there is no token, or again if it has expired."""
        client = self._client
        if self._options.user is not None and "Authorization" not in client.session.headers:
            self._log_in()
        try:
            return client.post(client.get_url(path), json=request)
        except Etcd3Exception as error:
            if self._options.user is None or "auth" not in _describe_error(error):
                raise
        self._log_in()
        return client.post(client.get_url(path), json=request)

    def _log_in(self) -> None:
        client = self._client
        credentials = {"name": self._options.user, "password": self._options.password}
        response = client.post(
            client.get_url("/auth/authenticate"), json=credentials, headers={"Authorization": None}
        )
        client.session.headers["Authorization"] = response["token"]


def read_space_bytes(
    session: requests.Session, endpoint: str, timeout_seconds: float
) -> tuple[float, float]:
    """Return the bytes in use and the quota, from the metrics of the member at `endpoint`.

    Its status lacks the quota, and some versions give it only to root (etcd issue 21663).
    """
    values = _fetch_metrics(session, endpoint, timeout_seconds)
    used_bytes = values.get("mvcc_db_total_size_in_use_in_bytes", 0)
    return used_bytes, max(0, values.get("server_quota_backend_bytes", 0)) or math.inf


def _fetch_metrics(
    session: requests.Session, endpoint: str, timeout_seconds: float
) -> dict[str, float]:
    response = session.get(urljoin(endpoint, "/metrics"), timeout=timeout_seconds)
    response.raise_for_status()
    lines = re.findall(r"^etcd_(\w+) (\S+)", response.text, re.MULTILINE)
    return {name: float(value) for name, value in lines}


def _build_client(endpoint: str, options: EtcdOptions) -> Etcd3Client:
    url = urlsplit(endpoint)
    try:
        is_valid = url.scheme in ("http", "https") and url.hostname and url.port
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InputError(f"etcd endpoint {endpoint!r} is not of the form http[s]://host:port")
    client = Etcd3Client(
        host=url.hostname,
        port=url.port,
        protocol=url.scheme,
        ca_cert=options.ca_file and str(options.ca_file),
        cert_cert=options.certificate_file and str(options.certificate_file),
        cert_key=options.key_file and str(options.key_file),
        timeout=options.timeout_seconds,
        api_path="/v3/",
    )
    client.session.trust_env = False
    # With this header and a client certificate, etcd logs a warning for each request.
    del client.session.headers["Accept"]
    return client


def _describe_error(error: Exception) -> str:
    return str(getattr(error, "detail_text", None) or error)
