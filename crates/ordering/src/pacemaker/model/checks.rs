//! Which setups the model explores, and what each must show.

use super::*;

fn tell(Outcome(effect): &Outcome) -> Option<String> {
    let vote = |vote: Vote| match vote {
        Vote::Notarize(view, it) => {
            format!("notarize({view}, by {}, on {}, cut {})", it.leader, it.parent, it.cut.0[0])
        }
        Vote::Finalize(view, _) => format!("finalize({view})"),
        Vote::Nullify(view) => format!("nullify({view})"),
    };
    let name = |message: &Message| match *message {
        Message::Proposal(view, it) => {
            format!("propose({view}, on {}, cut {})", it.parent, it.cut.0[0])
        }
        Message::Vote(it) => vote(it),
        Message::Quorum(it) => format!("quorum to {}", vote(it)),
        other => format!("{other:?}"),
    };
    let [told, sent] = [&effect.told, &effect.sent].map(|it| Vec::from_iter(it.iter().map(name)));
    let (ms, me, reason) = (effect.at.as_ms(), effect.witness.pacemaker.me, effect.gave_up);
    (!sent.is_empty())
        .then(|| format!("{ms} ms: {me} is told {told:?}, and says {sent:?} {reason:?}"))
}

/// The breaches that the checker found, and the longest that the last term took, in ms. That counts
/// from when the first witness began it, or the tick fell due, until the first saw it over.
fn check(setups: impl IntoIterator<Item = Setup>) -> (Vec<&'static str>, u64) {
    let TestCommittee { founding, keys } = TestCommittee::of(4);
    let tickets =
        (0..4).map(|view| Ticket::sign(founding.committees.newest(), &keys[0], View(view)));
    let mut tickets = Vec::from_iter(tickets.map(|ticket| (ticket.lot(), ticket)));
    tickets.sort_by_key(|(lot, _)| *lot);
    let (mut breaches, slowest_ms) = (BTreeSet::new(), Arc::<AtomicU64>::default());
    for setup in setups {
        println!("{setup:?} in the line {:?}", founding.leaders);
        let model = Liveness {
            founding: founding.in_first_epoch(),
            setup,
            cheat: founding.leaders[setup.cheat],
            tickets: tickets.clone().into(),
            outcomes: Outcomes::new(),
            reactions: Outcomes::new(),
            slowest_ms: slowest_ms.clone(),
        };
        breaches.extend(explore(model, tell));
    }
    assert!(breaches.remove(ENDS));
    (Vec::from_iter(breaches), slowest_ms.load(Ordering::Relaxed))
}

const PLAIN: Setup = Setup {
    rule: Rule::Shipped,
    cheat: 3,
    is_mute: false,
    past: Past::Tenure,
    fails: false,
    is_hurried: false,
    deaf: None,
    lots: [0, 1, 2, 3],
    repeats: [false; 4],
    messages_max: None,
};

/// Every place of the cheat and every order of the lots, after a term that fails.
fn every_draw(past: Past) -> impl Iterator<Item = Setup> {
    let orders = (0..256).map(|digits| [0, 2, 4, 6].map(|shift| digits >> shift & 3));
    let orders = orders.filter(|lots| BTreeSet::from(*lots).len() == 4);
    orders.flat_map(move |lots| {
        (0..4).map(move |cheat| Setup { cheat, past, fails: true, lots, ..PLAIN })
    })
}

/// A draw whose best bid is honest, after a term in which the cheat could propose nothing.
const DRAW: Setup = Setup { cheat: 2, past: Past::NoTenure, fails: true, ..PLAIN };

#[test]
fn an_honest_leader_is_never_given_up_though_one_voter_misses_its_proposal() {
    let setups = [None, Some(2)].map(|deaf| [1, 3].map(|cheat| Setup { cheat, deaf, ..PLAIN }));
    assert_eq!(check(setups.concat()), (vec![], 400));
}

#[test]
fn a_cheating_leader_makes_the_tick_final_or_loses_its_term() {
    assert_eq!(check([Setup { cheat: 0, ..PLAIN }]), (vec![], 1_000));
}

#[test]
fn an_honest_heir_succeeds_an_honest_leader() {
    assert_eq!(check([Setup { fails: true, ..PLAIN }]), (vec![], 300));
}

