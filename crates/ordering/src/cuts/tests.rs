use super::*;
use crate::{
    lanes::{BatchBody, Claim},
    pace::Pace,
    testing::Scene,
};
use hollowmere_host::time::{Now, UnixMs};
use hollowmere_protocol::WitnessId;

/// Both clocks show the time since the founding.
fn at(ms: u64) -> Now {
    Now { instant: Instant::from_ms(ms), wall: UnixMs(ms) }
}

impl Scene {
    fn verdict(&self, cut: &Cut, ms: u64) -> &'static str {
        match judge(
            &self.founding,
            self.founding.committees.founders(),
            (&Cut::first(self.founding.committees.founders()), cut),
            &self.lanes,
            (Tick(0), Tick(0)),
            at(ms),
        ) {
            Verdict::Vote(_) => "vote",
            Verdict::Wait(wanted) if wanted.is_empty() => "wait",
            Verdict::Wait(_) => "fetch",
            Verdict::Refuse(why) => why,
        }
    }

    pub(super) fn proposer(&self) -> Proposer<'_> {
        let (founding, lanes) = (&self.founding, &self.lanes);
        let voters = founding.witness_ids().skip(1).collect();
        Proposer {
            founding,
            last_tick: Tick::MAX,
            lanes,
            peers: &self.peers,
            voters,
            is_bid: false,
            is_late: false,
            is_link_full: false,
            is_fetched: true,
            pace: Pace::default(),
        }
    }

    fn proposal(&self, ms: u64) -> Cut {
        self.proposer()
            .propose(&Cut::first(self.founding.committees.founders()), Tick(0), at(ms))
            .unwrap()
            .cut
    }

    fn closed(&self, cut: &Cut) -> Arc<ClosedCut> {
        let parent = Cut::first(self.founding.committees.founders());
        match close(&self.founding, &parent, cut, &self.lanes, Instant::default()) {
            Verdict::Vote(closed) => closed,
            _ => panic!("the cut is valid"),
        }
    }

    fn omitted(&self, cut: &Cut, ms: u64) -> Option<WitnessId> {
        let (closed, pace) = (self.closed(cut), Pace::default());
        omitted_lane(&self.founding, (cut, &closed), &self.lanes, pace, at(ms).instant)
    }

    fn hold_chain(&mut self, lane: WitnessId, length: usize, action_count: usize) -> Vec<Head> {
        let mut head = Head::default();
        let heads = (0..length).map(|_| {
            head = self.hold(lane, head, action_count);
            head
        });
        heads.collect()
    }

    fn claim(&mut self, lane: usize, head: Head, by: impl Iterator<Item = WitnessId>, ms: u64) {
        let claim = Claim { head, is_first_hand: true, size_kib: 1 };
        for from in by {
            self.lanes[lane].claims.add(from, vec![claim], at(ms).instant);
        }
    }
}

#[test]
fn no_tick_gets_a_vote_before_its_boundary_or_far_ahead_of_certification() {
    let scene = Scene::new();
    let cut = scene.proposal(600);
    assert_eq!([scene.verdict(&cut, 599), scene.verdict(&cut, 600)], ["wait", "vote"]);
    let a_day = 144_000 * 600;
    assert_eq!(scene.verdict(&scene.proposal(a_day), a_day), "vote");
    assert_eq!(scene.verdict(&Cut { closed: Tick(TICKS_AHEAD_MAX + 1), ..cut }, a_day), "wait");
}

#[test]
fn a_tick_is_due_from_its_boundary_or_from_when_certification_allows_it() {
    let (founding, mut due) = (Scene::new().founding, Due::default());
    due.record(Tick(0), Tick(0), at(0).instant);
    due.record(Tick(10), Tick(60), at(90_000).instant);
    let since = [3, 70, 80].map(|tick| due.since(&founding, Tick(tick), at(90_500)));
    assert_eq!(since, [at(1_800).instant, at(90_000).instant, Instant::MAX]);
}

