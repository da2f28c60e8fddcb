//! The gate, beyond the first upgrade.

use super::{Story, motions::replace, newcomer};
use hollowmere_governance::{
    builds::{Builds, Readiness::*},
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

#[test]
fn a_seat_pledges_only_while_it_sees_a_quorum_and_knows_of_no_seat_that_went_back() {
    let (mut story, first) = (Story::founded(4, Origin::New), Upgrade::CORRECTED_COUNTING);
    let keys = Vec::from_iter(story.committee.founding.witnesses.iter().map(|it| it.ed25519));
    let mut builds = Builds::new(keys[3], SECOND);
    let mut sees = |story: &Story, links: &[(usize, Upgrade)]| {
        let (tick, founding) = (story.header.tick, &story.committee.founding);
        builds.handle_links(&Vec::from_iter(links.iter().map(|&(at, it)| (keys[at], it))), tick);
        let all = builds.readiness(&story.world, tick.next(), founding);
        (builds.to_pledge(&story.world, tick.next(), founding), all[0], all[3])
    };
    assert_eq!(sees(&story, &[(1, first)]), (first, Awaited, Withholding));
    assert_eq!(sees(&story, &[(0, first), (1, first)]), (SECOND, Awaited, Withholding));

    // A seat that has pledged since it was last seen holds nothing up, and nor do lost links.
    story.pledge_to(0..1, 0, SECOND);
    story.pledge_to(3..4, 0, SECOND);
    assert_eq!(sees(&story, &[]), (SECOND, Pledged, Pledged));

    let others = [(1, SECOND), (2, SECOND)];
    assert_eq!(sees(&story, &[(0, first), others[0], others[1]]), (first, GoneBack, Pledged));
    story.idle_until(story.header.tick + 2);
    assert_eq!(sees(&story, &others), (first, GoneBack, Pledged));
    assert_eq!(sees(&story, &[(0, SECOND)]), (SECOND, Pledged, Pledged));
}

#[test]
fn the_link_of_a_killed_old_build_does_not_outweigh_its_successors_pledge() {
    let (mut story, first) = (Story::founded(4, Origin::New), Upgrade::CORRECTED_COUNTING);
    let keys = Vec::from_iter(story.committee.founding.witnesses.iter().map(|it| it.ed25519));
    let mut builds = Builds::new(keys[3], SECOND);
    builds.handle_links(&[(keys[0], first)], story.header.tick);
    story.idle_until(story.header.tick + 2);
    story.pledge_to(0..1, 0, SECOND);
    story.idle_until(story.header.tick + 7);
    builds.handle_links(&[(keys[0], first)], story.header.tick);
    builds.handle_links(&[], story.header.tick);
    let all = builds.readiness(&story.world, story.header.tick.next(), &story.committee.founding);
    assert_eq!(all[0], Pledged);
}
