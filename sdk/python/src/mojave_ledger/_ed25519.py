"""Ed25519 verification with ZIP-215 validity, which is what validators use.

libsodium accepts only a subset of ZIP-215. A Byzantine validator could sign outside that subset and so make valid
certificates look forged. A signature that libsodium refuses is therefore checked again, with the cofactored equation.
"""

import hashlib

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
_BASE_POINT_ENCODING = b"\x58" + b"\x66" * 31

# Projective coordinates (X, Y, Z).
Point = tuple[int, int, int]


def _decode_point(encoding: bytes) -> Point | None:
    """Accepts non-canonical encodings, as ZIP-215 requires."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    x = pow(x_squared, (PRIME + 3) // 8, PRIME)
    if x * x % PRIME != x_squared:
        x = x * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if x * x % PRIME != x_squared:
        return None
    return (x if x % 2 == sign else -x, y, 1)


def add_points(left: Point, right: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = left, right
    z, x_product, y_product = z1 * z2 % PRIME, x1 * x2 % PRIME, y1 * y2 % PRIME
    curve_term = CURVE_D * x_product * y_product
    x_denominator, y_denominator = (z * z + curve_term) % PRIME, (z * z - curve_term) % PRIME
    return (
        z * (x1 * y2 + y1 * x2) * y_denominator % PRIME,
        z * (y_product + x_product) * x_denominator % PRIME,
        x_denominator * y_denominator % PRIME,
    )


def multiply_point(scalar: int, point: Point) -> Point:
    product = (0, 1, 1)
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def _verify_cofactored(public_key: bytes, message: bytes, signature: bytes) -> bool:
    base, key, commitment = map(_decode_point, (_BASE_POINT_ENCODING, public_key, signature[:32]))
    response = int.from_bytes(signature[32:], "little")
    if base is None or key is None or commitment is None or response >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little")
    expected = add_points(commitment, multiply_point(challenge % GROUP_ORDER, key))
    difference = add_points(expected, multiply_point(GROUP_ORDER - response, base))
    x, y, z = multiply_point(8, difference)
    return x == 0 and y == z


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        crypto_sign_open(signature + message, public_key)
    except BadSignatureError:
        return _verify_cofactored(public_key, message, signature)
    return True
