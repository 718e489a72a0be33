"""Ids, keys and signed requests."""

import functools
import hashlib
import json
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from ._codec import decode_value, encode_value
from ._ed25519 import verify_signature
from ._wire import SignedRequest as Envelope
from .async_keys import AsyncSigner
from .operations import AccountId, Digest, PublicKey, Request, RequestId

_PUBLIC_KEY_AND_SIGNATURE_BYTES = 96
_RANDOM_POOL_SIZE = 64
_RANDOM_POOL_LIFETIME_MS = 10


def create_account_id() -> AccountId:
    return os.urandom(16).hex()


@functools.lru_cache(1)
def _get_random_pool(_process_id: int, _period: int) -> list[bytes]:
    """`os.urandom` releases the GIL, which is slow among many threads. No fork or snapshot reuses a pool."""
    data = os.urandom(10 * _RANDOM_POOL_SIZE)
    return [data[offset : offset + 10] for offset in range(0, len(data), 10)]


def create_request_id(time_ms: int | None = None) -> RequestId:
    """Returns a UUIDv7 of `time_ms`, or of the current time."""
    wall_time_ms = time.time_ns() // 1_000_000
    time_ms = wall_time_ms if time_ms is None else time_ms
    try:
        random_bytes = _get_random_pool(os.getpid(), wall_time_ms // _RANDOM_POOL_LIFETIME_MS).pop()
    except IndexError:
        random_bytes = os.urandom(10)
    uuid = bytearray(time_ms.to_bytes(6, "big") + random_bytes)
    uuid[6] = uuid[6] & 0x0F | 0x70
    uuid[8] = uuid[8] & 0x3F | 0x80
    return uuid.hex()


def build_signed_message(tag: bytes, network_id: Digest, digest: bytes) -> bytes:
    domain = tag + bytes.fromhex(network_id)
    return bytes([len(domain)]) + domain + digest


def _hash_body(body: bytes) -> bytes:
    return hashlib.sha256(b"mojave/request:" + body).digest()


class SecretKey:
    """An Ed25519 key. Without a 32-byte `seed`, it is random."""

    def __init__(self, seed: bytes | None = None) -> None:
        self.seed = os.urandom(32) if seed is None else seed
        if len(self.seed) != 32:
            raise ValueError(f"seed must have 32 bytes, got {len(self.seed)}")
        public_key, self._expanded_key = crypto_sign_seed_keypair(self.seed)
        self.public_key: PublicKey = public_key.hex()

    def sign_message(self, message: bytes) -> bytes:
        return crypto_sign(message, self._expanded_key)[:64]


@dataclass(frozen=True, slots=True)
class Signer:
    """An account and its key or recovery key. The defaults are random, for an account that is not open yet."""

    account: AccountId = field(default_factory=create_account_id)
    key: SecretKey = field(default_factory=SecretKey)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a key file that the `mojave` command wrote."""
        document = json.loads(Path(path).read_bytes())
        if document.get("format_version") != 1 or not document.get("account") or "secret_key" not in document:
            raise ValueError(f"{path} must be a key file of format_version 1 with an account and a secret_key")
        return cls(document["account"], SecretKey(bytes.fromhex(document["secret_key"])))


@dataclass(frozen=True, slots=True)
class SignedRequest:
    """Store `data` before the first submission, and resending is safe even after a crash."""

    data: bytes

    def __post_init__(self) -> None:
        """Copies any other buffer, such as the `memoryview` that a database driver returns for a binary column."""
        if type(self.data) is not bytes:
            try:
                object.__setattr__(self, "data", memoryview(self.data).tobytes())
            except TypeError:
                raise TypeError(f"data must be bytes or another buffer, got {type(self.data).__name__}") from None

    @classmethod
    def sign(cls, network_id: Digest, key: SecretKey, request: Request) -> Self:
        body = encode_value(request)
        signature = key.sign_message(build_signed_message(b"mojave/request", network_id, _hash_body(body)))
        return cls(body + bytes.fromhex(key.public_key) + signature)

    @classmethod
    async def sign_async(cls, network_id: Digest, signer: AsyncSigner, request: Request) -> Self:
        body = encode_value(request)
        message = build_signed_message(b"mojave/request", network_id, _hash_body(body))
        return cls(body + bytes.fromhex(signer.public_key) + await signer.request_signature(message))

    @property
    def sender(self) -> AccountId:
        return self.data[:16].hex()

    @property
    def request_id(self) -> RequestId:
        return self.data[16:32].hex()

    @property
    def digest(self) -> Digest:
        return _hash_body(self.data[:-_PUBLIC_KEY_AND_SIGNATURE_BYTES]).hex()

    def decode_body(self) -> Request:
        return decode_value(Envelope, self.data).request

    def has_valid_signature(self, network_id: Digest) -> bool:
        """Returns whether `data` decodes, and its own public key signed it for `network_id`."""
        try:
            envelope = decode_value(Envelope, self.data)
        except ValueError:
            return False
        message = build_signed_message(b"mojave/request", network_id, bytes.fromhex(self.digest))
        return verify_signature(bytes.fromhex(envelope.public_key), message, bytes.fromhex(envelope.signature))
