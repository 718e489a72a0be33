"""The token that a ticket's holder shows at the gate, as hexadecimal text."""

import hashlib

from ._codec import decode_value, encode_value
from ._ed25519 import verify_signature
from .async_keys import AsyncSigner
from .operations import Digest, EventId, ScanPermit, ScanToken
from .signing import SecretKey, build_signed_message


def _build_message(network_id: Digest, permit: ScanPermit) -> bytes:
    digest = hashlib.sha256(b"mojave/scan-permit:" + encode_value(permit)).digest()
    return build_signed_message(b"mojave/request", network_id, digest)


def sign_permit(network_id: Digest, key: SecretKey, permit: ScanPermit) -> ScanToken:
    return ScanToken(permit, key.public_key, key.sign_message(_build_message(network_id, permit)).hex())


async def sign_permit_async(network_id: Digest, holder: AsyncSigner, permit: ScanPermit) -> ScanToken:
    signature = await holder.request_signature(_build_message(network_id, permit))
    return ScanToken(permit, holder.public_key, signature.hex())


def verify_token(network_id: Digest, token: ScanToken) -> bool:
    message = _build_message(network_id, token.permit)
    return verify_signature(bytes.fromhex(token.public_key), message, bytes.fromhex(token.signature))


def decode_token(text: str, event: EventId) -> ScanToken:
    try:
        token = decode_value(ScanToken, bytes.fromhex(text))
    except ValueError as error:
        raise ValueError(f"token is damaged: {error}") from None
    if encode_value(token.permit.ticket.event) != encode_value(event):
        raise ValueError(f"token is for {token.permit.ticket.event}, expected {event}")
    return token
