//! The checks for x86 processors that lack AVX-512 IFMA. There our main library falls back on
//! plain code, while this one has AVX2 and can reuse a key's point. Their verdicts are the same.

use super::{Namespace, PublicKey, Signature, Signed, from_array, verify_parsed};
use commonware_cryptography::{Verifier, ed25519};
use rand::CryptoRng;
use std::{
    collections::VecDeque,
    sync::{LazyLock, Mutex},
};

/// So the table holds 99% of 250,000 players' keys, and never takes more than 103 MB.
const KEYS_PER_PLACE: usize = 8;

/// Each key has one place, by its first two bytes, from which a new key pushes out the oldest.
type Points = Vec<Mutex<VecDeque<ed25519::PublicKey>>>;
static POINTS: LazyLock<Points> =
    LazyLock::new(|| (0..=u16::MAX).map(|_| Mutex::default()).collect());

pub fn is_quicker() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

pub fn verify(
    key: &PublicKey,
    namespace: &Namespace,
    message: &[u8],
    signature: &Signature,
) -> bool {
    point_of(key).is_some_and(|key| key.verify(&namespace.0, message, &from_array(&signature.0)))
}

pub fn verify_all(signed: &[Signed], rng: &mut impl CryptoRng) -> bool {
    let parsed: Option<Vec<(&Signed, ed25519::PublicKey, ed25519::Signature)>> = signed
        .iter()
        .map(|one| Some((one, point_of(&one.key)?, from_array(&one.signature.0))))
        .collect();
    parsed.is_some_and(|parsed| verify_parsed(&parsed, rng))
}

fn point_of(key: &PublicKey) -> Option<ed25519::PublicKey> {
    let place = &POINTS[usize::from(u16::from_le_bytes([key.0[0], key.0[1]]))];
    let mut known = place.lock().expect("no holder panics");
    if let Some(point) = known.iter().find(|point| point[..] == key.0) {
        return Some(point.clone());
    }
    let point = key.for_commonware()?;
    known.truncate(KEYS_PER_PLACE - 1);
    known.reserve_exact(1);
    known.push_front(point.clone());
    Some(point)
}
