import pytest
from vectors import NETWORK, SIGNER

import mojave_ledger as mojave


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("01234567-89AB-cdef-0123-456789abcdef", "0123456789abcdef" * 2),
        ("0123456789ABCDEF" * 2, "0123456789abcdef" * 2),
        ("INV-1042", "494e562d313034320000000000000000"),
        ("ch_3MtwBwLkdIwHu7ix28a3tqPa", "702fcfdf85e015482096650764b67958"),
    ],
)
def test_text_gives_the_documented_id(text, expected):
    assert mojave.create_reference(text) == mojave.Reference(expected, 0, False)


@pytest.mark.parametrize("text", ["", None, 1042])
def test_missing_text_is_an_error(text):
    with pytest.raises(ValueError, match="text must be a string"):
        mojave.create_reference(text)


def test_reference_precedes_the_operation():
    reference = mojave.Reference("c3" * 16, 258, True)
    body = mojave.Request(SIGNER.account, "00" * 16, None, mojave.FreezeAccount(), reference=reference)
    request = mojave.SignedRequest.sign(NETWORK.id, SIGNER.key, body)
    assert request.data[32:-96].hex() == "00fe" + "c3" * 16 + "0201010b"
    assert request.decode_body() == body
