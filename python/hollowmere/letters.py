"""Encrypts a letter so that only its recipient's keys can read it (docs/reference/social.md, "Letters")."""

import re
import secrets
from collections.abc import Sequence
from contextlib import suppress

from nacl import bindings
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey

from .borsh import U32, Hash, Struct
from .layouts import digest

SEALED_BYTES_MAX = 247
_SECRET_BYTES, _TAG_BYTES, _HEAD_BYTES = 16, 16, 33
# Each key encrypts one text.
_NONCE = bytes(12)
# The rules cannot look into a letter, so its reader keeps out what could steer a terminal.
_PLAIN = re.compile(r"[^\x00-\x09\x0b-\x1f\x7f-\x9f]+")


class Address(Struct):
    """Whose letter this is. A copy that another citizen posts does not open."""

    world: Hash
    from_: U32
    to: U32


def text_bytes_max(reader_count: int) -> int:
    return SEALED_BYTES_MAX - _HEAD_BYTES - _TAG_BYTES - _SECRET_BYTES * reader_count


def seal(address: Address, readers: Sequence[bytes], text: str) -> bytes:
    return _seal_with(address, readers, text, secrets.token_bytes(32), secrets.token_bytes(_SECRET_BYTES))


def unseal(address: Address, seed: bytes, sealed: bytes) -> str | None:
    """None unless the letter was sealed at this address for the key with this Ed25519 seed, and holds plain text."""
    head_bytes = _HEAD_BYTES + _SECRET_BYTES * int.from_bytes(sealed[:1])
    if len(sealed) < head_bytes + _TAG_BYTES:
        return None
    key, head, body = sealed[1:_HEAD_BYTES], sealed[:head_bytes], sealed[head_bytes:]
    context, own = address.encode() + key, SigningKey(seed).to_curve25519_private_key()
    try:
        shared = bindings.crypto_scalarmult(bytes(own), key)
    except CryptoError:
        return None
    for at in range(_HEAD_BYTES, head_bytes, _SECRET_BYTES):
        secret = _mask(head[at : at + _SECRET_BYTES], context, shared, bytes(own.public_key))
        with suppress(CryptoError, UnicodeDecodeError):
            plain = bindings.crypto_aead_chacha20poly1305_ietf_decrypt(body, head, _NONCE, _key(context, secret))
            if _PLAIN.fullmatch(text := plain.decode()):
                return text
    return None


def _seal_with(address: Address, readers: Sequence[bytes], text: str, scalar: bytes, secret: bytes) -> bytes:
    if len(text.encode()) > (most := text_bytes_max(len(readers))) or not _PLAIN.fullmatch(text):
        raise ValueError(f"a letter to this citizen has 1 to {most} bytes, with no control character but line breaks")
    key = bindings.crypto_scalarmult_base(scalar)
    context, wraps = address.encode() + key, list[bytes]()
    for public in readers:
        # An owner can list bytes that are no key, and nobody could read with those.
        with suppress(CryptoError):
            reader = bindings.crypto_sign_ed25519_pk_to_curve25519(public)
            wraps.append(_mask(secret, context, bindings.crypto_scalarmult(scalar, reader), reader))
    if not wraps:
        raise ValueError("this citizen has no key that could read a letter")
    head = bytes([len(wraps)]) + key + b"".join(wraps)
    return head + bindings.crypto_aead_chacha20poly1305_ietf_encrypt(text.encode(), head, _NONCE, _key(context, secret))


def _mask(secret: bytes, context: bytes, shared: bytes, reader: bytes) -> bytes:
    """Wraps a secret, or unwraps it."""
    pad = digest("letter-wrap", context + shared + reader)
    return bytes(one ^ other for one, other in zip(secret, pad, strict=False))


def _key(context: bytes, secret: bytes) -> bytes:
    return digest("letter", context + secret)
