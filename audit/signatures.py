"""BLS, by two libraries that the witnesses do not use: arkworks for every certificate, the slow py-ecc for a sample."""

from collections import namedtuple
from functools import cache, reduce
from hashlib import sha256
from struct import pack

from py_arkworks_bls12381 import GT, G1Point, G2Point
from py_ecc import optimized_bls12_381 as curve
from py_ecc.bls.g2_primitives import pubkey_to_G1, signature_to_G2, subgroup_check
from py_ecc.bls.hash_to_curve import hash_to_G1

from protocol import Certificate, H, Invalid, SeatChange, SizeChange, first_header, require, world_id

SIGNATURE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

arkworks_key = cache(G2Point.from_compressed_bytes)


@cache
def by_arkworks(keys, message, signature, tag):
    try:
        point, key = G1Point.from_compressed_bytes(signature), sum(map(arkworks_key, keys), G2Point.identity())
    except ValueError:
        return False
    return GT.pairing_check([-point, G1Point.hash_to_curve(message, tag)], [G2Point(), key])


@cache
def by_py_ecc(keys, message, signature, tag):
    # py-ecc names its decoders for Ethereum, which has keys and signatures in the opposite groups.
    try:
        point, key = pubkey_to_G1(signature), reduce(curve.add, map(signature_to_G2, keys))
    except ValueError:
        return False
    return subgroup_check(point) and curve.pairing(curve.G2, point) == curve.pairing(key, hash_to_G1(message, tag, sha256))


def verify_founding(founding):
    witnesses = founding["witnesses"]
    count = len(witnesses)
    require(4 <= count <= 256 and founding["quorum"] == count - (count - 1) // 3, "an unsafe quorum")
    require(all(len({w[kind] for w in witnesses}) == count for kind in ("bls", "ed25519")), "a key appears twice")
    require(sorted(founding["leaders"]) == list(range(count)), "the leaders are not every witness once")
    require(1 <= founding["tick_ms"] <= 60_000 and 1 <= founding["world"]["areas_per_side"] <= 256, "a number is out of range")
    require(32 * count <= founding["tick_work"] <= 2**20, "the cap on work is out of range")
    require(founding["notice_ticks"] >= 1, "amendments would need no notice")
    for witness in witnesses:
        verify_card(witness)


def verify_card(card):
    key = bytes.fromhex(card["bls"])
    require(by_arkworks((key,), key, bytes.fromhex(card["possession"]), POSSESSION_TAG), "a key without possession")
    require(arkworks_key(key) != G2Point.identity(), "a key is the identity")


Committee = namedtuple("Committee", "id first_tick cards added_slots", defaults=(0,))


class TwoChains(Invalid):
    pass


class Chain:
    """The committees of a world, by epoch, as far as hand-overs have shown them."""

    def __init__(self, founding):
        self.founding, self.committees = founding, [Committee(world_id(founding), 1, founding["witnesses"])]

    def learn(self, handover):
        """Returns whether it is news."""
        change, header = handover.verify(), handover.certificate.header
        require(header.epoch < len(self.committees), "a hand-over is left out")
        before = self.committees[header.epoch]
        require(change.epoch == header.epoch + 1, "a hand-over skips an epoch")
        require(before.first_tick <= header.tick < change.first_tick, "a hand-over is not from its committee's time")
        self.verify_signers(handover.certificate, before, by_arkworks)
        committee = Committee(H("committee", before.id + handover.entity.record[1:]), change.first_tick, *self.changed(before, change))
        if change.epoch == len(self.committees):
            self.committees.append(committee)
            return True
        if self.committees[change.epoch] != committee:
            raise TwoChains(f"two different hand-overs to epoch {change.epoch}")
        return False

    def changed(self, before: Committee, change: SeatChange | SizeChange) -> tuple[list[dict[str, str]], int]:
        """The cards and the number of added slots after the change."""
        cards, world = list(before.cards), self.founding["world"]
        is_replacement = isinstance(change, SeatChange)
        for card in [change.card] if is_replacement else change.added or []:
            require(all(card["ed25519"] != other["ed25519"] for other in cards), "a key appears twice")
            verify_card(card)
            cards.append(card)
        if is_replacement:
            require(change.seat < len(before.cards), "a hand-over names no seat")
            cards[change.seat] = cards.pop()
        elif change.slots is not None:
            spare = 2**24 - 1024 - world["citizen_slots"] - world["entities"] + world["citizens"]
            require(before.added_slots < change.slots <= spare // 2, "too few or too many slots")
            return cards, change.slots
        else:
            removed = change.removed or []
            require(removed == sorted(set(removed) & set(range(len(cards)))), "a hand-over names no seat")
            count = len(cards) - len(removed)
            require(count != len(before.cards) and 4 <= count <= 256, "too few or too many seats")
            for gap, mover in zip(removed, sorted(set(range(count, len(cards))) - set(removed))):
                cards[gap] = cards[mover]
            del cards[count:]
        return cards, before.added_slots

    def epoch_of(self, tick):
        return sum(committee.first_tick <= tick for committee in self.committees) - 1

    def verify_seed(self, tick, seed):
        committee = self.committees[self.epoch_of(tick)]
        require(seed.leader < len(committee.cards), "a seed of no seat")
        key, message = bytes.fromhex(committee.cards[seed.leader]["bls"]), b"hollowmere/seed" + committee.id + pack("<Q", tick)
        require(by_arkworks((key,), message, seed.signature, SIGNATURE_TAG), "a seed that its seat did not sign")

    def verify(self, certificate, library=by_arkworks):
        header = certificate.header
        if header.tick == 0:
            blank = Certificate(first_header(self.founding), bytes((len(self.founding["witnesses"]) + 7) // 8), bytes(48))
            return require(certificate == blank, "not the founding record's tick 0")
        epoch = self.epoch_of(header.tick)
        require(header.epoch == epoch, "another epoch than the hand-overs give its tick")
        self.verify_signers(certificate, self.committees[epoch], library)

    def verify_signers(self, certificate, committee, library):
        header, signers, count = certificate.header, int.from_bytes(certificate.signers, "little"), len(committee.cards)
        require(header.world == self.committees[0].id, "another world's certificate")
        require(len(certificate.signers) == (count + 7) // 8 and signers >> count == 0, "signers who are no witnesses")
        require(signers.bit_count() >= count - (count - 1) // 3, "too few signers")
        keys = tuple(bytes.fromhex(card["bls"]) for seat, card in enumerate(committee.cards) if signers >> seat & 1)
        message = b"hollowmere/attestation" + header.world + pack("<Q", header.tick) + header.state_hash()
        require(library(keys, message, certificate.signature, SIGNATURE_TAG), "a wrong signature")
