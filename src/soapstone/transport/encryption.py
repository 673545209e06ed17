"""AES-256-GCM for the bytes that follow a handshake (journal/encryption.md).

A record is ciphertext and its tag, and its sequence number is the nonce. Each direction of each
connection has its own key, so a record that was changed, inserted, repeated, reordered or reflected
does not match its tag, nor does one after a dropped record. A frame's prefix and body are one
record each. A payload is one too, which is encrypted and decrypted piece by piece.
"""

from collections.abc import Iterator
from itertools import count
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import (
    AEADDecryptionContext,
    AEADEncryptionContext,
    Cipher,
    algorithms,
    modes,
)
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from soapstone.transport.frames import PREFIX_BYTES, Bytes, ChecksumError, advance_buffers

TAG_BYTES = 16
MAX_RECORD_BYTES = 1 << 35  # GCM's counter repeats at twice this length.
PIECE_BYTES = 256 << 10  # The most ciphertext of a payload that is in memory at once.
_NONCE_BYTES = 12


class TagError(ChecksumError):
    """A record is not the next one that the authenticated peer sent."""

    def __init__(self) -> None:
        super().__init__("a frame does not match its authentication tag (keyed checksum)")


class Encryptor:
    """Encrypts the outgoing records of one connection. It is not thread-safe."""

    def __init__(self, key: bytes) -> None:
        self._algorithm = algorithms.AES(key)
        self._cipher = AESGCM(key)
        self._nonces = _iterate_nonces()
        self._context: AEADEncryptionContext | None = None
        self.payload_bytes = 0  # The length of the unfinished payload.

    def encrypt_frame(self, frame: bytes) -> bytes:
        """Return the tag of an unfinished payload, and the records of the prefix and the body."""
        view = memoryview(frame)
        parts = [self.finish_payload()]
        for part in (view[:PREFIX_BYTES], view[PREFIX_BYTES:]):
            parts.append(self._cipher.encrypt(next(self._nonces), part, None))
        return b"".join(parts)

    def encrypt_payload_into(self, buffers: list[memoryview], output: memoryview) -> int:
        """Return how many bytes of `buffers` were encrypted into `output`, and removed from it."""
        if self._context is None:
            self._context = _create_cipher(self._algorithm, next(self._nonces)).encryptor()
        offset = 0
        for view in _take_views(buffers, len(output)):
            offset += self._context.update_into(view, output[offset:])
        self.payload_bytes += offset
        return offset

    def finish_payload(self) -> bytes:
        """Return the tag of the unfinished payload, or no bytes if there is none."""
        context = self._context
        if context is None:
            return b""
        self._context = None
        self.payload_bytes = 0
        context.finalize()
        return context.tag


class Decryptor:
    """Decrypts the incoming records of one connection. It is not thread-safe."""

    def __init__(self, key: bytes) -> None:
        self._algorithm = algorithms.AES(key)
        self._cipher = AESGCM(key)
        self._nonces = _iterate_nonces()
        self._context: AEADDecryptionContext | None = None
        self.payload_bytes = 0  # The length of the unverified payload.

    def decrypt_record(self, record: Bytes) -> bytes:
        """Return the prefix or body in `record`, or raise TagError."""
        try:
            return self._cipher.decrypt(next(self._nonces), record, None)
        except InvalidTag:
            raise TagError from None

    def decrypt_payload(self, data: memoryview, buffers: list[memoryview]) -> int:
        """Return how many bytes of `data` were decrypted into `buffers`, and removed from it."""
        if self._context is None:
            self._context = _create_cipher(self._algorithm, next(self._nonces)).decryptor()
        offset = 0
        for view in _take_views(buffers, len(data)):
            offset += self._context.update_into(data[offset : offset + len(view)], view)
        self.payload_bytes += offset
        return offset

    def verify_payload(self, tag: Bytes) -> None:
        """Raise TagError unless `tag` is that of the payload that has been decrypted."""
        context = self._context
        assert context is not None
        self._context = None
        self.payload_bytes = 0
        try:
            context.finalize_with_tag(bytes(tag))
        except InvalidTag:
            raise TagError from None


class Ciphers(NamedTuple):
    """The state of one end of a connection after its handshake."""

    outgoing: Encryptor
    incoming: Decryptor


def _iterate_nonces() -> Iterator[bytes]:
    return (number.to_bytes(_NONCE_BYTES, "little") for number in count())


def _create_cipher(algorithm: algorithms.AES, nonce: bytes) -> Cipher[modes.GCM]:
    return Cipher(algorithm, modes.GCM(nonce))


def _take_views(buffers: list[memoryview], max_bytes: int) -> list[memoryview]:
    """Return views of the first `max_bytes` of `buffers`, and remove those bytes from it."""
    views = []
    byte_count = 0
    for buffer in buffers:
        if byte_count == max_bytes:
            break
        views.append(buffer[: max_bytes - byte_count])
        byte_count += len(views[-1])
    advance_buffers(buffers, byte_count)
    return views
