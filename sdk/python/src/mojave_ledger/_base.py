"""What the blocking and the asyncio client have in common: the pinned network, and signing."""

from ._codec import encode_value
from ._id_clock import IdClock
from ._scan_tokens import sign_permit, sign_permit_async
from ._validity import describe_malformed_operation, describe_unusable_id
from .async_keys import AsyncSigner
from .network import Network
from .operations import AccountId, Operation, Reference, Request, RequestId, ScanPermit, TicketId
from .signing import SignedRequest, Signer, create_request_id


class BaseLedger:
    network: Network
    _id_clock: IdClock

    def _create_request(
        self,
        sender: AccountId,
        operation: Operation,
        expires_at_ms: int | None,
        request_id: RequestId | None,
        reference: Reference | None,
    ) -> Request:
        if request_id is None:
            request_id = create_request_id(self._id_clock.get_time_ms(sender))
        return Request(sender, request_id, expires_at_ms, operation, reference=reference)

    def _check_request(self, request: Request) -> None:
        """It relies on the types that encoding has checked."""
        reason = describe_malformed_operation(request.operation, self.network.id)
        reason = reason or describe_unusable_id(request.request_id, self.network.parameters)
        if reason:
            raise ValueError(reason)

    def sign(
        self,
        signer: Signer,
        operation: Operation,
        *,
        expires_at_ms: int | None = None,
        request_id: RequestId | None = None,
        reference: Reference | None = None,
    ) -> SignedRequest:
        """Signs under a new id, unless one is given. It makes no network call. Invalid input raises `ValueError`."""
        request = self._create_request(signer.account, operation, expires_at_ms, request_id, reference)
        signed = SignedRequest.sign(self.network.id, signer.key, request)
        self._check_request(request)
        return signed

    async def sign_async(
        self,
        signer: AsyncSigner,
        operation: Operation,
        *,
        expires_at_ms: int | None = None,
        request_id: RequestId | None = None,
        reference: Reference | None = None,
    ) -> SignedRequest:
        """As `sign`, for a key in a key management service. Invalid input never reaches the key."""
        request = self._create_request(signer.account, operation, expires_at_ms, request_id, reference)
        encode_value(request)
        self._check_request(request)
        return await SignedRequest.sign_async(self.network.id, signer, request)

    def _create_permit(self, holder: AccountId, ticket: TicketId, scanner: AccountId, lifetime_ms: int) -> ScanPermit:
        return ScanPermit(holder, ticket, scanner, self._id_clock.get_token_time_ms(holder) + lifetime_ms)

    def create_scan_token(
        self, holder: Signer, ticket: TicketId, scanner: AccountId, *, lifetime_ms: int = 60_000
    ) -> str:
        """Returns the text with which the account `scanner` can redeem `ticket`. It makes no network call."""
        permit = self._create_permit(holder.account, ticket, scanner, lifetime_ms)
        return encode_value(sign_permit(self.network.id, holder.key, permit)).hex()

    async def create_scan_token_async(
        self, holder: AsyncSigner, ticket: TicketId, scanner: AccountId, *, lifetime_ms: int = 60_000
    ) -> str:
        permit = self._create_permit(holder.account, ticket, scanner, lifetime_ms)
        return encode_value(await sign_permit_async(self.network.id, holder, permit)).hex()
