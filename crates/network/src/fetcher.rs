//! Whom to ask for the next part of a bulk download, how many parts at once, and when to ask again.
//!
//! The caller checks every answer, so all that a cheat can take is time. Four rules bound that:
//!
//! 1. **A request goes to the peer that would answer it soonest**, judged by its last answer, its
//!    silence and its debts. A useless answer counts as a slow one, and so does being dead or a liar.
//!    A cheat therefore keeps getting requests only by serving as well as the honest peers.
//! 2. **Every two seconds one request goes by lot**, which no peer can steer. So honest peers that
//!    look bad because our own link was down are found again.
//! 3. **A late request is given to another peer once a later one has been answered**, which shows
//!    that our own link is not the cause. Late means three times the median delay, which a minority
//!    cannot move far. While nothing at all is answered, only the oldest request is given to
//!    another, a live one if any, however full the window is. Its backoff ends at three seconds, or
//!    six on a slow link.
//! 4. **The window of requests grows while answers are prompt**, and shrinks while they queue.

use crate::{Offence, PeerTable, Peers};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Tick, WitnessId};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The caller drops a request that has had no answer for so long.
pub const ASK_TIME_MAX: Duration = Duration::from_secs(30);
const PATIENCE_MIN: Duration = Duration::from_secs(1);
/// A slower answer stood in a queue, which more requests would only lengthen. Without any queue,
/// the first large answer on a connection takes up to 2 s while its window grows.
const QUEUED: Duration = Duration::from_secs(3);
/// Whatever slow cheats have taught us, another peer is asked after so long without an answer.
pub const SILENCE_MAX: Duration = Duration::from_secs(6);
/// The backoff's last multiple of the patience. A witness waits so long after its link is back.
const BACKOFF_MAX: u32 = 3;
const LOT_EVERY: Duration = Duration::from_secs(2);
/// The round trip to a far peer. A peer that fails rests for so long, which prevents a busy loop.
const ROUND_TRIP: Duration = Duration::from_millis(200);
const DELAYS_KEPT: usize = 31;
/// Half of what a peer works on at once, which leaves room for overdue requests.
const ASKS_PER_PEER_MAX: usize = Peers::IN_FLIGHT_MAX / 2;
/// A peer that owes so many answers is no better than an idle one that must unpack first.
const ASKS_WORTH_UNPACKING: u32 = 8;
/// Longer than for the table's own [`PeerTable::is_live`]: a follower hears a peer only when it polls
/// all of them, and a download fills the link on which heartbeats come.
const SILENCE_BEFORE_DEAD: Duration = Duration::from_secs(20);

/// Whether a peer is alive and has not been caught with a false piece.
fn is_trusted(table: &PeerTable, peer: WitnessId, now: Instant) -> bool {
    table.silence(peer, now) < SILENCE_BEFORE_DEAD
        && !table.is_penalized(peer, Offence::FalsePiece, now)
}

/// The newest tick that more than a third of the trusted peers claim to hold.
pub fn common_tip(peers: &Peers, now: Instant) -> Tick {
    let table = peers.table();
    let trusted = peers.ids().iter().filter(|&&peer| is_trusted(table, peer, now));
    let mut tips: Vec<_> = trusted.map(|&peer| table.tip(peer)).collect();
    tips.sort_unstable();
    tips.iter().nth_back(tips.len() / 3).copied().unwrap_or_default()
}

/// Whether a peer has what is wanted, as far as the caller can tell.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holds {
    /// It has the thing at hand, which any other would first have to unpack.
    Unpacked,
    Claims,
    Maybe,
    No,
}

/// What the caller made of an answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Useful,
    /// Useful, but the peer had to wait for the thing to exist, so its delay says nothing.
    Awaited,
    /// Missing, empty, or much less than was asked for.
    Useless,
    False,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AskId(u64);

/// A request that has not been answered. `W` is the caller's note of what was asked for.
pub struct Flight<W> {
    pub peer: WitnessId,
    pub work: W,
    /// The work goes to other peers now, though an answer to this request is still welcome.
    pub is_overdue: bool,
    sent_at: Instant,
}

/// How a peer has done in this download. Another download asks for other things.
#[derive(Default)]
struct Score {
    delay: Option<Duration>,
    failed_at: Option<Instant>,
}

