//! A length that a player or a peer claims, and does not back with bytes, costs memory only in
//! proportion to the bytes that did come.

use hollowmere_protocol::{
    Action, Certificate, FateProof, PageProof, TickRecord, WorldParams,
    account::{Account, AccountVerb},
    api, decode,
};
use hollowmere_rules::{Outcome, Page, Record, Sight, Verb};
use hollowmere_state::catch_up;
use hollowmere_testing::{
    Deed,
    replica::{self, Replica, Setup},
};

/// Room for an error's message.
const SLACK_BYTES: u64 = 512;

#[test]
fn no_decoder_allocates_for_a_length_that_the_bytes_do_not_back() {
    type Decoder = fn(&[u8]) -> bool;
    let decoders: [(&str, Decoder); 18] = [
        ("verb", |it| Verb::decode(it).is_some()),
        ("account verb", |it| AccountVerb::decode(it).is_some()),
        ("account", |it| Account::of_record(it).is_some()),
        ("outcome", |it| Outcome::decode(it).is_some()),
        ("record", |it| Record::decode(it).is_some()),
        ("sight", |it| Sight::decode(it).is_some()),
        ("page", |it| Page::decode(it).is_some()),
        ("request", |it| decode::<api::Request>(it).is_ok()),
        ("reply", |it| decode::<api::Reply>(it).is_ok()),
        ("forwarded actions", |it| decode::<Vec<Action>>(it).is_ok()),
        ("certificate", |it| decode::<Certificate>(it).is_ok()),
        ("tick record", |it| decode::<TickRecord>(it).is_ok()),
        ("fate proof", |it| decode::<FateProof>(it).is_ok()),
        ("page proof", |it| decode::<PageProof>(it).is_ok()),
        ("ordering message", |it| decode::<hollowmere_ordering::message::Message>(it).is_ok()),
        ("witness message", |it| decode::<hollowmere_witness::message::Message>(it).is_ok()),
        ("snapshot request", |it| decode::<catch_up::Request>(it).is_ok()),
        ("snapshot answer", |it| decode::<catch_up::Answer>(it).is_ok()),
    ];
    let mut costly = Vec::new();
    for (name, decoder) in decoders {
        let mut most = 0;
        // Zeros are empty lists and first variants, so the claim meets each length field in turn.
        // A count of 1 after the tag leads into a list's first item. Two verbs with texts have high tags.
        for tag in (0..16).chain([0x83, 0xe0]) {
            for head in [&[tag][..], &[tag, 1, 0, 0, 0]] {
                for zeros in 0..400 {
                    for claim in [4096, 1 << 20, u32::MAX] {
                        let bytes = [head, &vec![0; zeros], &claim.to_le_bytes()].concat();
                        let cost = allocation_counter::measure(|| _ = decoder(&bytes)).bytes_total;
                        most = most.max(cost);
                        if cost > 64 * bytes.len() as u64 + SLACK_BYTES {
                            costly.push(name);
                        }
                    }
                }
            }
        }
        println!("{name}: at most {most} bytes");
    }
    costly.dedup();
    assert_eq!(costly, [""; 0]);
}

#[test]
fn the_sparsest_true_message_still_decodes() {
    let lacking = hollowmere_protocol::encode(&catch_up::Answer::Pages(vec![None; 100_000]));
    assert!(decode::<catch_up::Answer>(&lacking).is_ok());
}

#[test]
fn a_verb_that_claims_a_mebibyte_costs_a_tick_no_more_than_other_junk() {
    const ACTIONS: u32 = 18_000;
    let committee = replica::committee(&WorldParams::derive(1, 100, 1000, 1), 1);
    let cost_of = |verb: Vec<u8>| {
        let deed = |number: u32| {
            let (citizen, sequence) = (number % 100, number.into());
            Deed {
                citizen,
                key: hollowmere_protocol::keys::PublicKey([1; 32]),
                sequence,
                expiry: 9,
                verb: verb.clone(),
            }
        };
        let inputs = replica::inputs((0..ACTIONS).map(deed));
        // With one thread the tick runs on this one, whose allocations are counted.
        let mut replica = Replica::new(committee.clone(), Setup::PLAIN);
        let started = std::time::Instant::now();
        let cost = allocation_counter::measure(|| drop(replica.advance(&inputs))).bytes_total;
        println!(
            "{verb:02x?}: {} bytes an action, {:?}",
            cost / u64::from(ACTIONS),
            started.elapsed()
        );
        cost / u64::from(ACTIONS)
    };
    let (junk, claim) = (cost_of(vec![99; 5]), cost_of(vec![0x83, 0, 0, 0x10, 0]));
    assert!(junk > 0 && claim < junk + SLACK_BYTES, "{claim} bytes against {junk}");
}
