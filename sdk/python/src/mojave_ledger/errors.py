"""Errors. Only `RejectedError` proves anything about a request."""

from typing import Any

from .signing import SignedRequest
from .views import Outcome, Scan


class LedgerError(Exception):
    """`code` is stable. docs/gateway.md lists the gateway's codes, and docs/sdks.md those of the SDK."""

    def __init__(self, code: str, message: str, retry_after_ms: int = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_ms = retry_after_ms

    def __reduce__(self) -> tuple[Any, ...]:
        # The default calls the constructor with `args`, which holds only the formatted text.
        return Exception.__new__, (type(self), *self.args), self.__dict__


class RejectedError(LedgerError):
    """The request had no effect and never will.

    `outcome` is the certificate. It is None only for the code `malformed`, which the SDK verifies itself.
    """

    def __init__(self, code: str, message: str, request: SignedRequest, outcome: Outcome | None) -> None:
        super().__init__(code, message)
        self.request = request
        self.outcome = outcome


class TicketRedeemedError(RejectedError):
    """A scan of a used ticket. `first_scan` is None if no scanner redeemed it, or if it cannot be read."""

    def __init__(self, cause: RejectedError, first_scan: Scan | None) -> None:
        detail = f", at gate {first_scan.gate} at {first_scan.time_ms} ms" if first_scan else ""
        super().__init__(cause.code, cause.message + detail, cause.request, cause.outcome)
        self.first_scan = first_scan


class UnresolvedError(LedgerError):
    """The request may have been executed, or may be later. Never sign a replacement under a new id.

    Submit `request` again unless `is_final`, which means that no resend can resolve it. `saved` is the certificate of
    its first hop, if one arrived.
    """

    def __init__(
        self, cause: LedgerError, request: SignedRequest, saved: Outcome | None = None, *, is_final: bool = False
    ) -> None:
        super().__init__(cause.code, cause.message, cause.retry_after_ms)
        self.request = request
        self.saved = saved
        self.is_final = is_final
