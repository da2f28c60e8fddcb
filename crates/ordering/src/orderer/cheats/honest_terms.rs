//! What cheats can do to an honest leader's term, by way of the bounds on what a voter fetches.

use super::*;

/// Where near cheats skip pings, the term after 32 failed ones is the first that is long enough for
/// far witnesses. If its cut were empty, no action would ever be applied there.
#[test]
fn a_cheat_that_claims_nothing_does_not_keep_the_first_long_terms_cut_empty() {
    let is_named_after = |failed_terms| {
        let mut honest = Honest::among(4);
        let [owner, other, cheat] = [0, 1, 2].map(|place| honest.scene.founding.leaders[place]);
        let batch = honest.scene.batch(owner, Head::default(), 1);
        honest.hear_batch(owner, &batch);
        let view = (1..failed_terms).fold(View(1), |view, _| honest.fail_a_term(view));
        for peer in [owner, other] {
            honest.hear(peer, Message::Holds(vec![(owner, vec![Claim::of(&batch, true)])], None));
        }
        honest.hear(cheat, Message::Holds(Vec::new(), None));
        honest.orderer.handle_nullified(view, Bytes::new(), honest.now.instant);
        honest.poll();
        let bid = honest.proposal.unwrap();
        assert_eq!(bid.view, next_term(view));
        bid.cut.heads[usize::from(owner)] == batch.head
    };
    assert_eq!([31, 32, 33, 64].map(is_named_after), [false, true, false, false]);
}

/// An honest leader names a cheat's batch, which all but this voter hold. The cheat does not vote.
fn votes_for_a_withheld_batch(wasted_bytes: usize) -> bool {
    let mut honest = Honest::among(4);
    let peers = honest.scene.founding.leaders[..3].to_vec();
    let (cheat, batch) = (peers[1], honest.scene.batch(peers[1], Head::default(), 1));
    // In place of some hundred terms in which the cheat led.
    honest.orderer.lanes[usize::from(cheat)].add_waste(0, wasted_bytes);
    honest.wait_until(600);
    for peer in peers {
        honest.hear(peer, Message::Holds(vec![(cheat, vec![Claim::of(&batch, true)])], None));
    }
    propose(&mut honest, View(1), 1, &[batch], false);
    honest.vote_count == 1
}

/// Known issue N34.
#[test]
#[should_panic(expected = "the honest term fails")]
fn wasted_batches_cost_an_honest_leader_no_vote() {
    assert!(votes_for_a_withheld_batch(WASTED_BYTES_MAX));
    assert!(votes_for_a_withheld_batch(WASTED_BYTES_MAX + 1), "the honest term fails");
}

/// The cheat spends its whole allowance on one branch here, and gives the leader another.
#[test]
fn a_forked_lane_costs_an_honest_leader_no_vote() {
    let mut honest = Honest::among(64);
    let founding = honest.scene.founding.clone();
    let (cheat, actions) = (founding.leaders[1], honest.scene.actions(founding.batch_work_max()));
    let [unasked, named] = [1, 2].map(|start| honest.branch(cheat, start, &actions));
    let share = honest.cut.shares(&founding)[usize::from(cheat)];
    honest.wait_until(600);
    unasked.iter().for_each(|batch| honest.hear_batch(cheat, batch));
    propose(&mut honest, View(1), 1, &named[..share / named[0].work], false);
    assert_eq!(honest.vote_count, 1);
}
