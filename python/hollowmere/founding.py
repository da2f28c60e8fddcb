"""All that a client trusts: the founding record, and the committees that hand-overs lead to (sections 3 and 4)."""

import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import TypeVar

from py_arkworks_bls12381 import GT, G1Point, G2Point

from .borsh import Lie, check, from_json
from .layouts import EMPTY, Card, Certificate, FoundingRecord, Fullness, Handover, Header, digest
from .proofs import verify_entity
from .seats import Change, added_slots_after, cards_after, decode_change

POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
ATTESTATION_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
SEAT_CHANGE_ID = 2**24 - 258

Point = TypeVar("Point", G1Point, G2Point)


class TwoChains(Exception):
    """A quorum has signed two histories. Believe nothing more: see docs/internals/threat-model.md, "Old keys"."""


class UnknownEpoch(Lie):
    """A hand-over is missing. On a stream that is a lie; over HTTP, ask for the hand-overs."""


@dataclass(frozen=True)
class Committee:
    id: bytes
    cards: tuple[Card, ...]
    # The record of its change, which is empty for the founders.
    change_record: bytes = b""
    first_tick: int = 1
    added_slots: int = 0

    @property
    def change(self) -> Change | None:
        return decode_change(self.change_record) if self.change_record else None

    @property
    def quorum(self) -> int:
        return len(self.cards) - (len(self.cards) - 1) // 3