impl Score {
    fn is_resting(&self, now: Instant) -> bool {
        self.failed_at.is_some_and(|at| now < at + ROUND_TRIP)
    }

    /// Failures that come together have one cause, and count once.
    fn handle_failure(&mut self, took: Duration, now: Instant) {
        if !self.is_resting(now) {
            let delay = self.delay.unwrap_or_default().max(took).max(PATIENCE_MIN);
            *self = Self { delay: Some(ASK_TIME_MAX.min(2 * delay)), failed_at: Some(now) };
        }
    }
}

pub struct Fetcher<W> {
    peers: Peers,
    table: PeerTable,
    scores: BTreeMap<WitnessId, Score>,
    flights: BTreeMap<AskId, Flight<W>>,
    next_id: u64,
    window: usize,
    window_max: usize,
    asks_per_peer_max: usize,
    /// The delays of the latest useful answers, newest first.
    delays: VecDeque<Duration>,
    /// When the newest request was sent that has had a useful answer, and how long that took.
    answered: (Instant, Duration),
    /// The time of the last useful answer or timeout.
    silent_since: Instant,
    /// When the fetcher or its caller last gave up waiting for any answer.
    timed_out_at: Option<Instant>,
    timeouts_in_a_row: u32,
    /// A timeout has made room for one request. Lost ones may more than fill a window that has shrunk.
    is_probe_due: bool,
    lots: Xoshiro256PlusPlus,
    lot_at: Instant,
}

impl<W> Fetcher<W> {
    pub fn new(peers: &Peers, window_max: usize, now: Instant) -> Self {
        Self {
            peers: peers.clone(),
            table: peers.table().clone(),
            scores: peers.ids().iter().map(|&peer| (peer, Score::default())).collect(),
            flights: BTreeMap::new(),
            next_id: 0,
            window: (window_max / 4).max(4).min(window_max),
            window_max,
            asks_per_peer_max: ASKS_PER_PEER_MAX,
            delays: VecDeque::new(),
            answered: (now, Duration::ZERO),
            silent_since: now,
            timed_out_at: None,
            timeouts_in_a_row: 0,
            is_probe_due: false,
            lots: Xoshiro256PlusPlus::seed_from_u64(now.as_ms()),
            lot_at: now + LOT_EVERY,
        }
    }

    /// For small answers, of which a peer must owe more to keep its link busy.
    pub fn with_asks_per_peer(self, asks_per_peer_max: usize) -> Self {
        assert!(asks_per_peer_max <= Peers::WAITING_MAX, "a peer would ignore some");
        Self { asks_per_peer_max, ..self }
    }

    /// Oldest first.
    pub fn flights(&self) -> impl Iterator<Item = (AskId, &Flight<W>)> + Clone {
        self.flights.iter().map(|(&id, flight)| (id, flight))
    }

    /// The work that is in flight and not overdue.
    pub fn awaited(&self) -> impl Iterator<Item = &W> + Clone {
        self.flights.values().filter(|flight| !flight.is_overdue).map(|flight| &flight.work)
    }

    /// The median delay of the latest useful answers.
    pub fn usual_delay(&self) -> Option<Duration> {
        let mut delays = Vec::from(self.delays.clone());
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied()
    }

    /// Whether its last answer failed, and less than its delay ago. That doubles with each failure.
    pub fn has_failed_lately(&self, peer: WitnessId, now: Instant) -> bool {
        let Some(&Score { delay, failed_at }) = self.scores.get(&peer) else { return false };
        failed_at.zip(delay).is_some_and(|(at, delay)| now < at + delay)
    }

    fn patience(&self) -> Duration {
        PATIENCE_MIN.max(3 * self.usual_delay().unwrap_or_default())
    }

