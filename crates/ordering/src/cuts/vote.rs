//! What a leader proposes and what a voter votes for. Together they are what "no referee" means
//! for ordering: a leader can neither rush a tick, nor hold one back, nor leave out a lane.

use super::{ClosedCut, Cut, TICKS_AHEAD_MAX};
use crate::{
    lanes::{BATCHES_MAX, Lane, Path, QUOTAS_MAX},
    message::Wanted,
};
use hollowmere_network::time::{Instant, Now};
use hollowmere_protocol::{Founding, Tick, WitnessId};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The most actions that one lane may put into a cut.
fn room(founding: &Founding, tick_count: Tick) -> usize {
    founding.lane_quota as usize * tick_count.min(QUOTAS_MAX as Tick) as usize
}

/// The cut after `parent`, or `None` if no tick is due. `saved` is the newest certified tick.
/// `holders_min` is how many must hold a batch of that lane before it is named.
pub fn propose(
    founding: &Founding,
    parent: &Cut,
    lanes: &[Lane],
    holders_min: impl Fn(WitnessId) -> usize,
    saved: Tick,
    now: Now,
) -> Option<Cut> {
    // Between what voters demand and what they allow, since their `saved` differs a little.
    let closed = founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX * 3 / 4);
    let room = room(founding, closed.checked_sub(parent.closed).filter(|&count| count > 0)?);
    let heads = founding.witness_ids().zip(lanes).zip(&parent.heads).map(|((id, lane), &base)| {
        let (holders_min, mut action_count) = (holders_min(id), 0);
        let named = lane.after(base).take(BATCHES_MAX).take_while(|held| {
            action_count += held.batch.actions.len();
            let is_trusted = !lane.is_on_probation(now.instant) && held.holders >= holders_min;
            action_count <= room && (is_trusted || held.may_be_demanded(now.instant))
        });
        named.last().map_or(base, |held| held.batch.head)
    });
    Some(Cut { parent: parent.digest(), closed, heads: heads.collect() })
}

pub enum Verdict {
    Vote(Arc<ClosedCut>),
    /// Judge again once these arrived, or time has passed.
    Wait(Vec<Wanted>),
    Refuse(&'static str),
}

/// Gathers the batches of a cut. Refuses only what no honest witness could vote for.
pub fn close(
    founding: &Founding,
    parent: &Cut,
    cut: &Cut,
    lanes: &[Lane],
    now: Instant,
) -> Verdict {
    if cut.closed <= parent.closed || cut.heads.len() != lanes.len() {
        return Verdict::Refuse("it closes no tick, or has the wrong number of lanes");
    }
    let (mut batches, mut wanted) = (Vec::new(), Vec::new());
    for (id, lane) in founding.witness_ids().zip(lanes) {
        let base = parent.heads[usize::from(id)];
        match lane.path(base, cut.heads[usize::from(id)]) {
            Path::Whole(path) => batches.push(path),
            Path::Lacks(head) => {
                wanted.push(Wanted::Batches { lane: id, head, above: base.height })
            }
            Path::Broken => {
                return Verdict::Refuse("a head does not extend its lane by good batches");
            }
        }
    }
    let room = room(founding, cut.closed - parent.closed);
    if batches.iter().any(|lane| lane.iter().map(|batch| batch.actions.len()).sum::<usize>() > room)
    {
        return Verdict::Refuse("a lane is over its quota");
    }
    if !wanted.is_empty() {
        return Verdict::Wait(wanted);
    }
    Verdict::Vote(Arc::new(ClosedCut {
        digest: cut.digest(),
        ticks: parent.closed + 1..=cut.closed,
        closed_at: now,
        lanes: batches,
        quota: founding.lane_quota as usize,
    }))
}

/// What this voter demands of a proposal, fixed when the proposal arrives.
#[derive(Clone, Copy)]
pub struct Demands {
    /// It must close this tick.
    pub tick: Tick,
    /// It must name every batch that a quorum has held since before this time.
    pub held_before: Instant,
}

/// A vote means "I hold these batches, checked and synced, and the leader has been fair".
pub fn judge(
    founding: &Founding,
    (parent, cut): (&Cut, &Cut),
    lanes: &[Lane],
    demands: Demands,
    saved: Tick,
    now: Now,
) -> Verdict {
    if cut.parent != parent.digest() {
        return Verdict::Refuse("it names another parent");
    }
    if cut.closed < demands.tick {
        return Verdict::Refuse("it leaves a due tick open");
    }
    if founding.boundary_ms(cut.closed) > now.wall.0 + 1_000 {
        return Verdict::Refuse("the view would time out before its boundary");
    }
    let verdict = close(founding, parent, cut, lanes, now.instant);
    let Verdict::Vote(closed) = &verdict else { return verdict };
    let room = room(founding, cut.closed - parent.closed);
    for ((lane, named), &head) in lanes.iter().zip(&closed.lanes).zip(&cut.heads) {
        let Some(next) = lane.after(head).next() else { continue };
        let action_count: usize =
            named.iter().chain([&next.batch]).map(|batch| batch.actions.len()).sum();
        let would_fit = named.len() < BATCHES_MAX && action_count <= room;
        if would_fit && next.quorum_since.is_some_and(|since| since < demands.held_before) {
            return Verdict::Refuse("it leaves out a batch that a quorum has long held");
        }
    }
    if cut.closed > founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX) {
        return Verdict::Wait(Vec::new());
    }
    verdict
}

