//! What the commands that vote share. A seat votes with its witness's key, or by a ballot for its cold key.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use hollowmere_gateway::json;
use hollowmere_governance::{
    cold_keys::{COLD_KEYS_ID, ColdKeys, Custody},
    motion::{Motions, Vote},
    next_sequence,
};
use hollowmere_protocol::{
    Action, EntityId, Epoch, Fate, Founding, FoundingRecord, Tick, WitnessId, keys::SecretKey,
};

use super::ports::Ports;
use crate::{
    ballot_file::{BallotFile, FiledVote},
    files,
    node::{config, key_file},
};

/// Of a vote that the hot key casts.
const LIFE_TICKS: u64 = 30;

#[derive(clap::Args, Clone)]
#[group(id = "voter-args")]
#[command(next_help_heading = "For a seat with a cold key")]
pub struct Args {
    /// Vote for the seat that this witness holds [default: the seat of `key`].
    #[arg(long = "as", value_name = "NAME")]
    holder: Option<String>,
    /// Where to write the ballot that the cold key is to sign.
    #[arg(long, default_value = "ballot.json", value_name = "FILE")]
    ballot: PathBuf,
    /// For how long that ballot can be cast: at most a week.
    #[arg(long, default_value = "1day", value_parser = humantime::parse_duration, value_name = "TIME")]
    valid_for: Duration,
    #[command(flatten)]
    pub config: config::Args,
}

impl Args {
    /// For the witness's own key.
    pub fn hot(config: config::Args) -> Self {
        Self { holder: None, ballot: PathBuf::new(), valid_for: Duration::ZERO, config }
    }
}

pub struct Voter {
    args: Args,
    pub ports: Ports,
    key: Option<SecretKey>,
    id: EntityId,
    pub seat: WitnessId,
    pub custody: Custody,
    /// The newest certified tick when it connected.
    pub now: Tick,
    /// The record of the id under which it votes, in that tick.
    pub record: Bytes,
}

impl Voter {
    /// Teaches `founding` the hand-overs. `id_of` gives the id under which a seat votes.
    pub async fn connect(
        args: &Args,
        founding: &Arc<Founding>,
        id_of: fn(WitnessId) -> EntityId,
    ) -> anyhow::Result<Self> {
        let config = args.config.clone().load()?;
        let path = config.key.as_deref().filter(|_| args.holder.is_none());
        let key = path.map(key_file::read).transpose()?.map(|key| key.ed25519().clone());
        let who = match (&args.holder, path) {
            (Some(name), _) => format!("{name:?}"),
            (None, path) => {
                format!("the key in {}", path.context("voting needs your `key`")?.display())
            }
        };
        let ports = Ports::find(&config, founding).await?;

        // A vote counts in the next tick at the earliest, so that tick's committee numbers the seats.
        let seat_after = |tick: Tick| {
            let committee = founding.committees.at(tick.next());
            let named = committee.cards().iter().find(|it| Some(&it.name) == args.holder.as_ref());
            let public = key.as_ref().map(SecretKey::public).or(named.map(|card| card.ed25519));
            let seat = public.and_then(|public| committee.witness_with(&public));
            seat.with_context(|| format!("{who} has no seat now"))
        };
        // Only a certified tick shows that no hand-over is missing from the chain.
        let (mut earlier, _) = ports.present_record(COLD_KEYS_ID).await?;
        let (seat, now, record) = loop {
            let seat = seat_after(earlier)?;
            let (now, record) = ports.record_from(id_of(seat), earlier).await?;
            if seat_after(now)? == seat {
                break (seat, now, record);
            }
            earlier = now;
        };
        let (id, custody) = (id_of(seat), Custody::Hot);
        let mut voter = Self { args: args.clone(), ports, key, id, seat, custody, now, record };
        if let Some(keys) = ColdKeys::from_record(Some(&voter.look_up(COLD_KEYS_ID).await?)) {
            voter.custody = keys.custody(seat);
        }
        if args.holder.is_some() && voter.custody.cold_key().is_none() {
            bail!("{who} has no cold key, so only its own `key` votes for it");
        }
        Ok(voter)
    }

