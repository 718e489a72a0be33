"""Unique references, written from docs/references.md."""

import mojave_ledger as mojave

from sale_model import reject_if

UNSUPPORTED_OPERATIONS = (
    mojave.OpenAccount,
    mojave.OpenControlledAccount,
    mojave.ControlAccount,
    mojave.HoldSeats,
    mojave.ReleaseSeats,
    mojave.ScanTicket,
)


def find_claim_key(body: mojave.Request) -> tuple[str, str, int] | None:
    reference = body.reference
    return (body.sender, reference.id, reference.code) if reference and reference.is_unique else None


class ReferenceClaims:
    def __init__(self) -> None:
        self.requests: dict[tuple[str, str, int], mojave.Request] = {}

    def check_request(self, body: mojave.Request) -> None:
        if key := find_claim_key(body):
            reject_if(isinstance(body.operation, UNSUPPORTED_OPERATIONS), "invalid_argument")
            if first := self.requests.get(key):
                reject_if(first.operation == body.operation, "duplicate_reference")
                reject_if(True, "reference_conflict")

    def add_claim(self, body: mojave.Request) -> None:
        if key := find_claim_key(body):
            self.requests[key] = body

    def remove_claim(self, body: mojave.Request) -> None:
        if key := find_claim_key(body):
            del self.requests[key]