#[test]
fn leaving_out_what_a_quorum_has_long_claimed_earns_a_vote_and_a_complaint() {
    let mut scene = Scene::new();
    let censored = scene.proposal(3_000);
    let head = scene.hold(2, Head::default(), 5);
    scene.claim(2, head, 0..2, 900);
    assert_eq!(scene.omitted(&censored, 9_000), None);
    scene.claim(2, head, 2..3, 1_400);
    assert_eq!([3_000, 3_010].map(|ms| scene.omitted(&censored, ms)), [None, Some(2)]);
    assert_eq!(scene.verdict(&censored, 3_000), "vote");
    assert_eq!(scene.omitted(&scene.proposal(3_000), 3_010), None);
}

#[test]
fn one_cheating_leader_cannot_hold_a_lane_of_13_below_its_part_of_the_peak() {
    let mut scene = Scene::with_share(13, 96_000 / 13);
    let heads = scene.hold_chain(2, 3, 18_000 / 13 / 3);
    let claims = heads.iter().map(|&head| Claim { head, is_first_hand: true, size_kib: 57 });
    for from in 0..13 {
        scene.lanes[2].claims.handle_report(from, claims.clone().collect(), at(0).instant);
    }
    let mut cut = scene.proposal(600);
    assert_eq!(scene.omitted(&cut, 9_000), None);
    cut.heads[2] = heads[1];
    assert_eq!(scene.omitted(&cut, 9_000), Some(2));
}

#[test]
fn either_branch_of_a_fork_satisfies_every_voter() {
    let mut scene = Scene::new();
    let [common, rare] = [1, 2].map(|count| scene.hold(2, Head::default(), count));
    scene.claim(2, common, 0..3, 0);
    let mut cut = scene.proposal(3_000);
    assert_eq!(cut.heads[2], common);
    cut.heads[2] = rare;
    assert_eq!(scene.omitted(&cut, 3_000), None);
}

#[test]
fn a_batch_is_fetched_before_the_vote_and_a_bad_one_is_never_voted_for() {
    let mut scene = Scene::new();
    let mut cut = scene.proposal(600);
    cut.heads[1] = scene.batch(1, Head::default(), 1).head;
    assert_eq!(scene.verdict(&cut, 600), "fetch");
    scene.lanes[1].reject(cut.heads[1]);
    assert_eq!(scene.verdict(&cut, 600), "a head does not extend its lane by good batches");
}

#[test]
fn a_leader_whose_link_is_full_names_nothing_that_it_might_have_to_pass_on() {
    let mut scene = Scene::new();
    let (head, first) =
        (scene.hold(3, Head::default(), 1), Cut::first(scene.founding.committees.founders()));
    let named = [false, true].map(|is_link_full| {
        let leader = Proposer { is_link_full, ..scene.proposer() };
        leader.propose(&first, Tick(0), at(600)).unwrap().cut.heads[3]
    });
    assert_eq!(named, [head, Head::default()]);
}

#[test]
fn a_lane_that_voters_had_to_fetch_needs_a_quorum_of_claims_and_so_does_a_bid() {
    let mut scene = Scene::new();
    let head = scene.hold(3, Head::default(), 1);
    let bidder = Proposer { is_bid: true, ..scene.proposer() };
    let bid = bidder
        .propose(&Cut::first(scene.founding.committees.founders()), Tick(0), at(600))
        .unwrap();
    assert_eq!(bid.cut.heads[3], Head::default());

    scene.lanes[3].owe(&head, (1..3).collect(), (1..2).collect());
    let passed_on = [1, 1, 3].map(|voter| scene.lanes[3].handle_asked(&head, voter));
    assert_eq!(passed_on, [true, false, false]);
    assert!(!scene.lanes[3].was_withheld(&head), "one asker may be lying");
    assert_eq!(scene.proposal(600).heads[3], head);
    scene.lanes[3].handle_asked(&head, 2);
    assert!(scene.lanes[3].was_withheld(&head));
    scene.peers.blame(3, hollowmere_network::Offence::WithheldBatch, at(0).instant);
    assert_eq!(scene.proposal(600).heads[3], Head::default());
    scene.claim(3, head, 0..3, 600);
    assert_eq!(scene.proposal(600).heads[3], head);
}

