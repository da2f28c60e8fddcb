//! The gate, beyond the first upgrade.

use super::{Story, motions::replace, newcomer};
use hollowmere_governance::{
    election::Consent,
    pledges::Statement,
    upgrades::{UPGRADES_ID, Upgrades, first_ticks},
};
use hollowmere_protocol::{HANDOVER_ID, Tick, Upgrade, WitnessId, pledge::Pledge};
use hollowmere_state::Origin;
use std::ops::Range;

const SECOND: Upgrade = Upgrade(2);

impl Story {
    fn pledge_to(&mut self, seats: Range<WitnessId>, sequence: u64, upgrade: Upgrade) {
        let pledge = Pledge { nonce: Pledge::nonce_from(upgrade, u64::MAX), ..Pledge::default() };
        self.state(seats, sequence, Statement::Pledge(pledge));
    }
}

#[test]
fn upgrades_begin_in_their_order_and_each_needs_every_seats_newest_pledge() {
    let mut story = Story::of(4);
    story.pledge_to(0..4, 0, SECOND);
    assert_eq!(story.world.record(UPGRADES_ID), None, "6df7ebea would compute another state");
    story.pledge_to(0..4, 1, Upgrade::CORRECTED_COUNTING);
    story.pledge_to(0..3, 2, SECOND);
    story.pledge_to(0..1, 3, Upgrade::CORRECTED_COUNTING);
    story.pledge_to(3..4, 2, SECOND);
    assert_eq!(story.upgrades().newest, Upgrade::CORRECTED_COUNTING);
    story.pledge_to(0..1, 4, SECOND);
    assert_eq!(story.upgrades(), Upgrades { newest: SECOND, since: Tick(7) });
    let record = story.world.record(UPGRADES_ID);
    assert_eq!(Vec::from_iter(first_ticks(record.as_deref())), [Tick(3), Tick(7)]);
}

#[test]
fn a_newcomer_whose_build_lacks_an_upgrade_gets_no_seat_once_the_world_has_it() {
    let (mut story, (key, card)) = (Story::founded(4, Origin::New), newcomer(1));
    story.pledge_to(0..4, 0, SECOND);
    story.elect(0..3, &replace(3, 1));
    let counted = [Upgrade::CORRECTED_COUNTING, SECOND].map(|build| {
        let sequence = build.consent_sequence(story.header.tick + 50);
        story.tick(vec![story.sign(&key, HANDOVER_ID, sequence, Consent::verb(&card))])
    });
    assert_eq!(counted, [0, 1]);
}

#[test]
fn a_seat_names_the_next_upgrade_only_if_its_build_has_it() {
    let world = Upgrades { newest: SECOND, since: Tick(1) };
    assert_eq!([2, 3, 9].map(|build| world.to_pledge(Upgrade(build)).0), [2, 3, 3]);
}
