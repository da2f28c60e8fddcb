//! What actions cost, and what makes a certificate.

use hollowmere_protocol::{
    Action, Certificate, CertificateError, Epoch, Hash, Header, Signers, Tick, encode,
    keys::SecretKey,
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
    let padded = Certificate { signers: Signers::new(founding, 21..64), ..too_few };
    assert_eq!(padded.verify(founding), forged);
    let mut altered = committee.certificate(header, 0..64);
    altered.header.entities = Hash([1; 32]);
    assert_eq!(altered.verify(founding), forged);
}

#[test]
fn the_founders_cannot_certify_for_another_epoch() {
    let committee = TestCommittee::of(4);
    let (tick, epoch) = (Tick(7), Epoch(1));
    let header = Header { tick, epoch, ..committee.founding.first_header() };
    let verified = committee.certificate(header, 0..4).verify(&committee.founding);
    assert_eq!(verified, Err(CertificateError::UnknownEpoch { tick, epoch }));
}
