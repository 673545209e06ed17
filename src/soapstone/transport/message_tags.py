"""Authentication tags for the bytes that follow a handshake.

A tag is the AES-GMAC of all bytes since the previous tag, with the tag's sequence number as the
nonce. Each direction of each connection has its own key, so a message that was changed, inserted,
repeated, reordered or reflected does not match its tag, nor does one after a dropped message.
"""

import hmac

from cryptography.hazmat.primitives.ciphers import AEADEncryptionContext, Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from soapstone.transport.frames import Bytes, ChecksumError

TAG_BYTES = 16
_NONCE_BYTES = 12
_MAX_UPDATE_BYTES = 1 << 30  # OpenSSL takes lengths as 32-bit integers.


class TagError(ChecksumError):
    """A message is not the next one that the authenticated peer sent."""


class MessageAuthenticator:
    """Computes or verifies the tags of one direction of a connection. It is not thread-safe."""

    def __init__(self, key: bytes) -> None:
        self._key = key
        self._cipher = AESGCM(key)
        self._tag_count = 0
        self._context: AEADEncryptionContext | None = None

    def add_bytes(self, data: Bytes) -> None:
        """Include `data` in the next tag."""
        if self._context is None:
            mode = modes.GCM(self._get_nonce())
            self._context = Cipher(algorithms.AES(self._key), mode).encryptor()
        view = memoryview(data)
        for start in range(0, len(view), _MAX_UPDATE_BYTES):
            self._context.authenticate_additional_data(view[start : start + _MAX_UPDATE_BYTES])

    def compute_tag(self, data: Bytes, *more_data: Bytes) -> bytes:
        """Return the next tag, which covers the added bytes, `data` and `more_data`."""
        if self._context is None and not more_data and len(data) <= _MAX_UPDATE_BYTES:
            # The same result, without 7 microseconds for a context.
            tag = self._cipher.encrypt(self._get_nonce(), b"", data)
        else:
            for part in (data, *more_data):
                self.add_bytes(part)
            assert self._context is not None
            self._context.finalize()
            tag, self._context = self._context.tag, None
        self._tag_count += 1
        return tag

    def verify_tag(self, tag: Bytes, *parts: Bytes) -> None:
        """Raise TagError unless `tag` equals `compute_tag(*parts)`."""
        if not hmac.compare_digest(tag, self.compute_tag(*parts)):
            raise TagError("a frame does not match its authentication tag (keyed checksum)")

    def _get_nonce(self) -> bytes:
        return self._tag_count.to_bytes(_NONCE_BYTES, "little")
