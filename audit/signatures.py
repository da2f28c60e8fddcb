"""BLS, by two libraries that the witnesses do not use: arkworks for every certificate, the slow py-ecc for a sample."""

from functools import cache, reduce
from hashlib import sha256
from struct import pack

from py_arkworks_bls12381 import GT, G1Point, G2Point
from py_ecc import optimized_bls12_381 as curve
from py_ecc.bls.g2_primitives import pubkey_to_G1, signature_to_G2, subgroup_check
from py_ecc.bls.hash_to_curve import hash_to_G1

from protocol import Certificate, first_header, require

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
        key = bytes.fromhex(witness["bls"])
        require(by_arkworks((key,), key, bytes.fromhex(witness["possession"]), POSSESSION_TAG), "a key without possession")
        require(arkworks_key(key) != G2Point.identity(), "a key is the identity")


def verify_certificate(founding, certificate, library=by_arkworks):
    header, witnesses, first = certificate.header, founding["witnesses"], first_header(founding)
    mask_bytes = (len(witnesses) + 7) // 8
    if header.tick == 0:
        return require(certificate == Certificate(first, bytes(mask_bytes), bytes(48)), "not the founding record's tick 0")
    signers = int.from_bytes(certificate.signers, "little")
    require(header.world == first.world, "another world's certificate")
    require(header.epoch == 0, "an epoch whose committee is not known")
    require(len(certificate.signers) == mask_bytes and signers >> len(witnesses) == 0, "signers who are no witnesses")
    require(signers.bit_count() >= founding["quorum"], "too few signers")
    keys = tuple(bytes.fromhex(w["bls"]) for i, w in enumerate(witnesses) if signers >> i & 1)
    message = b"hollowmere/attestation" + header.world + pack("<Q", header.tick) + header.state_hash()
    require(library(keys, message, certificate.signature, SIGNATURE_TAG), "a wrong signature")
