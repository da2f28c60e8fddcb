//! The engine's settings.

use super::{Digest, Engine, Final, JOURNAL, Links, Scheme, View, page_cache, views::TERM_VIEWS};
use commonware_consensus::{
    simplex::{
        self, Floor, ForwardPolicy, SkipBudget, SkipPolicy,
        elector::{self, Scheduled, Terms},
    },
    types::{Participant, Round, TermLength, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::{NZDuration, NZU32, NZUsize, ordered::Set};
use hollowmere_host::{Layered, Runtime};
use hollowmere_network::Channel;
use std::{num::NonZeroU64, time::Duration};

/// The engine's own timeouts end only a term in which no tick falls due, as in a split vote.
const TIMEOUT: Duration = Duration::from_mins(10);

impl Engine {
    /// Starts voting, after `floor`. The handle ends only if the disk fails.
    pub fn start(&self, context: impl Runtime, floor: Option<Final>, links: &Links) -> Handle<()> {
        let first =
            || Floor::Genesis(Digest::from(crate::cuts::Cut::first(&self.committee).digest().0));
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            elector: AlwaysTheGhost(self.scheme.ghost()),
            blocker: links.clone(),
            automaton: links.clone(),
            relay: links.clone(),
            reporter: links.clone(),
            track_historical_votes: false,
            strategy: Sequential,
            partition: JOURNAL.into(),
            mailbox_size: NZUsize!(1024),
            epoch: self.epoch(),
            floor: floor.map_or_else(first, |floor| Floor::Finalized(floor.0)),
            replay_buffer: NZUsize!(64 << 10),
            write_buffer: NZUsize!(16 << 10),
            page_cache: page_cache(),
            leader_timeout: TIMEOUT,
            certification_timeout: 2 * TIMEOUT,
            timeout_retry: Duration::from_millis(300),
            view_retention: ViewDelta::new(8),
            // Only with skipping does the engine heed its leader's vote to nullify.
            skip: SkipPolicy::Enabled {
                timeout: 3 * TIMEOUT,
                budget: SkipBudget::Fixed(NonZeroU64::MAX),
            },
            fetch_timeout: NZDuration!(Duration::from_millis(500)),
            fetch_retry_delay: Duration::from_millis(50),
            forward: ForwardPolicy::Disabled,
        };
        // A vote that decides nothing, or the engine would skip a ghost that it has never heard.
        links.give_up(View(0));
        let [votes, quorums, repair] = [Channel::Votes, Channel::Quorums, Channel::Repair]
            .map(|channel| links.channel(channel));
        links.hold_until_synced();
        let context = Layered { inner: context, layer: self.journal.ahead_of_the_disk() };
        simplex::Engine::new(context, config).start(votes, quorums, repair)
    }
}

#[derive(Clone)]
struct AlwaysTheGhost(Participant);

impl elector::Config<Scheme> for AlwaysTheGhost {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for AlwaysTheGhost {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::stable(TermLength::new(NZU32!(TERM_VIEWS)), 3 * TIMEOUT, ViewDelta::new(1))
    }

    fn elect(&self, _: Round, (): ()) -> Participant {
        self.0
    }
}
