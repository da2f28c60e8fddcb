"""Hollowmere, the game (docs/reference/rules.md). `examples/woodcutter.py` is a whole bot."""

# ruff: noqa: F403
from ..layouts import AccountOutcome as AccountOutcome
from ..layouts import AddKey as AddKey
from ..layouts import ReplaceKey as ReplaceKey
from ..layouts import RevokeKey as RevokeKey
from .bot import *
from .land import *
from .layouts import *
from .society import refusal_of as refusal_of
from .society import social_of as social_of
from .tables import *