/// Remembers which tick was due when, since a proposal is judged by what its leader could have known.
#[derive(Default)]
pub struct Due(VecDeque<(Instant, Tick)>);

impl Due {
    pub fn record(&mut self, founding: &Founding, saved: Tick, now: Now) {
        let due = founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX / 2);
        // Only what is due by the present reading may be demanded.
        self.0.retain(|&(_, tick)| tick <= due);
        if self.0.back().is_none_or(|last| last.1 < due) {
            self.0.push_back((now.instant, due));
        }
        while self.0.get(1).is_some_and(|next| next.0 + Duration::from_secs(30) < now.instant) {
            self.0.pop_front();
        }
    }

    /// `slack` is how long news may take to reach the leader and come back.
    pub fn demands(&self, founding: &Founding, slack: Duration, now: Instant) -> Demands {
        let known = self.0.iter().rev().find(|(since, _)| *since + slack <= now);
        let two_ticks = (2 * founding.tick_length()).max(2 * slack);
        let held_before =
            Instant::from_ms(now.as_ms().saturating_sub(two_ticks.as_millis() as u64));
        Demands { tick: known.map_or(0, |due| due.1), held_before }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{lanes::Head, testing::Scene};
    use hollowmere_network::time::UnixMs;

    const NO_DEMANDS: Demands = Demands { tick: 0, held_before: at(0) };

    const SLACK: Duration = Duration::from_millis(600);

    const fn at(ms: u64) -> Instant {
        Instant::from_ms(ms)
    }

    fn both(ms: u64) -> Now {
        Now { instant: at(ms), wall: UnixMs(ms) }
    }

    fn verdict(scene: &Scene, cut: &Cut, demands: Demands, now_ms: u64) -> &'static str {
        match judge(
            &scene.founding,
            (&Cut::first(&scene.founding), cut),
            &scene.lanes,
            demands,
            0,
            both(now_ms),
        ) {
            Verdict::Vote(_) => "vote",
            Verdict::Wait(wanted) if wanted.is_empty() => "wait",
            Verdict::Wait(_) => "fetch",
            Verdict::Refuse(why) => why,
        }
    }

    fn proposal(scene: &Scene, now_ms: u64) -> Cut {
        propose(&scene.founding, &Cut::first(&scene.founding), &scene.lanes, |_| 0, 0, both(now_ms))
            .unwrap()
    }

    #[test]
    fn no_tick_gets_a_vote_before_its_boundary_or_far_ahead_of_certification() {
        let scene = Scene::new();
        let cut = proposal(&scene, 600);
        assert_eq!(verdict(&scene, &cut, NO_DEMANDS, 599), "wait");
        assert_eq!(verdict(&scene, &cut, NO_DEMANDS, 600), "vote");
        let a_day = 144_000 * 600;
        assert_eq!(verdict(&scene, &proposal(&scene, a_day), NO_DEMANDS, a_day), "vote");
        assert_eq!(
            verdict(&scene, &Cut { closed: TICKS_AHEAD_MAX + 1, ..cut }, NO_DEMANDS, a_day),
            "wait"
        );
    }

    #[test]
    fn a_leader_that_lags_is_refused() {
        let scene = Scene::new();
        let mut due = Due::default();
        [600, 1_200, 1_800].into_iter().for_each(|now| due.record(&scene.founding, 0, both(now)));
        let cut = proposal(&scene, 600);
        assert_eq!(
            verdict(&scene, &cut, due.demands(&scene.founding, SLACK, at(1_799)), 1_799),
            "vote"
        );
        let demands = due.demands(&scene.founding, SLACK, at(1_800));
        assert_eq!(verdict(&scene, &cut, demands, 1_800), "it leaves a due tick open");
    }

    #[test]
    fn nothing_is_demanded_on_the_word_of_a_clock_that_has_been_set_right() {
        let (scene, mut due) = (Scene::new(), Due::default());
        due.record(&scene.founding, 0, Now { wall: UnixMs(600_000), ..both(600) });
        due.record(&scene.founding, 0, both(1_200));
        assert_eq!(due.demands(&scene.founding, SLACK, at(1_800)).tick, 2);
    }

    #[test]
    fn a_leader_that_leaves_out_what_a_quorum_has_long_held_is_refused() {
        let mut scene = Scene::new();
        let censored = proposal(&scene, 3_000);
        let head = scene.hold(2, Head::default(), 5);
        let demands = Demands { tick: 0, held_before: at(1_000) };
        scene.lanes[2].tally(&[(1, head)], 3, at(900));
        assert_eq!(verdict(&scene, &censored, demands, 3_000), "vote");
        scene.lanes[2].tally(&[(1, head), (2, head)], 3, at(900));
        assert_eq!(
            verdict(&scene, &censored, demands, 3_000),
            "it leaves out a batch that a quorum has long held"
        );
        assert_eq!(verdict(&scene, &proposal(&scene, 3_000), demands, 3_000), "vote");
    }

    #[test]
    fn a_batch_is_fetched_before_the_vote_and_a_bad_one_is_never_voted_for() {
        let mut scene = Scene::new();
        let mut cut = proposal(&scene, 600);
        cut.heads[1] = scene.batch(1, Head::default(), 1).head;
        assert_eq!(verdict(&scene, &cut, NO_DEMANDS, 600), "fetch");
        scene.lanes[1].reject(cut.heads[1]);
        assert_eq!(
            verdict(&scene, &cut, NO_DEMANDS, 600),
            "a head does not extend its lane by good batches"
        );
    }

    #[test]
    fn a_lane_that_voters_had_to_fetch_needs_a_quorum_of_holders() {
        let mut scene = Scene::new();
        let head = scene.hold(3, Head::default(), 1);
        scene.lanes[3].handle_asked(1, 1, at(0));
        assert_eq!(proposal(&scene, 600).heads[3], head, "one asker may be lying");
        scene.lanes[3].handle_asked(2, 1, at(0));
        assert_eq!(proposal(&scene, 600).heads[3], Head::default());
        scene.lanes[3].tally(&[(1, head), (2, head)], 3, at(0));
        assert_eq!(proposal(&scene, 600).heads[3], head);
    }

    #[test]
    fn a_batch_on_probation_is_named_if_peers_may_hold_it_under_batches_that_the_leader_lacks() {
        let mut scene = Scene::new();
        let head = scene.hold(3, Head::default(), 1);
        let further = scene.batch(3, head, 1).head;
        (1..=2).for_each(|asker| scene.lanes[3].handle_asked(asker, 1, at(0)));
        scene.lanes[3].tally(&[(1, head), (2, further)], 3, at(0));
        assert_eq!(proposal(&scene, 600).heads[3], Head::default());
        assert_eq!(proposal(&scene, 750).heads[3], head);

        // It fetches their tip, which turns out to stand on another batch.
        let rival = scene.batch(3, Head::default(), 2).head;
        let fetched = scene.hold(3, rival, 1);
        let tip = scene.batch(3, fetched, 1).head;
        scene.lanes[3].tally(&[(1, tip), (2, tip)], 3, at(600));
        assert_eq!(proposal(&scene, 750).heads[3], Head::default());
    }

    #[test]
    fn a_leader_can_leave_out_what_few_hold() {
        let mut scene = Scene::new();
        let common = scene.hold(3, Head::default(), 1);
        scene.hold(3, common, 1);
        scene.lanes[3].tally(&[(1, common)], 3, at(0));
        let cut = propose(
            &scene.founding,
            &Cut::first(&scene.founding),
            &scene.lanes,
            |_| 2,
            0,
            both(600),
        );
        assert_eq!(cut.unwrap().heads[3], common);
    }

    #[test]
    fn waiting_actions_fill_a_run_of_overdue_ticks_from_the_first_up_to_the_quota() {
        let mut scene = Scene::new();
        let first = scene.hold(0, Head::default(), 400);
        let second = scene.hold(0, first, 300);
        assert_eq!(proposal(&scene, 600).heads[0], first);
        let parent = Cut::first(&scene.founding);
        let mut cut = proposal(&scene, 1_800);
        assert_eq!(cut.heads[0], second);
        let Verdict::Vote(closed) = close(&scene.founding, &parent, &cut, &scene.lanes, at(0))
        else {
            panic!()
        };
        assert_eq!([1, 2, 3].map(|tick| closed.inputs(tick).len()), [512, 188, 0]);
        cut.closed = 1;
        assert_eq!(verdict(&scene, &cut, NO_DEMANDS, 1_800), "a lane is over its quota");
    }
}
