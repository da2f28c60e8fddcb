//! Entering a world: draw an id, see that its slot is open, and send the join.
//!
//! A join for a [common slot](Founding::common_slots) can go through any door, but any witness can take
//! that slot first. So every second draw is from the slots of one door alone, and each time of the next.

use crate::{
    ActError, Config, Event, Fate, Follow, Health, Player, Seen, Trouble,
    doors::{Answers, Doors, shuts_out},
    transport::{is_follower, record_at, seat_at},
};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, EntityId, Founding, Tick,
    account::{self, Account, AccountOutcome, AccountVerb},
    api::Wait,
    keys::SecretKey,
};
use rand::seq::IteratorRandom;
use std::{collections::VecDeque, io, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// Enough to find a slot in 24 of 25 worlds that are 95% full.
const DRAWS_MAX: usize = 64;
/// The first draws pass lapsed citizens over, so that those are replaced only when slots are short.
const DRAWS_FOR_A_VACANCY: usize = 4;
const FIRST_TICK_PATIENCE: Duration = Duration::from_secs(15);
/// Longer than for other actions, since a newcomer may have to try many doors.
const JOIN_LIFE_TICKS: u64 = 40;
/// For a join that only one door can take. Another may be sent only once this one has expired.
const OWN_JOIN_LIFE_TICKS: u64 = 10;
/// So many doors may let a join for a slot of their own expire. With a third cheating, 1 newcomer in 6,500 gives up.
const DOORS_MAX: usize = 8;
/// After so many witnesses have given no record of a drawn id, a stream must show it.
const LOOKUP_TRIES: usize = 2;
const SEAT_PATIENCE: Duration = Duration::from_secs(5);

/// A citizen who has just joined.
pub struct Newcomer {
    pub player: Player,
    pub join: Action,
    /// Always one that [made the citizen](made_citizen).
    pub fate: Fate,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("a name has 1 to {} bytes, and no control character", account::NAME_BYTES_MAX)]
    BadName,
    #[error("no witness gave a tick{}", .0.map_or(String::new(), |trouble| format!(": {trouble}")))]
    Unreachable(Option<Trouble>),
    #[error("found no vacant citizen id: this world seems full")]
    Full,
    #[error(
        "the witnesses take no more newcomers from your network for now: try later, or another"
    )]
    NoDoor,
    /// The join has expired, and several doors said that the rules do not let this newcomer in.
    #[error("the game refused this join")]
    Refused,
    #[error("the join expired: try again")]
    Expired,
    #[error(transparent)]
    Act(#[from] ActError),
    #[error("cannot save the join: {0}")]
    Save(#[from] io::Error),
}

/// Tries `addresses` in their order. `save` is called before each join is sent, so that it can be stored
/// with the key in case the program stops half way. Its id is yours only once its fate [says so](made_citizen).
pub async fn join(
    founding: Arc<Founding>,
    addresses: Arc<[String]>,
    key: &SecretKey,
    name: &str,
    save: impl FnMut(&Action) -> io::Result<()>,
) -> Result<Newcomer, JoinError> {
    join_in_line(founding, addresses, key, name, save, |_| {}).await
}

/// Like [`join`], and tells `on_wait` the place in line while the world is full.
pub async fn join_in_line(
    founding: Arc<Founding>,
    addresses: Arc<[String]>,
    key: &SecretKey,
    name: &str,
    mut save: impl FnMut(&Action) -> io::Result<()>,
    mut on_wait: impl FnMut(Wait),
) -> Result<Newcomer, JoinError> {
    if !account::is_name(name) {
        return Err(JoinError::BadName);
    }
    let common = founding.common_slots();
    let mut gateways: Vec<_> = (0..addresses.len()).collect();
    let (mut owners, mut doors_left) = ((0..addresses.len()).cycle(), DOORS_MAX);
    let mut doors = Doors::default();
    // The last tick that any of the streams has brought.
    let (mut has_waited, mut newest) = (false, Tick(0));
    let mut asked = VecDeque::from_iter(addresses.iter().map(String::as_str));
    for draw in (0..DRAWS_MAX).filter(|_| !common.is_empty()) {
        // Nobody must be able to guess the id, and take it first.
        let (mut id, mut life_ticks) = (rand::random_range(common.clone()), JOIN_LIFE_TICKS);
        let (mut order, mut owner) = (gateways.clone(), None);
        if draw % 2 == 1
            && let Some(door) = owners.next()
            && let Some(own) = draw_at(&founding, &addresses[door]).await
        {
            (id, life_ticks, owner) = (own, OWN_JOIN_LIFE_TICKS, Some(door));
            order.sort_by_key(|&gateway| gateway != door);
        }
        let takes_lapsed = draw >= DRAWS_FOR_A_VACANCY;
        if let Some(record) = look_up(&founding, &mut asked, id).await
            && !is_wanted(&founding, &record, founding.tick_at_ms(crate::now_ms()), takes_lapsed)
        {
            continue;
        }
        let config = Config::new(Follow::Citizen(id), Some(key.clone()), order);
        let mut player = Player::new(founding.clone(), addresses.clone(), config);
        if has_waited {
            player.take_over_place(newest);
        }
        let note_wait = |wait| {
            has_waited = true;
            on_wait(wait);
        };
        let seen = first_tick(&mut player, note_wait).await?;
        newest = seen.tick();
        // The next draw does not wait again for the witnesses that were down.
        let own = gateways.iter().position(|&gateway| Some(gateway) == player.client().gateway());
        gateways.rotate_left(own.filter(|_| common.contains(&id)).unwrap_or(0));
        if !is_wanted(&founding, record(&seen).unwrap_or_default(), seen.tick(), takes_lapsed) {
            continue;
        }
        let join = player.sign(AccountVerb::Join { name: name.into() }.encode(), life_ticks)?;
        save(join.action())?;
        let join = player.send(join);
        let mut answers = Answers::new();
        match fate_unless_taken(&mut player, key, &mut answers).await {
            Ok(Some(fate)) => return Ok(Newcomer { player, join, fate }),
            Ok(None) => {}
            Err(JoinError::Expired) => {
                doors.handle_expiry(answers, owner);
                // A door beyond these addresses has a seat, as a hand-over showed.
                let addresses = &addresses[..];
                doors
                    .forget_followers(|door| async move {
                        door < addresses.len() && is_follower(&addresses[door]).await
                    })
                    .await;
                let verdict = doors.verdict(addresses.len());
                doors_left -= 1;
                if owner.is_none() || doors_left == 0 || matches!(verdict, JoinError::Refused) {
                    return Err(verdict);
                }
            }
            Err(error) => return Err(error),
        }
        newest = player.client().seen().map_or(newest, |seen| seen.tick());
    }
    Err(JoinError::Full)
}

fn is_wanted(founding: &Founding, record: &[u8], tick: Tick, takes_lapsed: bool) -> bool {
    record.is_empty()
        || takes_lapsed && account::is_open(&founding.world, Some(record), tick.next())
}

/// A stream would wait through a full world's whole line for each id, and a lookup needs no place. A proof from any
/// tick will do: no id becomes vacant again, and an old record only looks more lapsed.
async fn look_up(founding: &Founding, asked: &mut VecDeque<&str>, id: EntityId) -> Option<Bytes> {
    for _ in 0..LOOKUP_TRIES.min(asked.len()) {
        match record_at(founding, asked[0], id).await {
            Some(record) => return Some(record),
            None => asked.rotate_left(1),
        }
    }
    None
}

/// One of the slots of the witness at this address. If it lies about its seat, the join expires.
async fn draw_at(founding: &Founding, address: &str) -> Option<EntityId> {
    let committee = founding.committees.at(founding.tick_at_ms(crate::now_ms()));
    committee.slots().own(0).next()?;
    let seat = timeout(SEAT_PATIENCE, seat_at(address)).await.ok()??;
    let seat = committee.witness_ids().contains(&seat).then_some(seat)?;
    committee.slots().own(seat).choose(&mut rand::rng())
}

/// Whether the join with this fate made a citizen, whose only key is then the join's. No record can tell:
/// whoever took the id first may have added that key, and the join then gets the receipt `already_joined`.
pub fn made_citizen(fate: &Fate) -> bool {
    matches!(fate, Fate::Applied { outcome, .. } if AccountOutcome::decode(outcome).is_none())
}

fn record(seen: &Seen) -> Option<&[u8]> {
    seen.record.as_ref().map(|(_, record)| &record[..]).filter(|record| !record.is_empty())
}

async fn first_tick(
    player: &mut Player,
    mut on_wait: impl FnMut(Wait),
) -> Result<Arc<Seen>, JoinError> {
    let (mut last_trouble, mut has_halted) = (None, false);
    let mut deadline = Instant::now() + FIRST_TICK_PATIENCE;
    loop {
        match timeout_at(deadline, player.next()).await {
            Ok(Event::Tick(seen)) if seen.record.is_some() => return Ok(seen),
            Ok(Event::Health(health)) if let Err(why) = health.check() => return Err(why.into()),
            Ok(Event::Left { trouble, .. }) => last_trouble = Some(trouble),
            Ok(Event::InLine(wait)) => on_wait(wait),
            Ok(event) => has_halted |= matches!(event, Event::Health(Health::Halted)),
            Err(_) if has_halted || player.client().place_in_line().is_some() => {
                deadline += FIRST_TICK_PATIENCE
            }
            Err(_) => return Err(JoinError::Unreachable(last_trouble)),
        }
    }
}

/// `None` once a tick proves that the slot went to another key. A door's word for that is not
/// taken: if it lied, the key would end up with two citizens.
async fn fate_unless_taken(
    player: &mut Player,
    key: &SecretKey,
    answers: &mut Answers,
) -> Result<Option<Fate>, JoinError> {
    let world = player.client().founding().world;
    let (mut door, mut is_taken) = (player.client().gateway(), false);
    answers.extend(door.map(|door| (door, None)));
    loop {
        match player.next().await {
            Event::Settled { fate, .. } if made_citizen(&fate) => return Ok(Some(fate)),
            Event::Settled { fate: Fate::Applied { .. }, .. } => return Ok(None),
            Event::Settled { .. } if is_taken => return Ok(None),
            Event::Settled { .. } => return Err(JoinError::Expired),
            Event::Tick(seen) if !account::is_open(&world, record(&seen), seen.tick().next()) => {
                is_taken = true;
                let holder = record(&seen).and_then(Account::of_record);
                if holder.is_none_or(|holder| holder.live_key(&key.public()).is_none()) {
                    return Ok(None);
                }
            }
            Event::Health(health) if let Err(why) = health.check() => return Err(why.into()),
            Event::Joined(gateway) => {
                door = Some(gateway);
                answers.entry(gateway).or_default();
            }
            Event::Refused(refusal) if shuts_out(refusal.reason) => {
                answers.extend(door.map(|door| (door, Some(refusal.reason))));
            }
            _ => {}
        }
    }
}
