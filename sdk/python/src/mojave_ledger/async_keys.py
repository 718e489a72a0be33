"""Keys whose secret is outside the process, such as in a key management service."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ._ed25519 import verify_signature
from .operations import AccountId, PublicKey


@dataclass(frozen=True, slots=True)
class AsyncSigner:
    """An account, and an Ed25519 key of which `sign_message` returns the 64-byte signature of its argument itself."""

    account: AccountId
    public_key: PublicKey
    sign_message: Callable[[bytes], Awaitable[bytes]]

    def __post_init__(self) -> None:
        if len(bytes.fromhex(self.public_key)) != 32:
            raise ValueError(f"public_key must be 64 hexadecimal digits, got {self.public_key}")

    async def request_signature(self, message: bytes) -> bytes:
        """Raises `ValueError` for an invalid signature, which a gateway would report only after it was stored."""
        signature = await self.sign_message(message)
        if not (isinstance(signature, bytes) and len(signature) == 64):
            raise ValueError("sign_message must return 64 bytes")
        if not verify_signature(bytes.fromhex(self.public_key), message, signature):
            raise ValueError(f"sign_message returned no Ed25519 signature of the message by key {self.public_key}")
        return signature
