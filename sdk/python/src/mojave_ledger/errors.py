"""Errors. Only `RejectedError` proves anything about a request."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .network import Outcome
    from .signing import SignedRequest


class LedgerError(Exception):
    """`code` is stable. docs/gateway.md lists the gateway's codes, and docs/guide.md those of the SDK."""

    def __init__(self, code: str, message: str, retry_after_ms: int = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_ms = retry_after_ms


class RejectedError(LedgerError):
    """A certificate shows that the request had no effect and never will."""

    def __init__(self, code: str, message: str, request: "SignedRequest", outcome: "Outcome") -> None:
        super().__init__(code, message)
        self.request = request
        self.outcome = outcome


class UnresolvedError(LedgerError):
    """The request may have been executed, or may be later. Submit `request` again; never sign a replacement.

    `saved` is the certificate of its first hop, if one arrived.
    """

    def __init__(self, cause: LedgerError, request: "SignedRequest", saved: "Outcome | None" = None) -> None:
        super().__init__(cause.code, cause.message, cause.retry_after_ms)
        self.request = request
        self.saved = saved