#[test]
fn a_leader_names_no_more_than_it_can_pass_on_and_a_hoarder_crowds_out_no_small_lane() {
    let mut scene = Scene::with_share(64, 2_048);
    let heads: Vec<_> = (0..64).map(|lane| if lane < 21 { 500 } else { 100 }).collect();
    let heads: Vec<_> =
        (0..).zip(heads).map(|(lane, count)| scene.hold(lane, Head::default(), count)).collect();
    let cut = scene.proposal(600);
    assert_eq!((&cut.heads[..21], &cut.heads[21..]), (&[Head::default(); 21][..], &heads[21..]));

    // Once it has settled, a batch costs the leader nothing.
    for (lane, &head) in heads.iter().enumerate() {
        scene.claim(lane, head, 0..43, 600);
    }
    assert_ne!(scene.proposal(1_300).heads, heads);
    assert_eq!(scene.proposal(1_350).heads, heads);
}

/// The last fifth of a tick at 200,000 actions a second, in lanes of which the busiest has four times its part.
#[test]
fn a_busy_world_s_last_batches_make_their_cut_and_the_leader_owes_no_more_for_that() {
    let mut scene = Scene::with_share(64, 5_000);
    let hold =
        |lane: WitnessId| scene.hold_chain(lane, 2, 560 / usize::from(lane / 2 + 1).isqrt())[1];
    let heads = Vec::from_iter((0..64).map(hold));
    let first = Cut::first(scene.founding.committees.founders());
    let Proposed { cut, relay_counts, .. } =
        scene.proposer().propose(&first, Tick(0), at(600)).unwrap();
    assert_eq!(cut.heads, heads);
    let closed = scene.closed(&cut);
    let mut owed = Vec::from_iter(closed.lanes.iter().zip(relay_counts).map(|(batches, count)| {
        assert!(count.is_none_or(|count| count >= 8));
        count.unwrap_or(63) * batches.iter().map(|batch| batch.bytes.len()).sum::<usize>()
    }));
    owed.sort_unstable();
    assert!(owed[43..].iter().sum::<usize>() <= scene.founding.capacity().pass_on_bytes());
}

/// A whole tick at 130,000 actions a second. Sixteen voters are catching up, and claim nothing.
#[test]
fn voters_that_lag_hold_back_no_usual_lane_but_one_far_above_the_median() {
    let mut scene = Scene::with_share(64, 5_000);
    let mut hold = |lane: WitnessId| {
        let heads = scene.hold_chain(lane, if lane == 0 { 6 } else { 3 }, 400);
        for &head in &heads[..heads.len() - 1] {
            scene.claim(lane.into(), head, 0..48, 600);
        }
        heads
    };
    let chains = Vec::from_iter((0..64).map(&mut hold));
    let first = Cut::first(scene.founding.committees.founders());
    let Proposed { cut, owed, relay_counts } =
        scene.proposer().propose(&first, Tick(0), at(600)).unwrap();
    assert_eq!(cut.heads[0], chains[0][3]);
    for lane in 1..64 {
        assert_eq!(cut.heads[lane], chains[lane][2]);
        let is_owed = Vec::from_iter(owed[lane].iter().map(|(_, voters)| voters.count() > 0));
        assert_eq!(is_owed, [false, false, true]);
        assert!(relay_counts[lane] >= Some(8));
    }
}

#[test]
fn waiting_actions_fill_two_overdue_ticks_up_to_the_share_and_leave_the_others_empty() {
    let mut scene = Scene::new();
    let heads = scene.hold_chain(0, 12, 100);
    assert_eq!(scene.proposal(600).heads[0], heads[4]);
    let mut cut = scene.proposal(6_000);
    assert_eq!(cut.heads[0], heads[9]);
    assert_eq!([1, 2, 3].map(|tick| scene.closed(&cut).inputs(Tick(tick)).len()), [512, 488, 0]);
    cut.closed = Tick(1);
    assert_eq!(scene.verdict(&cut, 6_000), "a lane is over its share");
    cut.closed = Tick(10);
    cut.heads[0] = heads[10];
    assert_eq!(scene.verdict(&cut, 6_000), "a lane is over its share");
}