    /// The peer for the next request. `None` if that must wait, for the window or for the best peer.
    pub fn choose(
        &mut self,
        holds: impl Fn(WitnessId) -> Holds,
        now: Instant,
    ) -> Option<WitnessId> {
        if self.awaited().count() >= self.window && !self.is_probe_due {
            return None;
        }
        let mut owed = BTreeMap::<WitnessId, (Duration, u32, usize)>::new();
        // A request that was lost has counted as a failure. If it weighed on its peer until the caller
        // drops it, the only holder would not be asked again while others answer that they lack it.
        let is_lost = |flight: &Flight<W>| flight.is_overdue && now - flight.sent_at >= SILENCE_MAX;
        for flight in self.flights.values().filter(|flight| !is_lost(flight)) {
            let (_, count, awaited) =
                owed.entry(flight.peer).or_insert((now - flight.sent_at, 0, 0));
            *count += 1;
            *awaited += usize::from(!flight.is_overdue);
        }
        let (patience, untried) = (self.patience(), self.untried_delay());
        let has_timed_out =
            self.is_probe_due || self.timed_out_at.is_some_and(|at| now < at + PATIENCE_MIN);
        let (mut offers, mut claimants, mut trusted_count) = (Vec::new(), Vec::new(), 0);
        for &peer in self.peers.ids() {
            let score = self.scores.entry(peer).or_default();
            let (age, count, awaited) = owed.get(&peer).copied().unwrap_or_default();
            let (holds, is_full) = (holds(peer), awaited >= self.asks_per_peer_max);
            // A full peer is worth waiting for, unless its requests were lost.
            if holds == Holds::No || score.is_resting(now) || is_full && age > patience {
                continue;
            }
            let is_trusted = is_trusted(&self.table, peer, now);
            trusted_count += usize::from(is_trusted);
            // Right after a timeout, a request to one that has just died would bring on the next.
            let is_doubtful = has_timed_out && !self.table.is_live(peer, now);
            if is_trusted && holds <= Holds::Claims && !is_full && !is_doubtful {
                claimants.push(peer);
            }
            let delay = if is_trusted { score.delay.unwrap_or(untried) } else { ASK_TIME_MAX };
            // A peer that has been silent for so long may well stay so for as long again.
            let silence = self.table.silence(peer, now).saturating_sub(PeerTable::SILENCE_MAX);
            let cost = delay.max(age).max(silence.min(ASK_TIME_MAX)) * (count + 1);
            let cost = if holds == Holds::Unpacked { cost / ASKS_WORTH_UNPACKING } else { cost };
            offers.push((is_doubtful, cost, holds, self.lots.random::<u32>(), peer, is_full));
        }
        // If only a third claim it, the lot would fall on a cheat every time.
        if now >= self.lot_at && 3 * claimants.len() > trusted_count {
            return claimants.into_iter().choose(&mut self.lots);
        }
        let (.., peer, is_full) = offers.into_iter().min()?;
        (!is_full).then_some(peer)
    }

    /// Worse than the usual peer, so that the last piece of work goes to one that has proved itself.
    /// Better than any slow one, so that cheats cannot keep us from trying others.
    fn untried_delay(&self) -> Duration {
        PATIENCE_MIN.min(self.patience() / 2)
    }

    pub fn handle_sent(&mut self, peer: WitnessId, work: W, now: Instant) -> AskId {
        if now >= self.lot_at {
            self.lot_at = now + LOT_EVERY;
        }
        self.is_probe_due = false;
        self.insert(Flight { peer, work, is_overdue: false, sent_at: now })
    }

    /// A request beside those that [`Self::choose`] allows. Nothing waits for its answer.
    pub fn handle_extra(&mut self, peer: WitnessId, work: W, now: Instant) -> AskId {
        self.timed_out_at = Some(now);
        self.insert(Flight { peer, work, is_overdue: true, sent_at: now })
    }

    fn insert(&mut self, flight: Flight<W>) -> AskId {
        self.next_id += 1;
        let id = AskId(self.next_id);
        self.flights.insert(id, flight);
        id
    }

    /// Work that has just become overdue, and should be asked of another peer.
    pub fn poll_overdue(&mut self, now: Instant) -> Option<&W> {
        let patience = self.patience();
        let oldest = self.flights.values_mut().find(|flight| !flight.is_overdue)?;
        // The answers to requests that were sent together join the queue in any order.
        let is_overtaken = oldest.sent_at + ROUND_TRIP <= self.answered.0;
        // One quick answer is enough, even if only slow cheats had answered before it.
        if is_overtaken && now - oldest.sent_at >= patience.min(3 * self.answered.1 + QUEUED) {
            oldest.is_overdue = true;
            // Nobody answered at that time. To blame those who do now would leave only the dead to ask.
            if Some(oldest.sent_at) < self.timed_out_at && self.table.is_live(oldest.peer, now) {
                return Some(&oldest.work);
            }
        } else {
            // Also for one that is overtaken: the answer that did that may have been held up for long.
            let limit = SILENCE_MAX.min(patience * BACKOFF_MAX.min(self.timeouts_in_a_row + 1));
            if now - self.silent_since.max(oldest.sent_at) >= limit {
                oldest.is_overdue = true;
                (self.silent_since, self.timed_out_at) = (now, Some(now));
                self.timeouts_in_a_row += 1;
                self.is_probe_due = true;
            }
        }
        if oldest.is_overdue {
            self.scores.entry(oldest.peer).or_default().handle_failure(now - oldest.sent_at, now);
        }
        oldest.is_overdue.then_some(&oldest.work)
    }

