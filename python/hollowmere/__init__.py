"""A client for Hollowmere worlds that believes nothing but the founding record.

These names know no game. Hollowmere's own verbs, outcomes and map are in `hollowmere.game`.
"""

from .actions import Fate, Key
from .borsh import Lie
from .client import Client, Closed, Lapsed
from .founding import Founding, TwoChains
from .gateways import Unreachable
from .layouts import Account, Area, Entity, read_record
from .saving import to_json
from .verifier import Tick
from .world import CannotEnter, JoinRefused, World

__all__ = [
    "Account",
    "Area",
    "CannotEnter",
    "Client",
    "Closed",
    "Entity",
    "Fate",
    "Founding",
    "JoinRefused",
    "Key",
    "Lapsed",
    "Lie",
    "Tick",
    "TwoChains",
    "Unreachable",
    "World",
    "read_record",
    "to_json",
]
