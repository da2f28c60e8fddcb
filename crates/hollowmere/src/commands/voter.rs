//! What `amend` and `nominate` share: an operator acts with the witness's own key.

use std::{sync::Arc, time::SystemTime};

use anyhow::{Context, bail};
use bytes::Bytes;
use hollowmere_client::{ActError, Config, Event, Fate, Follow, Health, Player};
use hollowmere_protocol::{EntityId, Founding, Tick, WitnessId};

use crate::{
    chain,
    node::{addresses, config, key_file},
    remote::{Remotes, is_sound_url},
};

pub struct Voter {
    player: Player,
    urls: Arc<[String]>,
    /// The newest certified tick when it connected.
    pub now: Tick,
    /// The record of the id under which it votes, in that tick.
    pub record: Bytes,
}

impl Voter {
    /// Teaches `founding` the hand-overs. `id_of` gives the id under which a seat votes.
    pub async fn connect(
        config: &config::Config,
        founding: &Arc<Founding>,
        id_of: fn(WitnessId) -> EntityId,
    ) -> anyhow::Result<Self> {
        let path = config.key.as_ref().context("voting needs your `key`")?;
        let key = key_file::read(path)?;
        let mut urls = vec![config::local_url(config.listen_public)];
        urls.extend(config.follow.iter().cloned());
        // A newcomer needs no address list.
        let (listed, _) = addresses::read(&config.addresses, founding).unwrap_or_default();
        let listed = listed.into_iter().filter_map(|address| address.public_url);
        urls.extend(listed.filter(|url| is_sound_url(url)));
        chain::fetch(&Remotes::new(&urls)?, founding).await?;

        let committee = founding.committees.at(founding.tick_at(SystemTime::now()));
        let seat = committee.witness_with(&key.ed25519().public());
        let seat =
            seat.with_context(|| format!("the key in {} has no seat now", path.display()))?;
        let (follow, gateways) = (Follow::Citizen(id_of(seat)), (0..urls.len()).collect());
        let client = Config::new(follow, Some(key.ed25519().clone()), gateways);
        let urls: Arc<[String]> = urls.into();
        let mut player = Player::new(founding.clone(), urls.clone(), client);

        eprintln!("Waiting for a certified tick, then for the vote's receipt.");
        let (now, record) = next_record(&mut player).await?;
        Ok(Self { player, urls, now, record })
    }

    /// The proved record of any id, in tick `now` or a later one.
    pub async fn look_up(&self, id: EntityId) -> anyhow::Result<Bytes> {
        let client = Config::new(Follow::Citizen(id), None, (0..self.urls.len()).collect());
        let founding = self.player.client().founding().clone();
        let mut player = Player::new(founding, self.urls.clone(), client);
        loop {
            let (tick, record) = next_record(&mut player).await?;
            if tick >= self.now {
                return Ok(record);
            }
        }
    }

    /// Returns the tick in which the vote was counted.
    pub async fn cast(
        &mut self,
        last_sequence: Option<u64>,
        verb: Vec<u8>,
    ) -> anyhow::Result<Tick> {
        self.player.skip_to_sequence(last_sequence.map_or(0, |last| last.saturating_add(1)));
        match self.player.perform(verb).await? {
            (_, Fate::Applied { tick, .. }) => Ok(tick),
            _ => bail!("the vote was not counted; cast it again"),
        }
    }
}

async fn next_record(player: &mut Player) -> anyhow::Result<(Tick, Bytes)> {
    loop {
        match player.next().await {
            Event::Tick(seen) => {
                if let Some((_, record)) = seen.record.clone() {
                    return Ok((seen.tick(), record));
                }
            }
            Event::Health(Health::TwoChains) => bail!(ActError::TwoChains),
            _ => {}
        }
    }
}
