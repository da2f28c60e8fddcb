//! Play Hollowmere from a program. `examples/woodcutter.rs` is a whole bot.
//!
//! [`Bot`] adds the game to a [`Player`], which verifies everything and knows no rules: typed verbs and
//! outcomes, the things in sight, and the way round obstacles.

pub mod social;
mod way;

pub use hollowmere_client as client;
pub use hollowmere_protocol::{EntityId, Hash, keys::SecretKey};
pub use hollowmere_rules as rules;
pub use way::next_leg;

use client::{ActError, Config, DiscoverError, Event, Fate, Follow, Health, JoinError, Player};
use hollowmere_protocol::{
    Epoch, Founding, HandoverError, Tick,
    account::{self, Account},
    decode, encode,
    keys::PublicKey,
};
use rules::{Citizen, Failure, Outcome, Params, Sight, Tile, Verb};
use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Discover(#[from] DiscoverError),
    #[error(transparent)]
    Join(#[from] JoinError),
    #[error(transparent)]
    Act(#[from] ActError),
    #[error(transparent)]
    Chain(#[from] HandoverError),
    #[error(transparent)]
    Names(#[from] client::BadNames),
    #[error("that world plays the game {0:?}, and this library knows only Hollowmere")]
    OtherGame(String),
    #[error("that key may not act for that citizen")]
    Stranger,
    /// This is proved and final, so the verb is safe to send again.
    #[error("the action never applied: {0:?}")]
    Rejected(Fate),
    #[error("the world's rules are newer than this library")]
    Outdated,
    /// The action met a bug in the rules.
    #[error(transparent)]
    Engine(client::AccountOutcome),
}

/// A citizen, resource, creature or plot that is in sight.
#[derive(Clone, Debug)]
pub struct Thing {
    pub id: EntityId,
    pub at: Tile,
    pub sight: Sight,
}

/// A bot sees ticks only while one of its calls is awaited. It keeps the world's chain of hand-overs in
/// `~/.local/state/hollowmere/`, if it can write there, so that no later run goes back to a past committee.
pub struct Bot {
    /// For more than one action at a time, and for events.
    pub player: Player,
    /// Keep these two to come back with [`Bot::rejoin`].
    pub citizen: EntityId,
    pub secret: [u8; 32],
    params: Params,
    me: Citizen,
    key: PublicKey,
    safe_until: Tick,
}

impl Bot {
    /// Enters as a new citizen, through any one witness. Give the `world`'s id unless you trust `url`.
    pub async fn join(url: &str, world: Option<Hash>, name: &str) -> Result<Self, Error> {
        let (founding, addresses) = discover(url, world).await?;
        let secret = rand::random();
        let key = SecretKey::from_seed(&secret);
        let newcomer = client::join(founding, addresses, &key, name, |_| Ok(())).await?;
        Self::arrive(newcomer.player, newcomer.join.citizen, secret, None).await
    }

    /// Any holder of an id can add any key. So this refuses a key that has never acted, if the citizen has other keys or
    /// the world is old enough for a lapse: see [`Self::rejoin_with_new_key`].
    pub async fn rejoin(
        url: &str,
        world: Option<Hash>,
        citizen: EntityId,
        secret: [u8; 32],
    ) -> Result<Self, Error> {
        Self::rejoin_with_chain(url, world, citizen, secret, &[]).await
    }

    /// For a key that may never have acted. `safe_until` is the field of that name in a file from `act grant`.
    pub async fn rejoin_with_new_key(
        url: &str,
        world: Option<Hash>,
        citizen: EntityId,
        secret: [u8; 32],
        safe_until: u64,
    ) -> Result<Self, Error> {
        Self::come_back(url, world, citizen, secret, Some(Tick(safe_until)), &[]).await
    }

    /// For a bot whose home does not last. It never goes back behind the [chain](Self::chain) that an earlier run saved.
    pub async fn rejoin_with_chain(
        url: &str,
        world: Option<Hash>,
        citizen: EntityId,
        secret: [u8; 32],
        chain: &[Vec<u8>],
    ) -> Result<Self, Error> {
        Self::come_back(url, world, citizen, secret, None, chain).await
    }

    async fn come_back(
        url: &str,
        world: Option<Hash>,
        citizen: EntityId,
        secret: [u8; 32],
        safe_until: Option<Tick>,
        chain: &[Vec<u8>],
    ) -> Result<Self, Error> {
        let (founding, addresses) = discover(url, world).await?;
        for handover in chain {
            founding.learn(decode(handover).map_err(|_| HandoverError::Invalid)?)?;
        }
        let key = SecretKey::from_seed(&secret);
        let config =
            Config::new(Follow::Citizen(citizen), Some(key), (0..addresses.len()).collect());
        let player = Player::new(founding, addresses, config);
        match Self::arrive(player, citizen, secret, safe_until).await {
            Err(Error::Act(ActError::NotInWorld)) => Err(Error::Stranger),
            arrived => arrived,
        }
    }

    /// Waits for a fresh record with our key. The witness may be behind the one that confirmed that key, but
    /// the tick that is due next must have it.
    async fn arrive(
        mut player: Player,
        citizen: EntityId,
        secret: [u8; 32],
        safe_until: Option<Tick>,
    ) -> Result<Self, Error> {
        let (founding, key) = (player.client().founding().clone(), SecretKey::from_seed(&secret));
        let due = founding.tick_at(std::time::SystemTime::now()).next();
        let is_granted = safe_until.is_some();
        let safe_until = safe_until.unwrap_or(account::safe_after(&founding.world, Tick(0)));
        loop {
            if let Some(seen) = player.client().seen()
                && let Some((_, record)) = &seen.record
                && !seen.is_record_behind
                && player.client().health() == Health::Live
            {
                let account = Account::of_record(record);
                if !is_granted
                    && account.as_ref().is_some_and(|it| it.may_be_squatted(&key.public()))
                {
                    return Err(Error::Stranger);
                }
                if let Some(account) = account
                    && account.live_key(&key.public()).is_some()
                    && account.is_still_of(&key.public(), safe_until)
                    && !account::is_open(&founding.world, Some(record), seen.tick().next())
                {
                    let me = Citizen::decode(record).ok_or(Error::Outdated)?;
                    return Ok(Self {
                        player,
                        citizen,
                        secret,
                        params: Params(founding.world),
                        me,
                        key: key.public(),
                        safe_until: account.safe_until(&founding.world),
                    });
                } else if seen.tick() >= due {
                    return Err(Error::Stranger);
                }
            }
            next_tick(&mut player).await?;
        }
    }

    /// The hand-overs that lead to the newest committee known.
    pub fn chain(&self) -> Vec<Vec<u8>> {
        let committees = &self.player.client().founding().committees;
        committees.handovers_after(Epoch(0)).iter().map(encode).collect()
    }

    /// The citizen's record as proved for [`Self::record_tick`], with all of its own actions up to [`Self::now`].
    pub fn me(&self) -> &Citizen {
        &self.me
    }

    /// The same as [`Self::now`], unless that tick came from history.
    pub fn record_tick(&self) -> u64 {
        let record = self.player.client().seen().and_then(|seen| seen.record.as_ref());
        record.map_or(0, |(tick, _)| tick.0)
    }

    /// The number of the newest verified tick.
    pub fn now(&self) -> u64 {
        self.player.client().seen().map_or(0, |seen| seen.tick().0)
    }

    pub fn position(&self) -> Tile {
        self.me.walk.position(self.now())
    }

    /// All that is in the 3 x 3 areas around. A tick that came from history shows nothing.
    pub fn things(&self) -> impl Iterator<Item = Thing> {
        let around = self.player.client().seen().and_then(|seen| seen.surroundings.as_ref());
        around.into_iter().flat_map(|around| around.sights()).filter_map(|(key, sight)| {
            let (id, sight) = (key.entity(), Sight::decode(sight)?);
            let at = match sight {
                Sight::Citizen(walk) => walk.position(self.now()),
                Sight::Creature(creature) => creature.position(&self.params, id, self.now()),
                Sight::Resource(resource) => resource.tile,
                Sight::Plot(plot) => plot.tile,
                _ => return None,
            };
            Some(Thing { id, at, sight })
        })
    }

    /// The closest thing that passes the test, which is also given the tick's number.
    pub fn nearest(&self, test: impl Fn(&Thing, u64) -> bool) -> Option<Thing> {
        let passing = self.things().filter(|thing| test(thing, self.now()));
        passing.min_by_key(|thing| self.position().distance(thing.at))
    }

    pub async fn next_tick(&mut self) -> Result<(), Error> {
        next_tick(&mut self.player).await?;
        self.read_record().await
    }

    /// Sends the verb, again and to other witnesses if need be, until its fate is proved. An action that
    /// fails in the game gives [`Outcome::Failed`].
    pub async fn act(&mut self, verb: Verb) -> Result<Outcome, Error> {
        self.player.expire_by(self.safe_until);
        let (_, fate) = self.player.perform(verb.encode()).await?;
        self.read_record().await?;
        match fate {
            Fate::Applied { outcome, .. } => match client::AccountOutcome::decode(&outcome) {
                Some(failure) => Err(Error::Engine(failure)),
                None => Outcome::decode(&outcome).ok_or(Error::Outdated),
            },
            rejected => Err(Error::Rejected(rejected)),
        }
    }

    /// As [`Self::act`], but `Claim` and `Equip` apply only to the quest or the piece that [`Self::me`] shows.
    /// A world whose rules are too old for that gets the plain verb, one action later.
    pub async fn act_as_seen(&mut self, verb: Verb) -> Result<Outcome, Error> {
        if let Some(exact) = verb.as_seen(&self.me.career) {
            let outcome = self.act(exact).await?;
            if outcome != Outcome::Failed(Failure::Malformed) {
                return Ok(outcome);
            }
        }
        self.act(verb).await
    }

    fn is_revoked(&self) -> bool {
        let record = self.player.client().seen().and_then(|seen| seen.record.as_ref());
        let account = record.and_then(|(_, record)| Account::of_record(record));
        account.is_some_and(|account| account.live_key(&self.key).is_none())
    }

    /// Walks round obstacles until `goal` is `within` so many tiles, and waits out a halt. False if there is no such way.
    /// [`Error::Rejected`] if the bot's key was revoked.
    pub async fn walk_to(&mut self, goal: Tile, within: u32) -> Result<bool, Error> {
        while self.position().distance(goal) > within {
            let Some(to) = next_leg(&self.params, self.position(), goal) else { return Ok(false) };
            let walk = match self.act(Verb::Move { to }).await {
                Ok(Outcome::Moved(walk)) => walk,
                // A move that expired, as in a halt, says nothing of the way.
                Ok(_) => continue,
                Err(Error::Rejected(_)) if !self.is_revoked() => continue,
                Err(error) => return Err(error),
            };
            while self.me.walk.started < walk.started
                || self.position() != self.me.walk.to && self.position().distance(goal) > within
            {
                self.next_tick().await?;
            }
        }
        Ok(true)
    }

    /// A tick from history comes without the record, so this goes on to one that brings it.
    async fn read_record(&mut self) -> Result<(), Error> {
        while self.player.client().record_ahead().is_none()
            && self.player.client().seen().is_some_and(|seen| seen.is_record_behind)
        {
            self.player.ask_for_record();
            // No event tells of a record that comes without its tick.
            poll_fn(|context| {
                let tick = pin!(next_tick(&mut self.player)).poll(context);
                match tick {
                    Poll::Pending if self.player.client().record_ahead().is_some() => {
                        Poll::Ready(Ok(()))
                    }
                    tick => tick,
                }
            })
            .await?;
        }
        let client = self.player.client();
        if let Some((_, record)) = client.record_ahead().or_else(|| client.seen()?.record.as_ref())
        {
            // The citizen may have lapsed, and another taken its id.
            let account = Account::of_record(record).ok_or(Error::Stranger)?;
            let is_listed = account.keys.iter().any(|listed| listed.public == self.key);
            if !is_listed || !account.is_still_of(&self.key, self.safe_until) {
                return Err(Error::Stranger);
            }
            self.safe_until = account.safe_until(&self.params.0);
            self.me = Citizen::decode(record).ok_or(Error::Outdated)?;
        }
        Ok(())
    }
}

/// Passes over the ticks that came while an action was awaited.
async fn next_tick(player: &mut Player) -> Result<(), ActError> {
    let last = player.client().seen().map(|seen| seen.tick());
    loop {
        player.client().health().check()?;
        if matches!(player.next().await, Event::Tick(seen) if Some(seen.tick()) > last) {
            return Ok(());
        }
    }
}

async fn discover(url: &str, world: Option<Hash>) -> Result<(Arc<Founding>, Arc<[String]>), Error> {
    let (founding, addresses) = client::discover(url, world).await?;
    if founding.game != "hollowmere" {
        return Err(Error::OtherGame(founding.game.clone()));
    }
    Ok((founding, addresses))
}