class Founding:
    """Its lists are handed out as copies, so no edit of them reaches what ticks are checked against."""

    def __init__(self, json: object, world_id: bytes | None = None) -> None:
        record: FoundingRecord = from_json(FoundingRecord, json)
        self._record = record
        self.id = digest("world", record.encode())
        check(world_id in (None, self.id), f"that is the world {self.id.hex()}")
        cards, n = record.witnesses, len(record.witnesses)
        check(4 <= n <= 256 and record.quorum == n - (n - 1) // 3, "the quorum is not safe")
        check(len({card.ed25519 for card in cards}) == len({card.bls for card in cards}) == n, "a key appears twice")
        check(sorted(record.leaders) == list(range(n)), "the leaders are not the witnesses")
        check(1 <= record.tick_ms <= 60_000 and 1 <= record.world.areas_per_side <= 256, "a parameter is out of range")
        check(record.notice_ticks >= 1 and 32 * n <= record.tick_work <= 2**20, "a parameter is out of range")
        self._committees = [Committee(self.id, tuple(cards))]
        self._keys = {card: _possessed_key(card) for card in cards}
        self._handovers: list[bytes] = []
        # The newest tick that each committee was seen to certify.
        self._newest_accepted = [0]
        self.on_handover: Callable[[], None] = lambda: None
        self._has_two_chains = False

    @property
    def record(self) -> FoundingRecord:
        return replace(self._record, witnesses=list(self._record.witnesses), leaders=list(self._record.leaders))

    @property
    def committees(self) -> list[Committee]:
        """Oldest first. The newest may not have begun yet."""
        return list(self._committees)

    @property
    def handovers(self) -> list[Handover]:
        """Oldest first. `on_handover` is called after each new one."""
        return [Handover.decode(it) for it in self._handovers]

    def committee_at(self, tick: int) -> Committee:
        """As far as the hand-overs are known."""
        return [it for it in self._committees if it.first_tick <= max(tick, 1)][-1]

    def boundary_ms(self, tick: int) -> int:
        return self._record.founded_at_ms + tick * self._record.tick_ms

    def age_s(self, tick: int) -> float:
        return time.time() - self.boundary_ms(tick) / 1000

    def tick_now(self) -> int:
        """The newest tick that is due by this machine's clock."""
        return int(time.time() * 1000 - self._record.founded_at_ms) // self._record.tick_ms

    @property
    def newest_tick(self) -> int:
        """The newest tick that was verified, in any stream or lookup. Nothing older may pass for the present."""
        return max(self._newest_accepted)

    def verify(self, certificate: Certificate) -> Header:
        """Returns the header, which is true from here on."""
        if self._has_two_chains:
            raise TwoChains
        header = certificate.header
        if header.tick == 0:
            roots, inputs = self._record.first_state, digest("inputs", bytes(5))
            first = Header(self.id, 0, 0, EMPTY, inputs, EMPTY, roots.entities, roots.scenes)
            signers = bytes((len(self._record.witnesses) + 7) // 8)
            check(certificate == Certificate(first, signers, bytes(48)), "tick 0 is not the founding record's")
            return header
        self._signed_by(certificate)
        later = self._committees[header.epoch + 1 :]
        check(not later or header.tick < later[0].first_tick, "a committee signed after it had handed over")
        self._newest_accepted[header.epoch] = max(self._newest_accepted[header.epoch], header.tick)
        return header

    def learn(self, handover: Handover) -> bool:
        """Takes hand-overs oldest first, and returns whether this one was news."""
        change = decode_change(handover.entity.record)
        if any(handover.entity.record == committee.change_record for committee in self._committees):
            return False
        header, old = handover.certificate.header, self._signed_by(handover.certificate)
        verify_entity(header, SEAT_CHANGE_ID, handover.entity)
        check(change.epoch == header.epoch + 1 and header.tick < change.first_tick, "the hand-over is out of order")
        cards = cards_after(list(old.cards), change)
        added_slots = added_slots_after(old.added_slots, change, self._record)
        keys = {card: _possessed_key(card) for card in cards if card not in self._keys}
        if old is not self._committees[-1] or change.first_tick <= self._newest_accepted[-1]:
            self._has_two_chains = True
            raise TwoChains
        # A committee's id is hashed without the tag that the change has in its record.
        new_id = digest("committee", old.id + handover.entity.record[1:])
        self._committees.append(Committee(new_id, tuple(cards), handover.entity.record, change.first_tick, added_slots))
        self._keys |= keys
        self._newest_accepted.append(0)
        self._handovers.append(handover.encode())
        self.on_handover()
        return True

    def _signed_by(self, certificate: Certificate) -> Committee:
        header = certificate.header
        check(header.world == self.id, "the certificate is another world's")
        if header.epoch >= len(self._committees):
            raise UnknownEpoch(f"no hand-over leads to epoch {header.epoch}")
        committee = self._committees[header.epoch]
        check(header.tick >= committee.first_tick, "a committee signed before its first tick")
        message = b"hollowmere/attestation" + self.id + header.tick.to_bytes(8, "little") + header.state_hash
        self._check_sum(certificate, message, committee, committee.quorum)
        return committee

    def proves_full(self, proof: Fullness) -> bool:
        """Whether more witnesses than can be cheats have signed that the proof's tick was full."""
        committee = self.committee_at(proof.tick)
        message = b"hollowmere/fullness" + self.id + proof.tick.to_bytes(8, "little")
        try:
            self._check_sum(proof, message, committee, len(committee.cards) - committee.quorum + 1)
        except Lie:
            return False
        return True

    def _check_sum(self, signed: Certificate | Fullness, message: bytes, committee: Committee, least: int) -> None:
        n, signers = len(committee.cards), int.from_bytes(signed.signers, "little")
        check(len(signed.signers) == (n + 7) // 8 and signers >> n == 0, "a signer is no witness")
        check(signers.bit_count() >= least, "too few witnesses signed")
        keys = (self._keys[card] for seat, card in enumerate(committee.cards) if signers >> seat & 1)
        _verify_signature(sum(keys, G2Point.identity()), message, ATTESTATION_TAG, signed.signature)


def _point(group: type[Point], compressed: bytes) -> Point:
    try:
        point = group.from_compressed_bytes(compressed)  # This checks the subgroup.
    except ValueError:
        raise Lie("a key or signature is no point of its group") from None
    check(point != group.identity() and point.to_compressed_bytes() == compressed, "a point is not in its proper form")
    return point


def _verify_signature(key: G2Point, message: bytes, tag: bytes, signature: bytes) -> None:
    pair = [_point(G1Point, signature), -G1Point.hash_to_curve(message, tag)]
    check(GT.pairing_check(pair, [G2Point(), key]), "the signature is false")


def _possessed_key(card: Card) -> G2Point:
    key = _point(G2Point, card.bls)
    _verify_signature(key, card.bls, POSSESSION_TAG, card.possession)
    return key
