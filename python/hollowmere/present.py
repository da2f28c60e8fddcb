"""Whether a tick may pass for the present (docs/reference/protocol.md, section 9).

A certificate shows only that a tick was the newest once, and our clock may be wrong either way. A quorum's proof needs
no clock, and we count on from it. Once the proof is old, our clock must agree too, since the world gains on that count
after a halt.
"""

import secrets
import time
from contextlib import suppress
from typing import Annotated

import aiohttp
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .borsh import U16, U64, Hash, Lie, Struct, check, fixed
from .founding import Founding
from .layouts import digest
from .transport import request

OLD_S = 4.0
# For so long a proof overrules our clock.
PROOF_LIFE_S = 12.0
PATH_MAX = 256


class SignedAnswer(Struct):
    seat: U16
    signed: U64
    signature: Annotated[bytes, fixed(64)]


class PresentProof(Struct):
    path: list[Hash]
    epoch: U64
    answers: list[SignedAnswer]


def verify_present(founding: Founding, challenge: bytes, proof: PresentProof) -> int:
    """The tick beyond which none was certified when the challenge was drawn."""
    check(proof.epoch < len(founding.committees), "the proof's committee is not known")
    committee, *later = founding.committees[proof.epoch :]
    seats, root = [it.seat for it in proof.answers], challenge
    check(len(proof.path) <= PATH_MAX and len(seats) == committee.quorum, "the proof is not a quorum's")
    check(seats == sorted(set(seats)) and seats[-1] < len(committee.cards), "the proof is not a quorum's")
    for sibling in proof.path:
        root = digest("probe/pair", b"".join(sorted([root, sibling])))
    for it in proof.answers:
        message = b"\x30hollowmere/probe" + committee.id + root + it.signed.to_bytes(8, "little")
        try:
            VerifyKey(committee.cards[it.seat].ed25519).verify(message, it.signature)
        except BadSignatureError:
            raise Lie("the proof is forged") from None
    newest = max(committee.first_tick - 1, *(it.signed for it in proof.answers))
    check(not later or newest + 1 < later[0].first_tick, "the proof's committee has handed over")
    return newest


class Present:
    def __init__(self, http: aiohttp.ClientSession, founding: Founding) -> None:
        self._http, self._founding = http, founding
        # The newest tick that a proof has shown the world to have reached, and when.
        self.reached = (0, 0.0)
        # Each proved tick, with the monotonic and the wall clock's readings when it was asked for.
        self._proofs: list[tuple[int, float, float]] = []

    def includes(self, tick: int) -> bool:
        tick_s = self._founding.record.tick_ms / 1000
        for newest, at, by_wall in self._proofs:
            since_s = _since_s(at, by_wall)
            by_clock_s = 0 if since_s < PROOF_LIFE_S else self._founding.age_s(tick)
            if max((newest - tick) * tick_s + since_s, by_clock_s) <= OLD_S:
                return True
        return False

    async def confirm(self, tick: int, url: str) -> bool:
        """Asks this witness for a proof if one is needed. Having none convicts nobody: in a halt there is none."""
        if not self.includes(tick):
            challenge, asked_at = secrets.token_bytes(32), (time.monotonic(), time.time())
            with suppress(Lie, aiohttp.ClientError, OSError, ValueError):
                proof = PresentProof.decode(await request(self._http, f"{url}/v1/peer/lease", challenge))
                alive = [it for it in self._proofs if _since_s(*it[1:]) < PROOF_LIFE_S]
                self._proofs = [*alive, (verify_present(self._founding, challenge, proof), *asked_at)]
                # More witnesses name this tick than can be cheats.
                cheats = len(self._founding.committees[proof.epoch].cards) - len(proof.answers)
                if (reached := sorted(it.signed for it in proof.answers)[-1 - cheats]) > self.reached[0]:
                    self.reached = (reached, time.monotonic())
        return self.includes(tick)


def _since_s(at: float, by_wall: float) -> float:
    """The monotonic clock stands still while a device sleeps."""
    return max(time.monotonic() - at, time.time() - by_wall)
