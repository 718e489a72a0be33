"""Verifies a threshold coin. The group is ristretto255 (RFC 9496), which PyNaCl does not expose."""

import functools
import hashlib
import math
from collections.abc import Mapping, Sequence

from ._ed25519 import CURVE_D, GROUP_ORDER, PRIME, Point, add_points, multiply_point

_SQRT_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)
_GENERATOR_ENCODING = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")


def _is_negative(value: int) -> bool:
    return value % PRIME % 2 == 1


def _make_nonnegative(value: int) -> int:
    return (-value if _is_negative(value) else value) % PRIME


def _compute_root(numerator: int, denominator: int) -> tuple[bool, int]:
    """Returns whether the ratio is a square, and the root of it, or else of it times the root of -1."""
    root = numerator * denominator**3 * pow(numerator * denominator**7, (PRIME - 5) // 8, PRIME)
    product = denominator * root * root % PRIME
    if product in (-numerator % PRIME, -numerator * _SQRT_MINUS_ONE % PRIME):
        root *= _SQRT_MINUS_ONE
    return product in (numerator % PRIME, -numerator % PRIME), _make_nonnegative(root)


# With a = -1: the negative root of a * d - 1, and the nonnegative root of 1 / (a - d).
_SQRT_AD_MINUS_ONE = -_compute_root(-CURVE_D - 1, 1)[1]
_INVERSE_SQRT_A_MINUS_D = _compute_root(1, -1 - CURVE_D)[1]


def _decode_element(encoding: bytes) -> Point:
    s = int.from_bytes(encoding, "little")
    u1, u2 = 1 - s * s, 1 + s * s
    v = -CURVE_D * u1 * u1 - u2 * u2
    is_square, inverse_root = _compute_root(1, v * u2 * u2 % PRIME)
    x = _make_nonnegative(2 * s * inverse_root * u2)
    y = u1 * inverse_root * inverse_root * u2 * v % PRIME
    if s >= PRIME or _is_negative(s) or not is_square or _is_negative(x * y) or y == 0:
        raise ValueError(f"{encoding.hex()} is not a group element")
    return x, y, 1


def _encode_element(point: Point) -> bytes:
    x, y = (coordinate * pow(point[2], -1, PRIME) % PRIME for coordinate in point[:2])
    u1, u2 = (1 + y) * (1 - y), x * y
    inverse_root = _compute_root(1, u1 * u2 * u2 % PRIME)[1]
    denominator, z_inverse = inverse_root * u2, inverse_root * inverse_root * u1 * u2 * u2
    if _is_negative(u2 * z_inverse):
        x, y, denominator = y * _SQRT_MINUS_ONE, x * _SQRT_MINUS_ONE, inverse_root * u1 * _INVERSE_SQRT_A_MINUS_D
    if _is_negative(x * z_inverse):
        y = -y
    return _make_nonnegative(denominator * (1 - y)).to_bytes(32, "little")


def _map_to_element(data: bytes) -> Point:
    t = int.from_bytes(data, "little") % 2**255
    r = _SQRT_MINUS_ONE * t * t % PRIME
    v = (-1 - r * CURVE_D) * (r + CURVE_D) % PRIME
    is_square, s = _compute_root((r + 1) * (1 - CURVE_D**2) % PRIME, v)
    s, c = (s, -1) if is_square else (-_make_nonnegative(s * t), r)
    w1 = (c * (r - 1) * (CURVE_D - 1) ** 2 - v) * _SQRT_AD_MINUS_ONE
    return 2 * s * v * (1 + s * s) % PRIME, (1 - s * s) * w1 % PRIME, w1 * (1 + s * s) % PRIME


def _encode_sum(terms: Sequence[tuple[int, Point]]) -> bytes:
    products = (multiply_point(scalar % GROUP_ORDER, point) for scalar, point in terms)
    return _encode_element(functools.reduce(add_points, products))


def compute_coin(name: bytes, keys: Sequence[bytes], shares: Mapping[int, bytes]) -> bytes:
    """Returns the coin `name` from a threshold of `shares`, by index in `keys`. Raises ValueError if one is invalid."""
    base_hash = hashlib.sha512(b"mojave/coin/base" + name).digest()
    base = add_points(_map_to_element(base_hash[:32]), _map_to_element(base_hash[32:]))
    generator, terms = _decode_element(_GENERATOR_ENCODING), []
    for index, share in shares.items():
        if not 0 <= index < len(keys) or len(share) != 128:
            raise ValueError(f"share {index} must have 128 bytes and an index below {len(keys)}")
        element, response = _decode_element(share[:32]), int.from_bytes(share[96:], "little")
        challenge_hash = hashlib.sha512(b"mojave/coin/challenge" + keys[index] + name + share[:96]).digest()
        challenge = int.from_bytes(challenge_hash, "little")
        key_commitment = _encode_sum([(response, generator), (-challenge, _decode_element(keys[index]))])
        base_commitment = _encode_sum([(response, base), (-challenge, element)])
        if response >= GROUP_ORDER or key_commitment + base_commitment != share[32:96]:
            raise ValueError(f"the proof of share {index} is invalid")
        factors = ((other + 1) * pow(other - index, -1, GROUP_ORDER) for other in shares if other != index)
        terms.append((math.factorial(len(keys)) * math.prod(factors), element))
    return hashlib.sha256(b"mojave/coin/value" + name + _encode_sum(terms)).digest()
