"""References from the identifiers of other systems (docs/references.md)."""

import hashlib
import re

from .operations import Reference

_HEXADECIMAL_ID = re.compile(r"[0-9a-fA-F]{32}|[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")
_SHORT_TEXT = re.compile(r"[ -~]{1,16}")


def create_reference(text: str, *, code: int = 0, is_unique: bool = False) -> Reference:
    """`text` is any identifier, such as an order number, a UUID or the id of a card charge.

    With `is_unique`, at most one request of the sender ever succeeds with this `text` and `code`.
    """
    if not isinstance(text, str) or not text:
        raise ValueError(f"text must be a string of at least 1 character, got {text!r}")
    if _HEXADECIMAL_ID.fullmatch(text):
        data = bytes.fromhex(text.replace("-", ""))
    elif _SHORT_TEXT.fullmatch(text):
        data = text.encode().ljust(16, b"\0")
    else:
        data = hashlib.sha256(b"mojave/reference:" + text.encode()).digest()[:16]
    return Reference(data.hex(), code, is_unique)