#[test]
fn a_tick_has_the_same_seed_wherever_its_cut_begins_and_an_empty_tick_has_none() {
    let mut scene = Scene::new();
    scene.hold_chain(0, 12, 100);
    let seeds = |scene: &Scene| {
        let cut = scene.proposal(6_000).seeded(Tick(0), |tick| scene.seed(2, tick));
        [1, 2, 3].map(|tick| scene.closed(&cut).inputs(Tick(tick)).seed())
    };
    let [first, second] = [1, 2].map(|tick| Some(scene.seed(2, Tick(tick))));
    assert_eq!(seeds(&scene), [first, second, None]);
    assert_eq!(seeds(&Scene::new()), [None; 3]);
    let next = scene.proposal(600).next(Tick(2), &[]).seeded(Tick(1), |tick| scene.seed(2, tick));
    assert_eq!(next.seeds, [second, None]);
}

#[test]
fn joins_beyond_a_lane_s_bound_wait_for_the_next_cut_and_keep_no_other_lane_s_out() {
    let mut scene = Scene::new();
    assert_eq!(scene.founding.lane_joins_max(), 2);
    let [greedy, modest] = [(0, 7), (1, 1)].map(|(lane, count)| {
        let mut joins = scene.actions(count);
        joins.iter_mut().for_each(|join| join.body.verb = vec![Action::JOIN_TAG].into());
        let batches = scene.own_lane(lane).seal(joins, Default::default());
        batches.iter().for_each(|batch| scene.lanes[usize::from(lane)].hold(batch.clone(), 0));
        Vec::from_iter(batches.iter().map(|batch| batch.head))
    });
    assert_eq!(scene.proposal(1_800).heads[0], greedy[2]);
    let mut cut = scene.proposal(600);
    assert_eq!(cut.heads[..2], [greedy[0], modest[0]]);
    scene.claim(0, greedy[1], 0..3, 0);
    assert_eq!(scene.omitted(&cut, 9_000), None);
    cut.heads[0] = greedy[1];
    assert_eq!(scene.verdict(&cut, 600), "a lane is over its share");
}

/// Lane 3 cheats. It sees the joins in the other lanes, and its friend leads.
#[test]
fn a_witness_that_copies_the_ids_of_joins_keeps_no_newcomer_out_and_fills_no_other_lane_s_slots() {
    let large = || {
        let mut scene = Scene::new();
        let mut record = hollowmere_protocol::FoundingRecord::clone(&scene.founding);
        record.world.citizen_slots = 1_100;
        scene.founding = Arc::new(record.check().unwrap()).in_first_epoch();
        scene
    };
    let founding = large().founding;
    // The verdict on a cut that names the join in this lane, and whether an honest leader names it.
    let carry = |lane: WitnessId, slot| {
        let mut scene = large();
        let mut join = scene.actions(1).remove(0);
        (join.body.citizen, join.body.verb) = (slot, vec![Action::JOIN_TAG].into());
        let empty = scene.batch(lane, Head::default(), 0);
        let body = BatchBody { actions: vec![join.clone()], ..BatchBody::clone(&empty) };
        let namespace = Batch::namespace(founding.committees.founders());
        let batch =
            Arc::new(Batch::seal(&namespace, scene.keys[usize::from(lane)].ed25519(), body));
        scene.lanes[usize::from(lane)].hold(batch.clone(), 0);
        let honest = scene.proposal(600);
        let is_named = honest.heads[usize::from(lane)] == batch.head;
        let mut cut = honest.clone();
        (cut.heads[usize::from(lane)], cut.demands[usize::from(lane)]) = (batch.head, batch.demand);
        let verdict = scene.verdict(&cut, 600);
        assert_eq!(is_named, verdict == "vote", "{verdict}");
        scene.claim(lane.into(), batch.head, 0..3, 0);
        assert_eq!(scene.omitted(&honest, 9_000), None);
        // An honest lane never gets stuck behind such a join.
        let sealed = scene.own_lane(lane).seal(vec![join], Default::default());
        let resumed = scene.own_lane(lane).resume([batch].into_iter());
        assert_eq!([sealed.len(), resumed.len()], [usize::from(is_named); 2]);
        is_named
    };
    for lane in 0..3 {
        for slot in founding.committees.founders().slots().own(lane).take(11) {
            assert!(!carry(3, slot), "a newcomer lost its slot");
            assert!(carry(lane, slot));
        }
    }
    let taken = (0..1_100).filter(|&slot| carry(3, slot));
    assert!(taken.eq((0..275).chain((278..1_100).step_by(4))), "a quarter, and a lane's part");
}

