"""Borsh codecs whose values are the JSON forms of docs/reference/formats.md."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

Json = Any


class InvalidError(Exception):
    """Bytes or evidence that break a documented rule."""


def require(condition: object, rule: str) -> None:
    if not condition:
        raise InvalidError(rule)


class Cursor:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, size: int) -> bytes:
        start, self.at = self.at, self.at + size
        require(self.at <= len(self.data), "the bytes end early")
        return self.data[start : self.at]


@dataclass(frozen=True)
class Codec:
    encode: Callable[[Json], bytes]
    read: Callable[[Cursor], Json]

    def decode(self, data: bytes) -> Json:
        cursor = Cursor(data)
        value = self.read(cursor)
        require(cursor.at == len(data), "bytes are left over")
        return value


def integer(size: int) -> Codec:
    def encode(value: Json) -> bytes:
        require(type(value) is int and 0 <= value < 1 << 8 * size, "a number does not fit")
        return int.to_bytes(value, size, "little")

    return Codec(encode, lambda cursor: int.from_bytes(cursor.take(size), "little"))


U8, U16, U32, U64 = integer(1), integer(2), integer(4), integer(8)


def fixed(size: int) -> Codec:
    def encode(value: Json) -> bytes:
        data = bytes.fromhex(value)
        require(len(data) == size and data.hex() == value, f"not {size} bytes of lower-case hex")
        return data

    return Codec(encode, lambda cursor: cursor.take(size).hex())


def _read_flag(cursor: Cursor) -> bool:
    flag = U8.read(cursor)
    require(flag < 2, "a flag is neither 0 nor 1")
    return bool(flag)


def _sized(data: bytes) -> bytes:
    return U32.encode(len(data)) + data


BOOL = Codec(lambda value: bytes([value]), _read_flag)
BYTES = Codec(lambda value: _sized(bytes.fromhex(value)), lambda c: c.take(U32.read(c)).hex())
STRING = Codec(lambda value: _sized(value.encode()), lambda c: c.take(U32.read(c)).decode())


def array(item: Codec) -> Codec:
    return Codec(
        lambda values: U32.encode(len(values)) + b"".join(map(item.encode, values)),
        lambda cursor: [item.read(cursor) for _ in range(U32.read(cursor))],
    )


def optional(inner: Codec) -> Codec:
    return Codec(
        lambda value: b"\0" if value is None else b"\1" + inner.encode(value),
        lambda cursor: inner.read(cursor) if _read_flag(cursor) else None,
    )


def row(*parts: Codec) -> Codec:
    return Codec(
        lambda values: b"".join(p.encode(v) for p, v in zip(parts, values, strict=True)),
        lambda cursor: [part.read(cursor) for part in parts],
    )


def struct(**fields: Codec) -> Codec:
    def encode(value: Json) -> bytes:
        require(len(value) == len(fields), "an object has the wrong fields")
        return b"".join([codec.encode(value[name]) for name, codec in fields.items()])

    return Codec(encode, lambda c: {name: codec.read(c) for name, codec in fields.items()})


def marked(added: str, codec: Codec, **fields: Codec) -> Codec:
    """A structure that may have one more field at its end, and then has eight bytes ff in front."""
    mark, short, long = b"\xff" * 8, struct(**fields), struct(**fields, **{added: codec})

    def read(cursor: Cursor) -> Json:
        if not cursor.data.startswith(mark, cursor.at):
            return short.read(cursor)
        cursor.take(len(mark))
        return long.read(cursor)

    return Codec(lambda v: mark + long.encode(v) if added in v else short.encode(v), read)


def variant(value: Json) -> tuple[str, Json]:
    """The name and contents of an enum's value."""
    if isinstance(value, str):
        return value, None
    ((name, contents),) = value.items()
    return name, contents


def enum(**variants: Codec | None) -> Codec:
    names = list(variants)

    def encode(value: Json) -> bytes:
        name, contents = variant(value)
        codec = variants[name]
        return bytes([names.index(name)]) + (codec.encode(contents) if codec else b"")

    def read(cursor: Cursor) -> Json:
        place = U8.read(cursor)
        require(place < len(names), "an unknown variant")
        codec = variants[names[place]]
        return {names[place]: codec.read(cursor)} if codec else names[place]

    return Codec(encode, read)


def choice(names: str) -> Codec:
    return enum(**dict.fromkeys(names.split()))
