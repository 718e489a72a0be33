"""What the blocking and the asyncio client have in common: the pinned network, and signing."""

from ._codec import encode_value
from ._id_clock import IdClock
from ._scan_tokens import sign_permit
from ._validity import describe_malformed_operation, describe_unusable_id
from .network import Network
from .operations import AccountId, Operation, Request, RequestId, ScanPermit, TicketId
from .signing import SignedRequest, Signer, create_request_id


class BaseLedger:
    network: Network
    _id_clock: IdClock

    def sign(
        self,
        signer: Signer,
        operation: Operation,
        *,
        expires_at_ms: int | None = None,
        request_id: RequestId | None = None,
    ) -> SignedRequest:
        """Signs under a new id, unless one is given. It makes no network call. Invalid input raises `ValueError`."""
        if request_id is None:
            request_id = create_request_id(self._id_clock.get_time_ms(signer.account))
        request = Request(signer.account, request_id, expires_at_ms, operation)
        # Encoding checks the types that the other checks rely on.
        signed = SignedRequest.sign(self.network.id, signer.key, request)
        reason = describe_malformed_operation(operation, self.network.id)
        reason = reason or describe_unusable_id(request_id, self.network.parameters)
        if reason:
            raise ValueError(reason)
        return signed

    def create_scan_token(
        self, holder: Signer, ticket: TicketId, scanner: AccountId, *, lifetime_ms: int = 60_000
    ) -> str:
        """Returns the text with which the account `scanner` can redeem `ticket`. It makes no network call."""
        permit = ScanPermit(holder.account, ticket, scanner, self._id_clock.get_time_ms(holder.account) + lifetime_ms)
        return encode_value(sign_permit(self.network.id, holder.key, permit)).hex()
