//! All that a node knows of its peers: who is alive, how far away, how far along, and who cheated.
//!
//! The table has no clock and sends nothing. Whoever receives a message reports to it, and whoever
//! needs to know reads it. Two rules hold for every [`Offence`]:
//!
//! 1. **Silence and slowness are no offence**, since an honest peer cannot avoid them.
//! 2. **Each offence has its own penalty and its own deadline.** Committing one neither shortens nor
//!    brings on the penalty for another, and no penalty stops a peer from counting as alive.

use hollowmere_host::time::{Instant, UnixMs};
use hollowmere_protocol::{Committee, Epoch, Tick, WitnessId};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// What a peer can be blamed for. `docs/internals/timeouts.md` repeats this table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offence {
    /// A false, conflicting or malformed vote or certificate of the ordering engine.
    /// Penalty: its messages to the engine go unread.
    FalseVote,
    /// A batch that is malformed or holds a false signature. Penalty: it is served little, its own
    /// batches are checked apart and at a quarter of the rate, and its lane is on probation.
    FalseBatch,
    /// More voters than may cheat had to ask the leader for a batch of its lane. A slow link can
    /// cause that, so the penalty is only a precaution: its lane is on probation at that leader.
    WithheldBatch,
    /// A false certificate of a tick, or two hashes for a tick of which it has not signed both.
    /// Penalty: no certificate and no such pair in its reports is checked.
    FalseCertificate,
    /// An attestation with a false signature. Penalty: its attestations are checked one by one.
    FalseAttestation,
    /// Two signed hashes for one tick. The operator gets the evidence, and no more for this peer.
    Equivocation,
    /// A false piece of history or of a snapshot. Penalty: it is asked only when all others fail.
    FalsePiece,
}

impl Offence {
    const COUNT: usize = Self::FalsePiece as usize + 1;

    /// How long the penalty lasts after the last offence. A penalty that could keep a repaired
    /// witness out of a quorum is short. One that only changes the order of our own work is long.
    pub fn duration(self) -> Duration {
        match self {
            Self::FalseVote => Duration::from_millis(600),
            Self::FalseBatch | Self::FalseCertificate => Duration::from_secs(3),
            Self::WithheldBatch => Duration::from_secs(5),
            Self::FalseAttestation | Self::FalsePiece => Duration::from_mins(10),
            Self::Equivocation => Duration::from_hours(24),
        }
    }

    /// How many offences in quick succession go unpunished.
    fn tolerated_count(self) -> u32 {
        match self {
            // A repaired witness's votes conflict with those that it had cast ahead as a cheat.
            Self::FalseVote => 4,
            _ => 0,
        }
    }
}

/// A peer's answer to a ping.
#[derive(Clone, Copy, Debug)]
pub struct Pong {
    pub asked_at: Instant,
    pub heard_at: Instant,
    /// The peer's wall clock at some moment between those two, by its own word.
    pub wall: UnixMs,
    /// How long the last sync of the peer's log took, by its own word.
    pub sync: Duration,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    heard_at: Option<Instant>,
    pong: Option<Pong>,
    /// The newest tick that the peer has executed and saved, and when it last said so.
    report: Option<(Tick, Instant)>,
    /// The newest tick in the peer's history, by its own word.
    tip: Tick,
    abstains: bool,
    /// For each offence, when the last one will be forgotten. They are forgotten one after another.
    forgotten_at: [Instant; Offence::COUNT],
}

impl Peer {
    fn silence(&self, now: Instant) -> Duration {
        self.heard_at.map_or(Duration::MAX, |heard_at| now - heard_at)
    }
}

type Rows = BTreeMap<WitnessId, Peer>;

#[derive(Default)]
struct Table {
    rows: Rows,
    /// The epoch and its number of seats. `None` for peers that are no committee.
    owner: Option<(Epoch, usize)>,
}

/// One table for each node and epoch, so that no newcomer answers for its seat's last holder. All
/// clones share it.
#[derive(Clone, Default)]
pub struct PeerTable(Arc<Mutex<Arc<Mutex<Table>>>>);

impl PeerTable {
    /// A witness speaks to all in every tick, so this much silence is three messages lost in a row.
    pub const SILENCE_MAX: Duration = Duration::from_millis(1_800);