    /// The proved record of any id, in tick `now` or a later one.
    pub async fn look_up(&self, id: EntityId) -> anyhow::Result<Bytes> {
        Ok(self.ports.record_from(id, self.now).await?.1)
    }

    /// Returns the tick in which the last vote was counted, or `None` if they wait for the cold key.
    pub async fn cast(&self, verbs: Vec<Vec<u8>>) -> anyhow::Result<Option<Tick>> {
        let founding = &self.ports.founding;
        let first_sequence = next_sequence(self.id, Some(&self.record), self.now, founding);
        let Some(cold_key) = self.custody.cold_key() else {
            if let Custody::Announced { key: Some(_), due, .. } = self.custody {
                eprintln!(
                    "Your seat adopts a cold key at tick {due}, which deletes its votes for any \
                     change. Vote again after that tick."
                );
            }
            return self.cast_hot(first_sequence, verbs).await.map(Some);
        };
        let life_ticks = self.args.valid_for.as_millis() / u128::from(founding.tick_ms);
        let ballot = BallotFile {
            founding: FoundingRecord::clone(founding),
            handovers: json::Handover::chain(&founding.committees),
            cold_key,
            voter: self.id,
            first_sequence,
            first_tick: self.now,
            life_ticks: life_ticks.try_into().unwrap_or(u32::MAX),
            votes: verbs
                .into_iter()
                .map(|verb| FiledVote { verb, signatures: Vec::new() })
                .collect(),
        };
        println!("{}", ballot.describe(&ballot.check()?)?);
        files::write_output(&self.args.ballot, &ballot)?;
        println!(
            "NOT CAST YET. Take {0} to your cold key, and run `hollowmere cold sign {0}` there.",
            self.args.ballot.display()
        );
        Ok(None)
    }

    /// For a vote that either key may cast, and that should not wait for an offline machine.
    pub fn prefer_hot_key(&mut self) {
        if self.args.holder.is_none() {
            self.custody = Custody::Hot;
        }
    }

    /// With the witness's own key. Returns the tick in which the last vote was counted.
    async fn cast_hot(&self, first_sequence: u64, verbs: Vec<Vec<u8>>) -> anyhow::Result<Tick> {
        let key = self.key.as_ref().context("voting needs your `key`")?;
        let mut last = self.now;
        for (place, verb) in (0..).zip(&verbs) {
            let (sequence, expiry) = (first_sequence.saturating_add(place), last + LIFE_TICKS);
            let vote = Action::sign(
                &self.ports.founding,
                key,
                self.id,
                sequence,
                expiry,
                verb.clone().into(),
            );
            match self.ports.settle(&vote, last).await? {
                Fate::Applied { tick, .. } => last = tick,
                _ => bail!("the vote was not counted; cast it again"),
            }
        }
        check_whole(&verbs, &self.ports, self.id, last).await?;
        Ok(last)
    }
}

/// Whether a nominator's `record` is as the vote with this verb would leave it.
pub fn is_reflected(verb: &[u8], record: &[u8]) -> bool {
    let vote = Vote::of_verb(verb, Epoch(0)..=Epoch(u64::MAX));
    vote.is_some_and(|vote| Motions::from_record(Some(record)).reflect(&vote))
}

/// The votes of one command count one by one, by tick `last`, and another command's can come between them.
pub async fn check_whole(
    verbs: &[Vec<u8>],
    ports: &Ports,
    id: EntityId,
    last: Tick,
) -> anyhow::Result<()> {
    if verbs.len() > 1 {
        let (_, record) = ports.record_from(id, last).await?;
        ensure!(
            verbs.iter().all(|verb| is_reflected(verb, &record)),
            "this does not stand as a whole, since another vote of your seat or a change of seats \
             came between its parts. See `hollowmere status`, and vote again"
        );
    }
    Ok(())
}
