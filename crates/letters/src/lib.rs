//! Encrypts a letter so that only its recipient's keys can read it. `docs/reference/social.md` has the bytes.
//!
//! The text is under ChaCha20-Poly1305, with a secret that is drawn for this letter. That secret is wrapped for each
//! reader by X25519, between a key of this letter and the reader's Ed25519 key in its Montgomery form. So a player
//! keeps no further key, and a key that is revoked gets no further letter.
//!
//! Every hash includes the world, the writer and the recipient. The rules record who posted a letter, so a copy that
//! another citizen posts does not open.

use aws_lc_rs::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey},
    digest::{SHA512, digest},
};
use curve25519_dalek::{MontgomeryPoint, edwards::CompressedEdwardsY};
use hollowmere_protocol::{Domain, EntityId, Hash, account::Account, keys::PublicKey};
use hollowmere_social::SEALED_BYTES_MAX;

const SECRET_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
/// The number of readers, and the letter's public key.
const HEAD_BYTES: usize = 33;

/// Whose letter this is.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    pub world: Hash,
    pub from: EntityId,
    pub to: EntityId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(
        "a letter to this citizen has 1 to {0} bytes, with no control character but line breaks"
    )]
    BadText(usize),
    #[error("this citizen has no key that could read a letter")]
    NoReader,
}

/// The keys to which letters for this account go: its owners', and not those that it gave to bots.
pub fn readers(account: &Account) -> Vec<PublicKey> {
    let owners = account.keys.iter().filter(|key| key.owner && key.revoked_at.is_none());
    owners.map(|key| key.public).collect()
}

pub fn text_bytes_max(reader_count: usize) -> usize {
    (SEALED_BYTES_MAX - HEAD_BYTES - TAG_BYTES).saturating_sub(SECRET_BYTES * reader_count)
}

pub fn seal(address: Address, readers: &[PublicKey], text: &str) -> Result<Vec<u8>, Error> {
    seal_with(address, readers, text, rand::random(), rand::random())
}

/// `None` unless the letter was sealed at this address for the key with this Ed25519 `seed`, and holds plain text.
pub fn open(address: Address, seed: &[u8; 32], sealed: &[u8]) -> Option<String> {
    let (&[count, public @ ..], rest) = sealed.split_first_chunk::<HEAD_BYTES>()?;
    let (wraps, body) = rest.split_at_checked(SECRET_BYTES * usize::from(count))?;
    let head = &sealed[..HEAD_BYTES + wraps.len()];

    let scalar = *digest(&SHA512, seed).as_ref().first_chunk().expect("it has 64 bytes");
    let context = context(address, &public);
    let shared = MontgomeryPoint(public).mul_clamped(scalar);
    let pad = pad(&context, shared, MontgomeryPoint::mul_base_clamped(scalar))?;
    wraps.as_chunks().0.iter().find_map(|&wrap| {
        let (cipher, mut body) = (cipher(&context, xor(wrap, pad)), body.to_vec());
        let text = cipher.open_in_place(nonce(), Aad::from(head), &mut body).ok()?;
        str::from_utf8(text).ok().filter(|text| is_plain(text)).map(String::from)
    })
}

/// Each key encrypts one text.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

fn seal_with(
    address: Address,
    readers: &[PublicKey],
    text: &str,
    scalar: [u8; 32],
    secret: [u8; SECRET_BYTES],
) -> Result<Vec<u8>, Error> {
    let bytes_max = text_bytes_max(readers.len());
    if text.len() > bytes_max || !is_plain(text) {
        return Err(Error::BadText(bytes_max));
    }
    let public = MontgomeryPoint::mul_base_clamped(scalar).0;
    let context = context(address, &public);
    // An owner can list bytes that are no key, and nobody could read with those.
    let wrap = |reader: &PublicKey| {
        let reader = CompressedEdwardsY(reader.0).decompress()?.to_montgomery();
        Some(xor(secret, pad(&context, reader.mul_clamped(scalar), reader)?))
    };
    let wraps = Vec::from_iter(readers.iter().filter_map(wrap));
    if wraps.is_empty() {
        return Err(Error::NoReader);
    }
    let head = [&[wraps.len() as u8][..], &public, wraps.as_flattened()].concat();
    Ok(encrypt(head, &cipher(&context, secret), text.as_bytes()))
}

fn encrypt(head: Vec<u8>, cipher: &LessSafeKey, text: &[u8]) -> Vec<u8> {
    let mut body = text.to_vec();
    cipher.seal_in_place_append_tag(nonce(), Aad::from(&head), &mut body).expect("it is short");
    [head, body].concat()
}

/// The rules cannot look into a letter, so its reader keeps out what could steer a terminal.
fn is_plain(text: &str) -> bool {
    !text.is_empty() && !text.chars().any(|it| it.is_control() && it != '\n')
}

fn context(Address { world, from, to }: Address, public: &[u8; 32]) -> Vec<u8> {
    [&world.0[..], &from.to_le_bytes(), &to.to_le_bytes(), public].concat()
}

/// `None` if a key of small order has made the shared point one that anybody knows.
fn pad(context: &[u8], shared: MontgomeryPoint, reader: MontgomeryPoint) -> Option<[u8; 16]> {
    let hash =
        Domain::named("hollowmere/letter-wrap").hash(&[context, &shared.0, &reader.0].concat());
    hash.0.first_chunk().copied().filter(|_| shared != MontgomeryPoint([0; 32]))
}

fn cipher(context: &[u8], secret: [u8; SECRET_BYTES]) -> LessSafeKey {
    let key = Domain::named("hollowmere/letter").hash(&[context, &secret].concat());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("it has 32 bytes"))
}

fn xor(one: [u8; SECRET_BYTES], other: [u8; SECRET_BYTES]) -> [u8; SECRET_BYTES] {
    std::array::from_fn(|at| one[at] ^ other[at])
}

#[cfg(test)]
mod tests;