#[test]
fn a_mute_witness_costs_no_term_whatever_its_place_and_lot() {
    let setups = [Past::Tenure, Past::NoTenure, Past::HeirsTerm].into_iter().flat_map(every_draw);
    assert_eq!(check(setups.map(|setup| Setup { is_mute: true, ..setup })), (vec![], 560));
}

#[test]
fn a_hurried_term_succeeds_with_an_honest_heir_and_beside_a_mute_witness() {
    assert_eq!(check([Setup { fails: true, is_hurried: true, ..PLAIN }]), (vec![], 300));
    let setups = [Past::Tenure, Past::NoTenure, Past::HeirsTerm].into_iter().flat_map(every_draw);
    let setups = setups.map(|setup| Setup { is_mute: true, is_hurried: true, ..setup });
    assert_eq!(check(setups), (vec![], 560));
}

/// Without the hurry it can take 1,100 ms.
#[test]
fn a_cheat_with_the_best_bid_wastes_little_of_a_hurried_term() {
    let setups = [[false; 4], [true; 4], [true, false, false, false]].map(|repeats| {
        let setup = Setup { cheat: 1, repeats, messages_max: Some(2), is_hurried: true, ..DRAW };
        [Past::Tenure, Past::NoTenure].map(|past| Setup { past, ..setup })
    });
    assert_eq!(check(setups.concat()), (vec![KEEPS_HONEST_LEADER], 660));
}

#[test]
fn a_draw_succeeds_if_its_best_bid_is_honest_and_in_time() {
    let setups = [[0, 1, 2, 3], [0, 1, 3, 2]].map(|lots| Setup { lots, ..DRAW });
    assert_eq!(check(setups), (vec![], 560));
}

#[test]
fn a_replaced_cheat_does_not_win_the_draw_though_its_lot_is_the_lowest() {
    assert_eq!(check([Setup { cheat: 0, messages_max: Some(3), ..DRAW }]), (vec![], 560));
}

/// A known miss. The cheat lets one witness begin early, and that one backs before the best bid is in.
#[test]
fn a_cheat_can_split_a_draw_whose_best_bid_is_honest() {
    let setup = Setup { cheat: 1, past: Past::HeirsTerm, messages_max: Some(4), ..DRAW };
    assert_eq!(check([setup]), (vec![BEST_BID_WINS, KEEPS_HONEST_LEADER], 1_090));
}

/// A known miss. The heir bids again on a notarization that comes late, and voters choose at once.
#[test]
fn a_cheating_leader_can_spoil_its_honest_heirs_term() {
    let setup = Setup { cheat: 0, fails: true, messages_max: Some(3), ..PLAIN };
    assert_eq!(check([setup]), (vec![BEST_BID_WINS, KEEPS_HONEST_LEADER], 800));
}

/// A known miss. The cheat splits the draw, and has an honest bid notarized after a voter has nullified.
#[test]
fn a_cheat_with_the_best_bid_can_leave_the_blame_for_its_term_with_an_honest_leader() {
    let setups = [[false; 4], [true; 4], [true, false, false, false]].map(|repeats| {
        let setup = Setup { cheat: 1, repeats, messages_max: Some(2), ..DRAW };
        [Past::Tenure, Past::NoTenure].map(|past| Setup { past, ..setup })
    });
    assert_eq!(check(setups.concat()), (vec![KEEPS_HONEST_LEADER], 1_100));
}

#[test]
fn the_model_splits_a_draw_if_witnesses_back_at_once() {
    let setup = Setup { rule: Rule::BacksAtOnce, messages_max: Some(2), ..DRAW };
    assert!(check([setup]).0.contains(&BEST_BID_WINS));
}

#[test]
fn the_model_gives_an_honest_leader_up_if_nobody_follows_the_votes() {
    let setup = Setup { rule: Rule::FollowsNoVotes, deaf: Some(2), ..PLAIN };
    assert!(check([setup]).0.contains(&KEEPS_HONEST_LEADER));
}

#[test]
fn the_model_gives_an_honest_leader_up_if_one_complaint_is_enough() {
    let setup = Setup { rule: Rule::OneComplaintIsEnough, ..PLAIN };
    assert!(check([setup]).0.contains(&KEEPS_HONEST_LEADER));
}

#[test]
fn the_model_overstays_a_term_if_a_leaders_messages_put_its_deadlines_off() {
    let setup =
        Setup { rule: Rule::PulsesPutDeadlinesOff, cheat: 0, messages_max: Some(0), ..PLAIN };
    assert!(check([setup]).0.contains(&TERMS_END));
}
