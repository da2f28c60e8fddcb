//! What actions cost, and what makes a certificate.

use hollowmere_protocol::{
    Action, Certificate, CertificateError, Domain, Epoch, Hash, Header, Inputs, Signers, Tick,
    encode,
    keys::{Namespace, SecretKey},
};
use hollowmere_testing::TestCommittee;

#[test]
fn an_action_counts_for_its_tag_s_price_and_pays_for_all_its_bytes() {
    let (founding, key) = (TestCommittee::of(4).founding, SecretKey::from_seed(&[1; 32]));
    let sign = |verb: Vec<u8>| Action::sign(&founding, &key, 0, 0, Tick(0), verb.into());
    assert_eq!([0x00, 0x1f, 0x20, 0xff].map(|tag| sign(vec![tag]).work()), [1, 1, 2, 8]);
    assert_eq!([0, 36, 37, 256].map(|length| sign(vec![0; length]).work()), [1, 1, 2, 3]);
    for length in 0..=Action::VERB_BYTES_MAX {
        let action = sign(vec![0; length]);
        assert!(encode(&action).len() <= action.work() * Action::BYTES_PER_WORK);
    }
}

#[test]
fn only_a_quorum_on_this_very_header_certifies() {
    let committee = TestCommittee::of(64);
    let founding = &committee.founding;
    let header = Header { tick: Tick(7), ..founding.first_header() };
    assert!(committee.certificate(header, 21..64).verify(founding).is_ok());

    let too_few = committee.certificate(header, 22..64);
    let error = CertificateError::TooFewSigners { tick: Tick(7), signer_count: 42 };
    assert_eq!(too_few.clone().verify(founding), Err(error));

    let forged = Err(CertificateError::Forged { tick: Tick(7) });
    let padded =
        Certificate { signers: Signers::new(founding.committees.founders(), 21..64), ..too_few };
    assert_eq!(padded.verify(founding), forged);
    let mut altered = committee.certificate(header, 0..64);
    altered.header.entities = Hash([1; 32]);
    assert_eq!(altered.verify(founding), forged);
}

/// See `docs/reference/assumptions.md`.
#[test]
fn a_quorum_of_old_keys_deceives_only_a_client_that_knows_no_later_committee() {
    let (thief, mut world) = (TestCommittee::of(64), TestCommittee::of(64));
    world.hand_over(0, Tick(300));
    let header = Header { tick: Tick(400), ..thief.founding.first_header() };
    let [too_few, enough] = [42, 43].map(|count| thief.certificate(header, 0..count));
    let new_client = world.founding.fresh();
    assert!(too_few.verify(&new_client).is_err());
    assert!(enough.clone().verify(&new_client).is_ok());
    assert!(enough.verify(&world.founding).is_err());
}

#[test]
fn the_founders_cannot_certify_for_another_epoch() {
    let committee = TestCommittee::of(4);
    let (tick, epoch) = (Tick(7), Epoch(1));
    let header = Header { tick, epoch, ..committee.founding.first_header() };
    let verified = committee.certificate(header, 0..4).verify(&committee.founding);
    assert_eq!(verified, Err(CertificateError::UnknownEpoch { tick, epoch }));
}

/// Pins the bytes of `docs/reference/protocol.md`, "Inputs and chance".
#[test]
fn a_seed_counts_for_its_own_tick_and_only_beside_actions() {
    let committee = TestCommittee::of(4);
    let (founding, seed) = (&committee.founding, Some(committee.tick_seed(2, Tick(7))));
    let action = Action::sign(founding, &SecretKey::from_seed(&[1; 32]), 0, 0, Tick(7), "".into());
    let bare = Inputs::new(vec![action.clone()]);
    let (seeded, empty) = (bare.clone().with_seed(seed), Inputs::default().with_seed(seed));
    let is_true = [&seeded, &empty, &bare].map(|it| it.has_true_seed(founding, Tick(7)));
    assert_eq!(is_true, [true, true, false]);
    assert!(!seeded.has_true_seed(founding, Tick(8)));
    assert_ne!(seeded.root(), bare.root());

    let namespace = Namespace::new("hollowmere/seed", &founding.id());
    let signature = committee.keys[2].sign_bls(&namespace, &7u64.to_le_bytes());
    let tail = [&[1, 2, 0][..], &signature.0].concat();
    assert_eq!(encode(&seeded), [encode(&vec![action]), tail.clone()].concat());
    let hashed = [&founding.id().0[..], &7u64.to_le_bytes(), &tail].concat();
    assert_eq!(
        seeded.chance(founding.id(), Tick(7)),
        Domain::named("hollowmere/chance").hash(&hashed)
    );
}