    /// A table with the same rows, which keeps them when this one is [redirected](Self::redirect).
    pub fn pinned(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// From now on this table and its clones have the rows of `other`. For work that outlasts an epoch.
    pub fn redirect(&self, other: &Self) {
        let rows = other.0.lock().clone();
        *self.0.lock() = rows;
    }

    /// Keeps no row of a higher seat, as a late answer from a larger committee would make one.
    pub fn assign_to(&self, committee: &Committee) {
        self.0.lock().lock().owner = Some((committee.epoch(), committee.size()));
    }

    /// Whether no other epoch has filled it, in which the seats had other holders.
    pub fn may_be_of(&self, epoch: Epoch) -> bool {
        self.0.lock().lock().owner.is_none_or(|(owner, _)| owner == epoch)
    }

    pub fn handle_heard(&self, peer: WitnessId, now: Instant) {
        self.update(peer, |peer| peer.heard_at = peer.heard_at.max(Some(now)));
    }

    /// How long ago the peer was last heard, or [`Duration::MAX`].
    pub fn silence(&self, peer: WitnessId, now: Instant) -> Duration {
        self.get(peer).silence(now)
    }

    pub fn is_live(&self, peer: WitnessId, now: Instant) -> bool {
        self.silence(peer, now) < Self::SILENCE_MAX
    }

    /// The live peers, in order.
    pub fn live(&self, now: Instant) -> Vec<WitnessId> {
        let is_live = |peer: &Peer| peer.silence(now) < Self::SILENCE_MAX;
        self.with_rows(|rows| rows.iter().filter(|row| is_live(row.1)).map(|row| *row.0).collect())
    }

    /// Returns the peer's previous pong.
    pub fn handle_pong(&self, peer: WitnessId, pong: Pong) -> Option<Pong> {
        self.update(peer, |peer| peer.pong.replace(pong))
    }

    /// The last pong of each peer that has sent one.
    pub fn pongs(&self) -> Vec<Pong> {
        self.with_rows(|rows| rows.values().filter_map(|peer| peer.pong).collect())
    }

    /// The peer says that it has executed and saved this tick.
    pub fn handle_report(&self, peer: WitnessId, saved: Tick, now: Instant) {
        self.handle_heard(peer, now);
        self.update(peer, |peer| {
            peer.report = Some((saved, now));
            // A peer that is starting reports less than its history holds.
            peer.tip = peer.tip.max(saved);
        });
    }

    /// The newest tick that more than `count` peers have just reported. Old reports do not count,
    /// since a peer may have lost its disk since.
    pub fn saved_by_more_than(&self, count: usize, now: Instant) -> Tick {
        let reports: Vec<_> =
            self.with_rows(|rows| rows.values().filter_map(|peer| peer.report).collect());
        let fresh =
            reports.into_iter().filter(|&(_, reported_at)| now - reported_at < Self::SILENCE_MAX);
        let mut ticks: Vec<_> = fresh.map(|(saved, _)| saved).collect();
        ticks.sort_unstable();
        ticks.into_iter().nth_back(count).unwrap_or_default()
    }

    /// The peer says that its history ends at this tick.
    pub fn handle_tip(&self, peer: WitnessId, tip: Tick, now: Instant) {
        self.handle_heard(peer, now);
        self.update(peer, |peer| peer.tip = tip);
    }

    /// The newest tick that the peer claims to hold. Unverified, so it may only steer whom we ask.
    pub fn tip(&self, peer: WitnessId) -> Tick {
        self.get(peer).tip
    }

    /// Whether the peer has failed to sign this witness's hash for the newest tick that could show that.
    pub fn handle_abstention(&self, peer: WitnessId, abstains: bool) {
        self.update(peer, |peer| peer.abstains = abstains);
    }

    /// Whether no certificate can count on the peer's signature, although it may be alive.
    pub fn abstains(&self, peer: WitnessId, now: Instant) -> bool {
        self.get(peer).abstains || self.is_penalized(peer, Offence::FalseAttestation, now)
    }

    pub fn blame(&self, peer: WitnessId, offence: Offence, now: Instant) {
        // However many offences were still queued, the penalty ends one duration after the last.
        let latest = now + offence.duration() * (offence.tolerated_count() + 1);
        self.update(peer, |peer| {
            let forgotten_at = &mut peer.forgotten_at[offence as usize];
            *forgotten_at = latest.min(now.max(*forgotten_at) + offence.duration());
        });
    }

    pub fn is_penalized(&self, peer: WitnessId, offence: Offence, now: Instant) -> bool {
        let forgotten_at = self.get(peer).forgotten_at[offence as usize];
        forgotten_at > now + offence.duration() * offence.tolerated_count()
    }

    fn get(&self, peer: WitnessId) -> Peer {
        self.with_rows(|rows| rows.get(&peer).copied().unwrap_or_default())
    }

    fn update<T>(&self, peer: WitnessId, change: impl FnOnce(&mut Peer) -> T) -> T {
        let shared = self.0.lock();
        let Table { rows, owner } = &mut *shared.lock();
        if owner.is_some_and(|(_, count)| usize::from(peer) >= count) {
            return change(&mut Peer::default());
        }
        change(rows.entry(peer).or_default())
    }

    fn with_rows<T>(&self, work: impl FnOnce(&mut Rows) -> T) -> T {
        work(&mut self.0.lock().lock().rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Offence::*;

    const OFFENCES: [Offence; Offence::COUNT] = [
        FalseVote,
        FalseBatch,
        WithheldBatch,
        FalseCertificate,
        FalseAttestation,
        Equivocation,
        FalsePiece,
    ];
    const NOW: Instant = Instant::from_ms(1_000);

    #[test]
    fn a_penalty_ends_in_time_however_often_it_was_earned_and_touches_nothing_else() {
        for offence in OFFENCES {
            let table = PeerTable::default();
            table.handle_heard(1, NOW);
            for _ in 0..1_000 {
                table.blame(1, offence, NOW);
            }
            for other in OFFENCES {
                assert_eq!(table.is_penalized(1, other, NOW), other == offence);
                assert!(!table.is_penalized(2, other, NOW));
            }
            assert!(table.is_live(1, NOW));
            let almost = offence.duration() - Duration::from_millis(1);
            assert!(table.is_penalized(1, offence, NOW + almost));
            assert!(!table.is_penalized(1, offence, NOW + offence.duration()));
        }
    }

    #[test]
    fn a_lesser_offence_does_not_shorten_the_penalty_for_a_greater() {
        let table = PeerTable::default();
        table.blame(1, FalsePiece, NOW);
        table.blame(1, FalseCertificate, NOW);
        assert!(table.is_penalized(1, FalsePiece, NOW + Duration::from_mins(9)));
    }

    #[test]
    fn the_fifth_false_vote_mutes_and_then_one_is_read_in_each_duration() {
        let table = PeerTable::default();
        let read_count = |now| {
            let unmuted = (0..100).take_while(|_| !table.is_penalized(1, FalseVote, now));
            unmuted.inspect(|_| table.blame(1, FalseVote, now)).count()
        };
        let counts = [0, 599, 600, 1_200, 60_000].map(|ms| read_count(Instant::from_ms(ms)));
        assert_eq!(counts, [5, 0, 1, 1, 5]);
    }

    #[test]
    fn a_tick_counts_as_saved_only_on_fresh_reports_from_more_than_may_lie() {
        let table = PeerTable::default();
        for (peer, saved) in [(1, Tick::MAX), (2, Tick(7)), (3, Tick(5))] {
            table.handle_report(peer, saved, NOW);
        }
        assert_eq!(table.saved_by_more_than(1, NOW), Tick(7));
        // Peer 2 starts again, and says that it has nothing yet. Its history may still hold the tick.
        table.handle_report(2, Tick(0), NOW);
        assert_eq!((table.saved_by_more_than(1, NOW), table.tip(2)), (Tick(5), Tick(7)));
        let later = NOW + PeerTable::SILENCE_MAX;
        table.handle_heard(3, later);
        assert_eq!((table.saved_by_more_than(0, later), table.live(later)), (Tick(0), vec![3]));
    }

    #[test]
    fn the_specification_lists_every_offence() {
        let specification = include_str!("../../../docs/internals/timeouts.md");
        for offence in OFFENCES {
            let row = format!("| `{offence:?}` | {} s |", offence.duration().as_secs_f64());
            assert!(specification.contains(&row), "{row}");
        }
    }
}
