//! The only module that names the signature libraries.
//!
//! Ed25519 follows ZIP-215, so single checks, batch checks and browsers agree on every signature.
//! A key signs `length of namespace (one byte) || namespace || message`. BLS is BLS12-381 with
//! signatures in G1 and proofs of possession.

mod verdicts;
mod without_ifma;

use crate::{Domain, Hash, encoding::hex_array};
use blst::{BLST_ERROR::BLST_SUCCESS, min_sig};
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
pub use verdicts::share_verdicts_on_this_thread;

hex_array!(PublicKey, 32);
hex_array!(Signature, 64);
hex_array!(BlsPublicKey, 96);
hex_array!(BlsSignature, 48);

const BLS_SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BLS_POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// What a signature is for, and in which world.
#[derive(Clone)]
pub struct Namespace(Vec<u8>);

impl Namespace {
    pub fn new(purpose: &str, world: &Hash) -> Self {
        Self([purpose.as_bytes(), &world.0].concat())
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Clone)]
pub struct SecretKey {
    key: signing::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key: signing::SigningKey = from_array(seed);
        let public = PublicKey(to_array(&key.verifying_key()));
        Self { key, public }
    }

    /// A founding citizen's key. Anyone can derive it: founding citizens are the bots of trial worlds.
    pub fn of_founding_citizen(world_seed: u64, citizen: crate::EntityId) -> Self {
        Self::from_seed(&Domain::named("hollowmere/bot").hash_encoded(&(world_seed, citizen)).0)
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, namespace: &Namespace, message: &[u8]) -> Signature {
        Signature(to_array(&self.key.sign(&namespace.0, message)))
    }
}

impl PublicKey {
    pub fn verify(&self, namespace: &Namespace, message: &[u8], signature: &Signature) -> bool {
        if without_ifma::is_quicker() {
            without_ifma::verify(self, namespace, message, signature)
        } else {
            self.verify_anywhere(namespace, message, signature)
        }
    }

    fn verify_anywhere(
        &self,
        namespace: &Namespace,
        message: &[u8],
        signature: &Signature,
    ) -> bool {
        let key: signing::VerifyingKey = from_array(&self.0);
        key.verify(&namespace.0, message, &from_array(&signature.0))
    }
}

/// One signature among many to be checked together.
pub struct Signed<'a> {
    pub namespace: &'a Namespace,
    pub message: &'a [u8],
    pub key: PublicKey,
    pub signature: Signature,
}

/// True only if all are valid. `rng` must be unpredictable to the signers.
pub fn verify_all(signed: &[Signed], rng: &mut impl CryptoRng) -> bool {
    let one_by_one =
        || signed.iter().all(|it| it.key.verify(it.namespace, it.message, &it.signature));
    if signed.len() < 3 {
        return one_by_one();
    }
    // So that a simulation draws the same numbers on any processor.
    let rng = &mut StdRng::from_rng(rng);
    if without_ifma::is_quicker() {
        without_ifma::verify_all(signed, rng)
    } else if signed.len() < 5 {
        // This library's smallest pool costs as much as five single checks.
        one_by_one()
    } else {
        verify_batch(signed, rng)
    }
}

fn verify_batch(signed: &[Signed], rng: &mut impl CryptoRng) -> bool {
    let parsed: Vec<(&Signed, signing::VerifyingKey, signing::Signature)> = signed
        .iter()
        .map(|one| (one, from_array(&one.key.0), from_array(&one.signature.0)))
        .collect();
    verify_parsed(&parsed, rng)
}

