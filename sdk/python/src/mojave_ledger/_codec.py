"""Derives the Borsh encoding and the conversion from JSON from type annotations.

A dataclass is its fields in order. A union is one byte, the index of the member, and then the member.
"""

import dataclasses
import functools
import types
import typing
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, TypeVar

T = TypeVar("T")


class Reader:
    __slots__ = ("data", "offset")

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start = self.offset
        self.offset = end = start + length
        if end > len(self.data):
            raise ValueError(f"the encoding ends after {len(self.data)} bytes, but needs {end}")
        return self.data[start:end]

    def read_tag(self, variant_count: int) -> int:
        tag = self.read_bytes(1)[0]
        if tag >= variant_count:
            raise ValueError(f"a variant tag must be below {variant_count}, got {tag}")
        return tag

    def require_end(self) -> None:
        if self.offset != len(self.data):
            raise ValueError(f"the encoding has {len(self.data) - self.offset} trailing bytes")


class Codec(NamedTuple):
    encode: Callable[[Any], bytes]
    decode: Callable[[Reader], Any]


def build_integer_codec(length: int, signed: bool = False) -> Codec:
    minimum = -(1 << 8 * length - 1) if signed else 0
    maximum = minimum + (1 << 8 * length) - 1

    def encode(value: Any) -> bytes:
        if type(value) is not int or not minimum <= value <= maximum:
            raise ValueError(f"must be an integer from {minimum} to {maximum}, got {value!r}")
        return value.to_bytes(length, "little", signed=signed)

    return Codec(encode, lambda reader: int.from_bytes(reader.read_bytes(length), "little", signed=signed))


def build_hex_codec(length: int) -> Codec:
    def encode(value: Any) -> bytes:
        try:
            data = bytes.fromhex(value)
        except (TypeError, ValueError):
            data = b""
        if len(data) != length or len(value) != 2 * length:
            raise ValueError(f"must be {2 * length} hexadecimal digits, got {value!r}")
        return data

    return Codec(encode, lambda reader: reader.read_bytes(length).hex())


def build_literal_codec(names: tuple[Any, ...]) -> Codec:
    return Codec(lambda name: bytes([names.index(name)]), lambda reader: names[reader.read_tag(len(names))])


_LENGTH = build_integer_codec(4)
_STRING = Codec(
    lambda text: _LENGTH.encode(len(text.encode())) + text.encode(),
    lambda reader: reader.read_bytes(_LENGTH.decode(reader)).decode(),
)


def _build_list_codec(item: Codec) -> Codec:
    return Codec(
        lambda values: _LENGTH.encode(len(values)) + b"".join(map(item.encode, values)),
        lambda reader: [item.decode(reader) for _ in range(_LENGTH.decode(reader))],
    )


def _build_option_codec(inner: Codec) -> Codec:
    return Codec(
        lambda value: b"\0" if value is None else b"\1" + inner.encode(value),
        lambda reader: inner.decode(reader) if reader.read_tag(2) else None,
    )


def build_tagged_option_codec(tag: int, struct: type) -> Codec:
    """An option that takes no byte if it is absent. The next field never starts with `tag`."""
    prefix = bytes([tag])

    def encode(value: Any) -> bytes:
        if value is None:
            return b""
        if type(value) is not struct:
            raise ValueError(f"must be a {struct.__name__} or None, got {value!r}")
        return prefix + encode_value(value)

    def decode(reader: Reader) -> Any:
        if not reader.data.startswith(prefix, reader.offset):
            return None
        reader.read_bytes(1)
        return read_value(struct, reader)

    return Codec(encode, decode)


def _build_union_codec(members: tuple[type, ...]) -> Codec:
    codecs = [_derive_codec(member) for member in members]

    def encode(value: Any) -> bytes:
        if type(value) not in members:
            raise ValueError(f"must be one of {', '.join(member.__name__ for member in members)}, got {value!r}")
        tag = members.index(type(value))
        return bytes([tag]) + codecs[tag].encode(value)

    return Codec(encode, lambda reader: codecs[reader.read_tag(len(codecs))].decode(reader))


def _build_struct_codec(struct: type) -> Codec:
    hints = typing.get_type_hints(struct, include_extras=True)
    fields = [(name, _derive_codec(hint)) for name, hint in hints.items()]

    def encode(value: Any) -> bytes:
        parts = []
        for name, codec in fields:
            try:
                parts.append(codec.encode(getattr(value, name)))
            except ValueError as error:
                raise ValueError(f"{name}: {error}") from None
        return b"".join(parts)

    if any(field.kw_only for field in dataclasses.fields(struct)):
        return Codec(encode, lambda reader: struct(**{name: codec.decode(reader) for name, codec in fields}))
    return Codec(encode, lambda reader: struct(*[codec.decode(reader) for _, codec in fields]))


@functools.cache
def _derive_codec(hint: Any) -> Codec:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin is Annotated:
        return typing.cast(Codec, arguments[1])
    if origin is typing.Literal:
        return build_literal_codec(arguments)
    if origin is list:
        return _build_list_codec(_derive_codec(arguments[0]))
    if types.NoneType in arguments:
        return _build_option_codec(_derive_codec(arguments[0]))
    if arguments:
        return _build_union_codec(arguments)
    if hint is bool:
        return build_literal_codec((False, True))
    return _STRING if hint is str else _build_struct_codec(hint)


def encode_value(value: object) -> bytes:
    hint: Any = type(value)
    return _derive_codec(hint).encode(value)


def read_value(struct: type[T], reader: Reader) -> T:
    hint: Any = struct
    return typing.cast(T, _derive_codec(hint).decode(reader))


def decode_value(struct: type[T], data: bytes) -> T:
    reader = Reader(data)
    value = read_value(struct, reader)
    reader.require_end()
    return value


@functools.cache
def _derive_converter(hint: Any) -> Callable[[Any], Any]:
    arguments = typing.get_args(hint)
    if dataclasses.is_dataclass(hint):
        struct: Any = hint
        fields = [(name, _derive_converter(field)) for name, field in typing.get_type_hints(hint).items()]
        # An older gateway omits the newest fields, which have defaults.
        return lambda value: struct(**{name: convert(value[name]) for name, convert in fields if name in value})
    if typing.get_origin(hint) is list:
        convert_item = _derive_converter(arguments[0])
        return lambda values: [convert_item(value) for value in values]
    if types.NoneType in arguments:
        convert_present = _derive_converter(arguments[0])
        return lambda value: None if value is None else convert_present(value)
    return int if hint is int else lambda value: value


def convert_json(struct: type[T], value: Any) -> T:
    """Builds `struct` from parsed JSON. Decimal strings become integers, and unknown keys are ignored."""
    hint: Any = struct
    return typing.cast(T, _derive_converter(hint)(value))
