"""Separates a gateway's URL from its secrets. No error message here contains an argument's value."""

import base64
import os
import re
from collections.abc import Mapping
from urllib.parse import unquote_to_bytes

_URL = re.compile(r"(https?://)(?:([^/?#]*)@)?((?:\[[\w:.%]+\]|[^\s/?#@:\[\]]+)(?::\d{1,5})?(?:/[^\s?#@]*)?)", re.I)
_HEADER_NAME = re.compile(r"[\w!#$%&'*+.^`|~-]+", re.ASCII)
_HEADER_VALUE = re.compile(r"[\t -~]*")


def parse_endpoint(url: str, token: str | None, headers: Mapping[str, str]) -> tuple[str, dict[str, str]]:
    """Returns `url` without its user and password, and the headers of every call."""
    match = _URL.fullmatch(url)
    if not match:
        raise ValueError("url must be http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], with a percent-encoded password")
    scheme, user_info, location = match.groups()
    all_headers = {name.lower(): value.strip() for name, value in headers.items()}
    if user_info:
        if "authorization" in all_headers:
            raise ValueError("url has a user, so headers must not have Authorization")
        credentials = unquote_to_bytes(user_info if ":" in user_info else f"{user_info}:")
        all_headers["authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    token = (os.environ.get("MOJAVE_GATEWAY_TOKEN", "") if token is None else token).strip()
    if token and "authorization" in all_headers:
        all_headers["mojave-token"] = token
    elif token:
        all_headers["authorization"] = f"Bearer {token}"
    for name, value in all_headers.items():
        if not _HEADER_NAME.fullmatch(name):
            raise ValueError("a name in headers is not an HTTP header name")
        if not _HEADER_VALUE.fullmatch(value):
            raise ValueError(f"the value of header {name} must be printable ASCII")
    return scheme + location.rstrip("/"), all_headers
