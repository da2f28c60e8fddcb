"""Borsh (docs/reference/protocol.md, section 1), driven by type annotations, so layouts read as specified."""

from collections.abc import Callable
from dataclasses import dataclass, fields
from functools import cache
from types import NoneType, UnionType
from typing import (
    Annotated,
    Any,
    ClassVar,
    Literal,
    NamedTuple,
    Self,
    Union,
    cast,
    dataclass_transform,
    get_args,
    get_origin,
)


class Lie(Exception):
    """What a witness sent is malformed or does not check out."""


def check(holds: object, otherwise: str) -> None:
    if not holds:
        raise Lie(otherwise)


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._at = data, 0

    @property
    def left(self) -> int:
        return len(self._data) - self._at

    def take(self, length: int) -> bytes:
        start, end = self._at, self._at + length
        if end > len(self._data):
            raise Lie("the bytes end too soon")
        self._at = end
        return self._data[start:end]

    def read(self, layout: Any) -> Any:
        return codec(layout).read(self)


class Codec(NamedTuple):
    read: Callable[[Reader], Any]
    write: Callable[[Any], bytes]


def integer(length: int, signed: bool = False) -> Codec:
    return Codec(
        lambda reader: int.from_bytes(reader.take(length), "little", signed=signed),
        lambda value: value.to_bytes(length, "little", signed=signed),
    )


def fixed(length: int) -> Codec:
    def write(value: bytes) -> bytes:
        if len(value) != length:
            raise ValueError(f"{len(value)} bytes where {length} belong")
        return value

    return Codec(lambda reader: reader.take(length), write)


def sized(length: Codec) -> Codec:
    """Bytes after their length."""
    return Codec(lambda reader: reader.take(length.read(reader)), lambda value: length.write(len(value)) + value)


def repeated(item: Any, count: Codec) -> Codec:
    """A list grows item by item, so a false count runs out of bytes before it costs memory."""
    return Codec(
        lambda reader: [reader.read(item) for _ in range(count.read(reader))],
        lambda items: count.write(len(items)) + b"".join(encode(item, value) for value in items),
    )


def one_of(*values: Any) -> Codec:
    """An enum without fields."""

    def read(reader: Reader) -> Any:
        tag = reader.take(1)[0]
        if tag >= len(values):
            raise Lie(f"unknown tag {tag}")
        return values[tag]

    def write(value: Any) -> bytes:
        if value not in values:
            raise ValueError(f"{value!r} is none of {values}")
        return bytes([values.index(value)])

    return Codec(read, write)


U8 = Annotated[int, integer(1)]
I8 = Annotated[int, integer(1, signed=True)]
U16 = Annotated[int, integer(2)]
U32 = Annotated[int, integer(4)]
U64 = Annotated[int, integer(8)]
Hash = Annotated[bytes, fixed(32)]


@dataclass_transform(frozen_default=True)
class Struct:
    """A frozen dataclass whose bytes are its fields in order, after its `tag` if it is a variant of an enum."""

    tag: ClassVar[bytes]

    def __init_subclass__(cls, tag: int | None = None) -> None:
        cls.tag = b"" if tag is None else bytes([tag])
        dataclass(frozen=True)(cls)

    def encode(self) -> bytes:
        return encode(type(self), self)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        value: Self = decode(cls, data)
        return value


def encode(layout: Any, value: Any) -> bytes:
    return codec(layout).write(value)


def decode(layout: Any, data: bytes) -> Any:
    reader = Reader(data)
    value = reader.read(layout)
    check(reader.left == 0, "bytes follow the value")
    return value


def from_json(layout: Any, value: Any) -> Any:
    """Reads the JSON form of structs, lists, numbers, texts and hex."""
    kind = get_args(layout)[0] if get_origin(layout) is Annotated else layout
    try:
        if get_origin(kind) is list:
            return [from_json(get_args(kind)[0], item) for item in value]
        if issubclass(kind, Struct):
            return kind(*(from_json(field.type, value[field.name]) for field in fields(kind)))
        return decode(layout, encode(layout, bytes.fromhex(value) if kind is bytes else kind(value)))
    except (KeyError, TypeError, ValueError, OverflowError) as error:
        raise Lie(f"the JSON is malformed: {error!r}") from None


@cache
def codec(layout: Any) -> Codec:
    origin, arguments = get_origin(layout), get_args(layout)
    if origin is Annotated:
        given: Codec = arguments[1]
        return given
    if origin is list:
        return repeated(arguments[0], codec(U32))
    if origin is Literal:
        return one_of(*arguments)
    if origin in (Union, UnionType):
        return _option(arguments[0]) if NoneType in arguments else _enum(arguments)
    if layout is bool:
        return one_of(False, True)
    if layout is bytes:
        return sized(codec(U32))
    if layout is str:
        return Codec(_read_text, lambda text: encode(bytes, text.encode()))
    return _enum((layout,)) if layout.tag else _struct(layout)


def _read_text(reader: Reader) -> str:
    try:
        return str(reader.read(bytes), "utf-8")
    except UnicodeDecodeError:
        raise Lie("a text is not UTF-8") from None


def _option(item: Any) -> Codec:
    return Codec(
        lambda reader: reader.read(item) if reader.read(bool) else None,
        lambda value: b"\0" if value is None else b"\1" + encode(item, value),
    )


def _struct(layout: Any) -> Codec:
    parts = [(field.name, codec(cast(Any, field.type))) for field in fields(layout)]
    return Codec(
        lambda reader: layout(*[part.read(reader) for _, part in parts]),
        lambda value: b"".join(part.write(getattr(value, name)) for name, part in parts),
    )


def _enum(variants: tuple[Any, ...]) -> Codec:
    bodies = {variant.tag: _struct(variant) for variant in variants}

    def read(reader: Reader) -> Any:
        tag = reader.take(1)
        if tag not in bodies:
            raise Lie(f"unknown tag {tag[0]}")
        return bodies[tag].read(reader)

    return Codec(read, lambda value: value.tag + bodies[value.tag].write(value))