    /// Takes a request out of the window. If that is because of an answer, [`Self::judge`] it.
    pub fn take(&mut self, id: AskId) -> Option<Flight<W>> {
        self.flights.remove(&id)
    }

    pub fn judge(&mut self, flight: &Flight<W>, verdict: Verdict, now: Instant) {
        if verdict == Verdict::False {
            self.table.blame(flight.peer, Offence::FalsePiece, now);
        }
        let (score, took) = (self.scores.entry(flight.peer).or_default(), now - flight.sent_at);
        if took >= QUEUED {
            // With two, one can overtake the other.
            self.window = (self.window - 1).max(2);
        }
        let delay = match verdict {
            // The connection was new, and will carry the next answer in a fraction of the time.
            Verdict::Useful if score.delay.is_none() && took < QUEUED => took / 4,
            Verdict::Useful => took,
            Verdict::Awaited => Duration::ZERO,
            Verdict::Useless | Verdict::False => return score.handle_failure(took, now),
        };
        *score = Score { delay: Some(delay), failed_at: None };
        self.table.handle_heard(flight.peer, now);
        self.answered = self.answered.max((flight.sent_at, took));
        self.silent_since = now;
        self.timeouts_in_a_row = 0;
        self.is_probe_due = false;
        if verdict == Verdict::Useful {
            self.delays.truncate(DELAYS_KEPT - 1);
            self.delays.push_front(took);
            self.window = (self.window + usize::from(took < QUEUED)).min(self.window_max);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_only_request_after_a_timeout_does_not_go_to_a_peer_that_has_just_died() {
        let (peers, at) = (Peers::new(1..=2, |_, _, _| async { None }), Instant::from_ms);
        let mut fetcher = Fetcher::new(&peers, 4, at(0));
        peers.table().handle_heard(1, at(0));
        fetcher.handle_sent(2, (), at(0));
        peers.table().handle_heard(2, at(5_000));
        assert!(fetcher.poll_overdue(at(5_000)).is_some());
        for ms in 5_200..5_220 {
            assert_eq!(fetcher.choose(|_| Holds::Claims, at(ms)), Some(2));
        }
    }

    #[test]
    fn no_other_request_goes_to_a_peer_that_has_just_died() {
        let (peers, at) = (Peers::new(1..=2, |_, _, _| async { None }), Instant::from_ms);
        let mut fetcher = Fetcher::new(&peers, 4, at(0));
        for (peer, sent_ms, answered_ms) in [(1, 0, 100), (2, 5_000, 5_300)] {
            let ask = fetcher.handle_sent(peer, (), at(sent_ms));
            let flight = fetcher.take(ask).unwrap();
            fetcher.judge(&flight, Verdict::Useful, at(answered_ms));
        }
        assert_eq!(fetcher.choose(|_| Holds::Claims, at(5_300)), Some(2), "a dead peer is asked");
    }

    #[test]
    fn an_answer_that_was_held_up_does_not_put_off_the_next_request() {
        let (peers, at) = (Peers::new(1..=2, |_, _, _| async { None }), Instant::from_ms);
        let mut fetcher = Fetcher::new(&peers, 4, at(0));
        fetcher.handle_sent(1, "lost", at(0));
        let held_up = fetcher.handle_sent(2, "held up", at(1_000));
        let held_up = fetcher.take(held_up).unwrap();
        fetcher.judge(&held_up, Verdict::Useful, at(11_000));
        assert_eq!(fetcher.poll_overdue(at(11_000)), None);
        assert_eq!(fetcher.poll_overdue(at(11_000) + SILENCE_MAX), Some(&"lost"));
    }
}
