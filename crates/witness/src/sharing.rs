//! Connects the keeper of [shared history](hollowmere_history::fragments) to a witness's certified state,
//! its key and its door.

use crate::{
    Handle,
    handle::{Stores, while_open},
};
use futures::future::join;
use hollowmere_governance::{
    cold_keys::Custody,
    next_sequence,
    pledges::{self, Statement, Statements, pledger_id},
};
use hollowmere_history::fragments::{Seat, SharingStatus, View, rules::Limits};
use hollowmere_host::Leisure;
use hollowmere_protocol::{
    Action, CheckedAction, Tick, Upgrade, WitnessId,
    keys::{PublicKey, SecretKey},
    pledge::{Pledge, Terms, Vote},
};
use hollowmere_state::{Threads, World};
use std::{convert::Infallible, sync::LazyLock, time::Duration};

const PAUSE: Duration = Duration::from_millis(100);
const VOTE_PAUSE: Duration = Duration::from_secs(3);

/// What the operator has set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SharingConfig {
    /// The witness votes for these terms, unless it has voted or the world has chosen.
    pub vote: Option<Terms>,
    pub is_full_archive: bool,
}

impl SharingConfig {
    /// For an operator whose setting cannot vote.
    pub const NEEDS_COLD_KEY: &str = "your seat has not voted to share history: only its cold key \
        can, so `share_history` does nothing. Run `hollowmere share-history`";
}

struct Sharer<'a> {
    handle: &'a Handle,
    key: &'a SecretKey,
    /// A world that does not share starts none.
    leisure: LazyLock<Threads>,
}

impl Handle {
    /// Does this witness's part in sharing history, which is nothing until the world has chosen to.
    pub async fn share_history(&self, key: &SecretKey, config: SharingConfig) -> Infallible {
        let leisure: LazyLock<Threads> = LazyLock::new(|| Threads::new(1).at_leisure());
        let sharer = &Sharer { handle: self, key, leisure };
        let keep = async {
            loop {
                let share = |stores: Stores| async move {
                    stores.history.share(sharer, config.is_full_archive).await
                };
                while_open(self.stores.clone(), share).await;
                (self.sleep)(PAUSE).await;
            }
        };
        let vote = async {
            let mut sequence = None;
            while config.vote.is_some_and(|terms| sharer.vote(terms, &mut sequence).is_none()) {
                (self.sleep)(VOTE_PAUSE).await;
            }
        };
        join(keep, vote).await.0
    }

    /// `None` unless this witness shares history.
    pub fn sharing_status(&self) -> Option<SharingStatus> {
        self.stores.borrow().as_ref()?.history.sharing_status()
    }
}

impl Sharer<'_> {
    /// `Some` once this key has nothing more to vote for. Every try has the first one's `sequence`, so that
    /// none undoes a vote that the operator has cast since.
    fn vote(&self, terms: Terms, sequence: &mut Option<u64>) -> Option<()> {
        let (newest, founding) =
            (self.handle.recent().newest_if_current()?.clone(), &self.handle.founding);
        let (tick, world) = (newest.certified.tick(), &newest.world);
        let seat = founding.committees.at(tick).witness_with(&self.key.public())?;
        if !pledges::lacks_vote(world, seat, tick, founding) {
            return Some(());
        }
        if Custody::of(world, seat).cold_key().is_some() {
            tracing::error!("{}", SharingConfig::NEEDS_COLD_KEY);
            return Some(());
        }
        let (id, record) = (pledger_id(seat), world.record(pledger_id(seat)));
        let sequence =
            *sequence.get_or_insert(next_sequence(id, record.as_deref(), tick, founding));
        self.submit(seat, tick, sequence, Statement::Vote(Vote::Share(terms)));
        None
    }

    fn statements(&self, world: &World, seat: WitnessId, tick: Tick) -> Statements {
        Statements::of(world.record(pledger_id(seat)).as_deref(), seat, tick, &self.handle.founding)
    }

    fn submit(&self, seat: WitnessId, tick: Tick, sequence: u64, statement: Statement) {
        let (founding, expiry) = (&self.handle.founding, tick + Action::LIFE_TICKS / 2);
        let verb = statement.verb().into();
        let action =
            CheckedAction::sign(founding, self.key, pledger_id(seat), sequence, expiry, verb);
        self.handle.door().submit_own(action);
    }
}

impl Seat for Sharer<'_> {
    fn key(&self) -> PublicKey {
        self.key.public()
    }

    fn view(&self) -> Option<View> {
        let (has_lease, recent) = (self.handle.has_lease(), self.handle.recent());
        let (tick, world) = recent.newest().map(|it| (it.certified.tick(), &it.world))?;
        let (sharing, committee) =
            (pledges::sharing(world)?, self.handle.founding.committees.at(tick));
        let pledges = committee.witness_ids().map(|seat| self.statements(world, seat, tick).pledge);
        Some(View {
            tick,
            sharing,
            limits: Limits::of(committee),
            seat: committee.witness_with(&self.key.public()),
            keys: committee.cards().iter().map(|card| card.ed25519).collect(),
            pledges: pledges.collect(),
            is_current: recent.current && has_lease,
        })
    }

    fn tick(&self) -> Tick {
        self.handle.recent().newest().map_or(Tick(0), |it| it.certified.tick())
    }

    fn upgrade(&self) -> Upgrade {
        self.handle.recent().newest().map_or(Upgrade::NONE, |it| self.handle.to_pledge(&it.world))
    }

    fn pledge(&self, seat: WitnessId, tick: Tick, sequence: u64, pledge: Pledge) {
        self.submit(seat, tick, sequence, Statement::Pledge(pledge));
    }

    fn leisure(&self) -> Leisure {
        crate::leisure::on(&self.leisure)
    }
}
