//! When a witness that downloads in a halt gives up the record of a saved tick without any operator.
//!
//! That all peers lack a record shows nothing, since they may have to attest its tick again. So there
//! must also be [`Grounds`] to think that an honest disk had the record and has lost it. Where there are
//! none, only a [reopening](crate::reopening) can give the record up.

use hollowmere_host::time::Instant;
use hollowmere_protocol::{Committee, Tick, WitnessId};
use std::{collections::BTreeSet, time::Duration};

/// The copy gets so long to bring a record before peers are asked about it, and between two questions.
const COPY_WAIT: Duration = Duration::from_secs(4);
/// How long to wait for the other peers, once a quorum is known to lack a record.
const ABSENT_PEERS_WAIT: Duration = Duration::from_secs(60);
/// How long ordering may take to fetch the batches of so many ticks, which it asks for at once.
const BATCHES_WAIT: Duration = Duration::from_secs(8);
const BATCHES_TICKS: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grounds {
    /// More than a third report that they have saved the tick, so an honest one had its record.
    Reports,
    /// This witness's own state is beyond the tick. From an older state the tick could be attested
    /// again, so a peer that has one counts as a holder.
    OwnState,
}

pub struct Answer {
    pub peer: WitnessId,
    pub lacks_record: bool,
    /// Asked for only on the grounds of [`Grounds::OwnState`].
    pub states: Vec<Tick>,
}

pub struct GivenUp {
    /// Whether every peer has been there for long enough to give the tick's batches.
    pub has_asked_all: bool,
}

/// Into one record at a time.
pub struct Inquiry {
    grounds: Grounds,
    tick: Tick,
    ask_at: Instant,
    /// Since when a quorum has lacked the record, without a break.
    lacked_since: Option<Instant>,
    /// A peer's first claim to a tick begins the wait anew, since it may have only just come back.
    claims: BTreeSet<(Tick, WitnessId)>,
    /// From which tick on, and since when, records were given up while every peer answered.
    all_since: Option<(Tick, Instant)>,
}

impl Inquiry {
    pub fn new(grounds: Grounds, tick: Tick, now: Instant) -> Self {
        let (ask_at, claims) = (now + COPY_WAIT, BTreeSet::new());
        Self { grounds, tick, ask_at, lacked_since: None, claims, all_since: None }
    }

    /// Whether to ask every peer about the `wanted` record now.
    pub fn poll_ask(&mut self, wanted: Tick, do_grounds_hold: bool, now: Instant) -> bool {
        if wanted != self.tick {
            *self = Self::new(self.grounds, wanted, now);
        }
        // The wait must be unbroken, or a holder that has just come back would get none of it.
        match (do_grounds_hold, self.grounds) {
            (true, _) => {}
            (false, Grounds::OwnState) => self.lacked_since = None,
            (false, Grounds::Reports) => {
                *self = Self { ask_at: self.ask_at, ..Self::new(self.grounds, wanted, now) };
                return false;
            }
        }
        now >= self.ask_at
    }

    /// `answers` has an entry for every peer, which is `None` if the peer was silent.
    pub fn handle_answers(
        &mut self,
        committee: &Committee,
        answers: &[Option<Answer>],
        asked_at: Instant,
    ) -> Option<GivenUp> {
        let tick = self.tick;
        let (lacking, claiming): (Vec<_>, Vec<_>) = answers
            .iter()
            .flatten()
            .partition(|it| it.lacks_record && it.states.iter().all(|&state| state >= tick));
        // This witness is one of those that agree.
        let agreeing = 1 + match self.grounds {
            Grounds::Reports => lacking.len(),
            Grounds::OwnState => lacking.iter().filter(|it| !it.states.is_empty()).count(),
        };
        let (known_count, is_quorum) = (self.claims.len(), agreeing >= committee.quorum());
        self.claims.extend(claiming.iter().map(|it| (tick, it.peer)));
        self.lacked_since.take_if(|_| !is_quorum || self.claims.len() > known_count);
        let has_waited =
            is_quorum && asked_at >= *self.lacked_since.get_or_insert(asked_at) + ABSENT_PEERS_WAIT;
        let is_given_up =
            has_waited || lacking.len() == answers.len() && agreeing > committee.faults_max();

        let is_asking_all = is_given_up && answers.iter().all(Option::is_some);
        self.all_since.take_if(|(first, _)| !is_asking_all || tick >= *first + BATCHES_TICKS);
        let has_asked_all = is_asking_all
            && asked_at >= self.all_since.get_or_insert((tick, asked_at)).1 + BATCHES_WAIT;
        if !is_given_up {
            self.ask_at = asked_at + COPY_WAIT;
        }
        is_given_up.then_some(GivenUp { has_asked_all })
    }

    /// The next record gets no new waits, since damage often takes a run of records.
    pub fn handle_passed(&mut self) {
        self.tick += 1;
    }
}
