"""The metadata store of a real cluster: etcd, through its JSON gateway."""

import math
import re
from base64 import b64decode, b64encode
from collections import deque
from typing import Any
from urllib.parse import urljoin, urlsplit

import requests
from etcd3gw.client import Etcd3Client
from etcd3gw.exceptions import Etcd3Exception

from soapstone.controller.metadata.store import (
    MetadataUnavailableError,
    Outcome,
    Transaction,
    get_prefix_end,
)
from soapstone.controller.options import EtcdOptions
from soapstone.spec.errors import InputError

_ABSENT_KEY = "absent"


class EtcdStore:
    """A `MetadataStore` that uses one endpoint until it fails, and then the next.

    A call tries each endpoint once. A transaction that times out on one endpoint may thus be
    applied by it while the next reports that the conditions fail, with the values it wrote.
    """

    def __init__(self, options: EtcdOptions) -> None:
        if not options.endpoints:
            raise InputError("the list of etcd endpoints is empty")
        self._options = options
        self._clients = [_build_client(endpoint, options) for endpoint in options.endpoints]
        self._active_index = 0
        self._revisions: deque[int] = deque(maxlen=2)

    def read_value(self, key: str) -> bytes | None:
        return _decode_value(self._read_through_log({"key": self._encode_key(key)}))

    def read_range(self, prefix: str, after: str, limit: int) -> list[tuple[str, bytes]]:
        request = self._build_range(max(prefix, after + "\x01"), prefix) | {"limit": limit}
        return [
            (
                b64decode(entry["key"]).decode().removeprefix(self._options.prefix),
                b64decode(entry.get("value", "")),
            )
            for entry in self._read_through_log(request).get("kvs", ())
        ]

    def apply(self, transaction: Transaction) -> Outcome:
        conditions = transaction.conditions
        deletions = [
            {"request_delete_range": self._build_range(prefix, prefix)}
            for prefix in transaction.deleted_prefixes
        ]
        puts = [
            {"request_put": {"key": self._encode_key(key), "value": b64encode(value).decode()}}
            for key, value in transaction.puts.items()
        ]
        request = {
            "compare": [self._build_comparison(key, value) for key, value in conditions.items()],
            "success": deletions + puts,
            "failure": [{"request_range": {"key": self._encode_key(key)}} for key in conditions],
        }
        response = self._post("/kv/txn", request)
        if response.get("succeeded"):
            return Outcome(True)
        values = [_decode_value(item["response_range"]) for item in response["responses"]]
        return Outcome(False, dict(zip(conditions, values, strict=True)))

    def compact(self) -> None:
        """Discard the revisions before the previous call, in the whole etcd cluster."""
        header = self._post("/kv/range", {"key": self._encode_key("version")})["header"]
        self._revisions.append(int(header["revision"]))
        try:
            self._post("/kv/compaction", {"revision": self._revisions[0]})
        except MetadataUnavailableError as error:
            if "has been compacted" not in str(error):
                raise

    def read_used_fraction(self) -> float:
        self.read_value(_ABSENT_KEY)  # Selects a member that answers.
        index, options = self._active_index, self._options
        try:
            used_bytes, quota_bytes = read_space_bytes(
                self._clients[index].session, options.endpoints[index], options.timeout_seconds
            )
        except requests.RequestException as error:
            raise MetadataUnavailableError(f"etcd did not report its quota ({error})") from error
        return used_bytes / quota_bytes

    def replace_member(self, peer_url: str) -> None:
        """Give the stopped member at `peer_url` a new identity, which has no votes or log yet."""
        for member in self._post("/cluster/member/list", {})["members"]:
            if peer_url in member["peerURLs"]:
                self._post("/cluster/member/remove", {"ID": member["ID"]})
        self._post("/cluster/member/add", {"peerURLs": [peer_url]})

    def close(self) -> None:
        for client in self._clients:
            client.session.close()

    def _read_through_log(self, request: dict[str, Any]) -> dict[str, Any]:
        """Read in a transaction that Raft orders like a write, because it deletes an absent key.

        A plain range request can be stale after an etcd process has paused (etcd issue 20418).
        """
        deletion = {"request_delete_range": {"key": self._encode_key(_ABSENT_KEY)}}
        response = self._post("/kv/txn", {"success": [deletion, {"request_range": request}]})
        return response["responses"][1]["response_range"]

    def _encode_key(self, key: str) -> str:
        return b64encode((self._options.prefix + key).encode()).decode()

    def _build_range(self, start: str, prefix: str) -> dict[str, Any]:
        return {
            "key": self._encode_key(start),
            "range_end": self._encode_key(get_prefix_end(prefix)),
        }

    def _build_comparison(self, key: str, value: bytes | None) -> dict[str, Any]:
        comparison = {"key": self._encode_key(key), "result": "EQUAL"}
        if value is None:
            return comparison | {"target": "CREATE", "create_revision": 0}
        return comparison | {"target": "VALUE", "value": b64encode(value).decode()}

    def _post(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        failures = []
        first_index = self._active_index
        for offset in range(len(self._clients)):
            index = (first_index + offset) % len(self._clients)
            try:
                response = self._post_with_token(self._clients[index], path, request)
            except (Etcd3Exception, requests.RequestException) as error:
                failures.append(f"{self._options.endpoints[index]}: {_describe_error(error)}")
                self._active_index = (index + 1) % len(self._clients)
            else:
                self._active_index = index
                return response
        raise MetadataUnavailableError(f"etcd is unavailable ({'; '.join(failures)})")

    def _post_with_token(self, client: Etcd3Client, path: str, request: dict[str, Any]) -> Any:
        """Send `request`, logging in first if there is no token, or again if it has expired."""
        if self._options.user is not None and "Authorization" not in client.session.headers:
            self._log_in(client)
        try:
            return client.post(client.get_url(path), json=request)
        except Etcd3Exception as error:
            if self._options.user is None or "auth" not in _describe_error(error):
                raise
        self._log_in(client)
        return client.post(client.get_url(path), json=request)

    def _log_in(self, client: Etcd3Client) -> None:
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
    response = session.get(urljoin(endpoint, "/metrics"), timeout=timeout_seconds)
    response.raise_for_status()
    values = dict(re.findall(r"^etcd_(\w+) (\S+)", response.text, re.MULTILINE))
    used_bytes = float(values.get("mvcc_db_total_size_in_use_in_bytes", 0))
    return used_bytes, max(0, float(values.get("server_quota_backend_bytes", 0))) or math.inf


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
    return client


def _decode_value(response: dict[str, Any]) -> bytes | None:
    entries = response.get("kvs")
    return b64decode(entries[0].get("value", "")) if entries else None


def _describe_error(error: Exception) -> str:
    return str(getattr(error, "detail_text", None) or error)
