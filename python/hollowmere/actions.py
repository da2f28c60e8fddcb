"""Signing an action, and proving how it ended (docs/reference/protocol.md, section 6)."""

import secrets
from dataclasses import dataclass
from itertools import pairwise
from typing import Literal

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from .borsh import Lie, check
from .founding import Founding
from .layouts import AccountOutcome, AccountResult, Action, ActionBody, FateProof, Receipt
from .proofs import verify_receipts
from .seats import IDS_MAX

LIFE_TICKS = 100
VERB_BYTES_MAX = 256


class Key:
    """A citizen's Ed25519 key. Keep `secret` to come back."""

    def __init__(self, secret: bytes | None = None) -> None:
        self.secret = secrets.token_bytes(32) if secret is None else secret
        self._signer = SigningKey(self.secret)
        self.public = bytes(self._signer.verify_key)

    def sign(self, world: bytes, citizen: int, sequence: int, expiry: int, verb: bytes) -> Action:
        if len(verb) > VERB_BYTES_MAX:
            raise ValueError(f"a verb has at most {VERB_BYTES_MAX} bytes")
        body = ActionBody(world[:4], citizen, self.public, sequence, expiry, verb)
        return Action(body, self._signer.sign(_message(world, body)).signature)


def is_valid(world: bytes, action: Action) -> bool:
    """libsodium refuses a few signatures that witnesses accept (ZIP-215), but none that an ordinary signer makes."""
    try:
        VerifyKey(action.body.key).verify(_message(world, action.body), action.signature)
    except BadSignatureError:
        return False
    return action.body.world == world[:4] and len(action.body.verb) <= VERB_BYTES_MAX


def _message(world: bytes, body: ActionBody) -> bytes:
    return b"\x31hollowmere/action" + world + body.encode()


@dataclass(frozen=True)
class Fate:
    """How an action ended, proved and final. One that failed in the game was still applied."""

    action: Action
    kind: Literal["applied", "displaced", "expired"]
    tick: int
    outcome: bytes = b""

    @property
    def engine_outcome(self) -> AccountResult | None:
        """What came of a change of keys, or of an action that met a bug in the rules. Otherwise None."""
        return AccountOutcome.decode(self.outcome).result if self.outcome[:1] == AccountOutcome.tag else None


def fate_in(tick: int, receipts: list[Receipt], action: Action) -> Fate | None:
    """An expiry is true only if no earlier tick of the action's life gave it a fate."""
    body = action.body
    if not body.expiry - LIFE_TICKS <= tick <= body.expiry:
        return None
    rivals = [receipt for receipt in receipts if (receipt.key, receipt.sequence) == (body.key, body.sequence)]
    for receipt in rivals:
        if receipt.action == body.id:
            return Fate(action, "applied", tick, receipt.outcome)
    # A seat's key numbers each kind of action apart, so under its ids a used number proves nothing.
    if rivals and body.citizen < IDS_MAX:
        return Fate(action, "displaced", tick)
    return Fate(action, "expired", tick) if tick == body.expiry else None


def verify_fate(founding: Founding, action: Action, proof: FateProof) -> Fate:
    headers, expiry = [tick.header for tick in proof.ticks], action.body.expiry
    check(headers[-1:] == [founding.verify(proof.certificate)], "the last tick is not the certified one")
    check(all(one.state_hash == after.previous for one, after in pairwise(headers)), "the ticks are no chain")
    receipts = [verify_receipts(tick.header, action.body.citizen, tick.receipts) for tick in proof.ticks]
    for header, in_tick in zip(headers, receipts, strict=True):
        if fate := fate_in(header.tick, in_tick, action):
            is_whole_life = headers[0].tick <= min(max(expiry - LIFE_TICKS, 1), expiry)
            check(fate.kind != "expired" or is_whole_life, "the start of the action's life is missing")
            return fate
    raise Lie("the ticks give the action no fate")
