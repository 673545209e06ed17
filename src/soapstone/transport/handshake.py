"""Mutual challenge-response authentication with the cluster secret, without I/O.

The client sends a hello, the server a challenge that includes its proof, and the client its proof.
Proofs are HMACs over both nonces, the client's identity and a session label that is never sent, so
peers with different labels reject each other. The same inputs give the keys of `encryption`
for all later traffic. Both nonces are random, so no two connections share a key.
"""

import hmac
import os
import struct

from soapstone.transport.encryption import Ciphers, Decryptor, Encryptor

TRANSPORT_VERSION = 4
HANDSHAKE_TIMEOUT_SECONDS = 30.0

_MAGIC = b"SOAP"
_NONCE_BYTES = 16
_HELLO = struct.Struct("<4sH16sI")
_CHALLENGE = struct.Struct("<4sH16s32s")
HELLO_BYTES = _HELLO.size
CHALLENGE_BYTES = _CHALLENGE.size
PROOF_BYTES = 32


class AuthenticationError(ConnectionError):
    """The peer has another secret, session label or transport version."""


class ClientHandshake:
    """The connecting side. `identity` is a number that the server learns, authenticated."""

    ciphers: Ciphers
    """Set by `answer_challenge`."""

    def __init__(self, secret: str, label: str, identity: int = 0) -> None:
        self._secret = secret
        self._label = label
        self.hello = _HELLO.pack(_MAGIC, TRANSPORT_VERSION, os.urandom(_NONCE_BYTES), identity)

    def answer_challenge(self, challenge: bytes) -> bytes:
        """Verify the server's proof in `challenge` and return the client's proof."""
        magic, version, nonce, proof = _CHALLENGE.unpack(challenge)
        _check_magic(magic)
        if version != TRANSPORT_VERSION:
            raise AuthenticationError(
                f"the peer has transport version {version}, expected {TRANSPORT_VERSION}"
            )
        transcript = self.hello + nonce + self._label.encode()
        _check_proof(proof, _compute_proof(self._secret, b"server", transcript))
        self.ciphers = _create_ciphers(self._secret, transcript, b"client", b"server")
        return _compute_proof(self._secret, b"client", transcript)


class ServerHandshake:
    """The accepting side. It answers any version, so that the client can report a mismatch."""

    def __init__(self, secret: str, label: str, hello: bytes) -> None:
        magic, _, _, self._identity = _HELLO.unpack(hello)
        _check_magic(magic)
        nonce = os.urandom(_NONCE_BYTES)
        transcript = hello + nonce + label.encode()
        self._expected_proof = _compute_proof(secret, b"client", transcript)
        proof = _compute_proof(secret, b"server", transcript)
        self.challenge = _CHALLENGE.pack(_MAGIC, TRANSPORT_VERSION, nonce, proof)
        self.ciphers = _create_ciphers(secret, transcript, b"server", b"client")

    def verify_proof(self, proof: bytes) -> int:
        """Verify the client's `proof` and return the client's identity."""
        _check_proof(proof, self._expected_proof)
        return self._identity


def read_identity(hello: bytes) -> int:
    """Return the identity that a client claims, before it is authenticated."""
    return int(_HELLO.unpack(hello)[-1])


def _compute_proof(secret: str, role: bytes, transcript: bytes) -> bytes:
    return hmac.digest(secret.encode(), role + transcript, "sha256")


def _create_ciphers(secret: str, transcript: bytes, role: bytes, peer_role: bytes) -> Ciphers:
    return Ciphers(
        Encryptor(_compute_proof(secret, b"key of " + role, transcript)),
        Decryptor(_compute_proof(secret, b"key of " + peer_role, transcript)),
    )


def _check_magic(magic: bytes) -> None:
    if magic != _MAGIC:
        raise AuthenticationError(f"the peer is not a Soapstone process: it sent {magic!r}")


def _check_proof(proof: bytes, expected_proof: bytes) -> None:
    if not hmac.compare_digest(proof, expected_proof):
        raise AuthenticationError("the peer has a different cluster secret or session label")