/// Both libraries take a batch in the same form, each with its own types of key and signature.
fn verify_parsed<Key: BatchVerifier>(
    parsed: &[(&Signed, Key, Key::Signature)],
    rng: &mut impl CryptoRng,
) -> bool {
    Key::verify_batch(
        rng,
        parsed,
        |_, (one, public_key, signature)| BatchEntry {
            namespace: &one.namespace.0,
            message: one.message,
            public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

fn from_array<T: DecodeExt<()> + commonware_codec::Read<Cfg = ()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("points are parsed when they are used")
}

fn to_array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.try_into().expect("the length is the type's")
}

/// A witness's two keys, both from one seed: Ed25519 for links, batches and votes, BLS for attestations.
#[derive(Clone)]
pub struct WitnessKey {
    ed25519_seed: [u8; 32],
    ed25519: SecretKey,
    bls: min_sig::SecretKey,
}

impl WitnessKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let ed25519_seed = Domain::named("hollowmere/witness/ed25519").hash(seed).0;
        let bls_seed = Domain::named("hollowmere/witness/bls").hash(seed).0;
        let bls = min_sig::SecretKey::key_gen(&bls_seed, &[]).expect("32 bytes are enough");
        Self { ed25519_seed, ed25519: SecretKey::from_seed(&ed25519_seed), bls }
    }

    pub fn ed25519(&self) -> &SecretKey {
        &self.ed25519
    }

    /// For the transport and the ordering engine, which have a key type of their own.
    pub fn ed25519_for_commonware(&self) -> commonware_cryptography::ed25519::PrivateKey {
        from_array(&self.ed25519_seed)
    }

    /// The same at every start, and known to nobody else.
    pub fn secret_number(&self) -> u64 {
        let hash = Domain::named("hollowmere/witness/secret").hash(&self.ed25519_seed);
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }

    pub fn card(&self, name: &str) -> crate::Card {
        let bls = BlsPublicKey(self.bls.sk_to_pk().compress());
        let possession = BlsSignature(self.bls.sign(&bls.0, BLS_POSSESSION_TAG, &[]).compress());
        crate::Card { name: name.to_owned(), ed25519: self.ed25519.public(), bls, possession }
    }

    pub fn sign_bls(&self, namespace: &Namespace, message: &[u8]) -> BlsSignature {
        BlsSignature(self.bls.sign(message, BLS_SIGNATURE_TAG, &namespace.0).compress())
    }
}

impl PublicKey {
    /// `None` if this is not a point on the curve.
    pub fn for_commonware(&self) -> Option<commonware_cryptography::ed25519::PublicKey> {
        DecodeExt::decode(commonware_codec::Copying(&self.0[..])).ok()
    }
}

/// A BLS key whose owner proved possession, so that it is safe to add to others.
#[derive(Clone)]
pub(crate) struct ProvenKey {
    bytes: BlsPublicKey,
    point: min_sig::PublicKey,
}

impl ProvenKey {
    pub(crate) fn new(key: &BlsPublicKey, possession: &BlsSignature) -> Option<Self> {
        let point = min_sig::PublicKey::key_validate(&key.0).ok()?;
        let key = Self { bytes: *key, point };
        possession.verify_tagged(&[&key], BLS_POSSESSION_TAG, &key.bytes.0).then_some(key)
    }
}

impl BlsSignature {
    /// Adds without checking: the check of the sum covers the subgroup too.
    pub fn sum<'a>(shares: impl IntoIterator<Item = &'a Self>) -> Option<Self> {
        let shares: Vec<&[u8]> = shares.into_iter().map(|share| &share.0[..]).collect();
        let sum = min_sig::AggregateSignature::aggregate_serialized(&shares, false).ok()?;
        Some(Self(sum.to_signature().compress()))
    }

    /// The signed bytes are `namespace || message`.
    pub(crate) fn verify(
        &self,
        keys: &[&ProvenKey],
        namespace: &Namespace,
        message: &[u8],
    ) -> bool {
        self.verify_tagged(keys, BLS_SIGNATURE_TAG, &[&namespace.0, message].concat())
    }

    fn verify_tagged(&self, keys: &[&ProvenKey], tag: &[u8], signed: &[u8]) -> bool {
        let inputs = keys.iter().map(|key| &key.bytes.0[..]).chain([tag, signed, &self.0]);
        verdicts::recall_or(inputs, || {
            let points: Vec<_> = keys.iter().map(|key| &key.point).collect();
            min_sig::Signature::uncompress(&self.0).is_ok_and(|sum| {
                sum.fast_aggregate_verify(true, signed, tag, &points) == BLST_SUCCESS
            })
        })
    }
}

#[cfg(test)]
mod outside_vectors;