#[test]
fn a_leader_cannot_put_a_demand_into_a_lane_s_mouth() {
    let mut scene = Scene::new();
    scene.hold(0, Head::default(), 1);
    for lane in [0, 1] {
        let mut cut = scene.proposal(600);
        cut.demands[lane].cap += 1;
        assert_eq!(scene.verdict(&cut, 600), "it misstates a lane's demand");
    }
}

#[test]
fn work_in_a_cut_that_leaves_ticks_overdue_waits_until_the_work_before_it_is_certified() {
    let mut scene = Scene::new();
    scene.hold_chain(0, 8, 128);
    let (first, a_day) = (scene.proposal(600), 144_000 * 600);
    let one_by_one = scene.proposer().propose(&first, Tick(0), at(1_200)).unwrap().cut;
    let votes = |cut: &Cut, saved| {
        let verdict = judge(
            &scene.founding,
            scene.founding.committees.founders(),
            (&first, cut),
            &scene.lanes,
            (saved, Tick(999)),
            at(a_day),
        );
        matches!(verdict, Verdict::Vote(_))
    };
    assert_eq!([0, 1].map(|saved| votes(&one_by_one, Tick(saved))), [false, true]);
    for (saved, has_work) in [(0, false), (1, true)] {
        let honest = scene.proposer().propose(&first, Tick(saved), at(a_day)).unwrap().cut;
        assert!(votes(&honest, Tick(saved)));
        assert_eq!(honest.heads != first.heads, has_work);
    }
}

#[test]
fn the_heaviest_third_of_the_lanes_gets_no_more_into_a_cut_than_starved_voters_can_fetch() {
    let mut scene = Scene::with_share(7, 104_000 / 7);
    let founding = scene.founding.clone();
    let mut longest = scene.actions(1).remove(0);
    longest.body.verb = vec![0; Action::BYTES_PER_WORK - Action::HEAD_BYTES].into();
    let mut parent = Cut::first(founding.committees.founders());
    parent.demands[..2].iter_mut().for_each(|demand| demand.work = u32::MAX);
    let mut all = vec![Vec::new(); 7];
    for (lane, count) in [(0, 25_000), (1, 25_000), (2, 1_000)] {
        all[lane] =
            scene.own_lane(lane as u16).seal(vec![longest.clone(); count], Default::default());
        all[lane].iter().for_each(|batch| scene.lanes[lane].hold(batch.clone(), 0));
        let claims = Vec::from_iter(all[lane].iter().map(|batch| Claim::of(batch, true)));
        for from in 0..7 {
            scene.lanes[lane].claims.handle_report(from, claims.clone(), at(0).instant);
        }
    }
    let verdict = |cut: &Cut| {
        let (committee, ticks) = (founding.committees.founders(), (Tick(0), Tick(0)));
        judge(&founding, committee, (&parent, cut), &scene.lanes, ticks, at(600))
    };
    let whole = parent.next(Tick(1), &all);
    assert!(matches!(verdict(&whole), Verdict::Refuse(why) if why.contains("heaviest lanes")));
    let if_final = close(&founding, &parent, &whole, &scene.lanes, at(600).instant);
    assert!(matches!(if_final, Verdict::Vote(_)), "an older build may have made it final");

    let cut = scene.proposer().propose(&parent, Tick(0), at(600)).unwrap().cut;
    let Verdict::Vote(closed) = verdict(&cut) else { panic!("an honest leader's cut is valid") };
    assert!(
        (4_700_000..=5_000_000)
            .contains(&heavy_bytes(&founding, &closed.lanes).iter().sum::<usize>())
    );
    assert_eq!(cut.heads[2], whole.heads[2], "a light lane loses nothing");
    let late = at(60_000).instant;
    assert_eq!(omitted_lane(&founding, (&cut, &closed), &scene.lanes, Pace::default(), late), None);
}
