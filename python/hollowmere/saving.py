"""Turning results into JSON."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import fields, is_dataclass
from typing import Any, TypeVar

from .borsh import Struct

K = TypeVar("K")
V = TypeVar("V")


class Keyed(dict[K, V]):
    """A dictionary whose keys are areas or pairs, which JSON has no room for.

    `dataclasses.asdict` makes one anew from pairs, in which an area is a `dict`. Such keys then become text: "3,4".
    """

    def __init__(self, items: Mapping[K, V] | Iterable[tuple[Any, V]] = ()) -> None:
        super().__init__(items if isinstance(items, Mapping) else {_key(key): value for key, value in items})


def to_json(result: object) -> str:
    """Any result as JSON. Bytes are in hex, and a variant such as `Said()` has its class's name under "type"."""
    return json.dumps(_plain(result))


def _plain(value: Any) -> Any:
    if is_dataclass(value):
        variant: dict[str, Any] = {"type": type(value).__name__} if isinstance(value, Struct) and value.tag else {}
        return variant | {field.name: _plain(getattr(value, field.name)) for field in fields(value)}
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return _plain(value._asdict())
    if isinstance(value, Mapping):
        return {_key(_plain(key)): _plain(item) for key, item in value.items()}
    if isinstance(value, set | frozenset):
        return _plain(sorted(value))
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    return value.hex() if isinstance(value, bytes) else value


def _key(key: Any) -> Any:
    parts = key.values() if isinstance(key, dict) else key
    return ",".join(map(str, parts)) if isinstance(key, dict | list | tuple) else key
