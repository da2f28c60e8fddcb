//! The public half of a cold key, and the witness's part in adopting it.

use std::{convert::Infallible, fmt, str::FromStr, time::Duration};

use hollowmere_governance::{
    cold_keys::{self, COLD_KEYS_ID, ColdKeys, Custody},
    pledges,
    succession::nominator_id,
};
use hollowmere_protocol::{
    Action, Domain, Epoch, Founding, Tick, WitnessId, decode, encode,
    keys::{PublicKey, WitnessKey},
};
use hollowmere_witness::Handle;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use tokio::time::timeout;

use super::config::Config;
use crate::remote::Remotes;

const PREFIX: &str = "cold-";
/// Far less than the shortest notice of an adoption.
const LOOK_EVERY_TICKS: u32 = 8;
const PATIENCE: Duration = Duration::from_secs(5);

/// As operators write it: `none`, or a key with a checksum. A mistyped key would cost a seat its vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct ColdKey(pub Option<PublicKey>);

fn checksum(key: PublicKey) -> [u8; 4] {
    *Domain::named("hollowmere/cold-key").hash_encoded(&key).0.first_chunk().expect("it is longer")
}

impl fmt::Display for ColdKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(key) => write!(f, "{PREFIX}{}", hex::encode(encode(&(key, checksum(key))))),
            None => f.write_str("none"),
        }
    }
}

impl FromStr for ColdKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.trim().strip_prefix(PREFIX).and_then(|digits| hex::decode(digits).ok());
        match bytes.and_then(|bytes| decode::<(PublicKey, [u8; 4])>(&bytes).ok()) {
            Some((key, sum)) if sum == checksum(key) => Ok(Self(Some(key))),
            Some(_) => Err("this cold key is mistyped"),
            None if text == "none" => Ok(Self(None)),
            None => Err("write the whole `cold-…` that `hollowmere cold show` prints, or `none`"),
        }
    }
}

impl TryFrom<String> for ColdKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// Has the seat adopt `wanted`, and calls off any other adoption, which only a thief can have announced.
///
/// A thief's copy may have the seat's links, and so its lane and its ticks. The other witnesses' `ports`
/// therefore get each step too, and show the state while this witness has none that moves.
pub async fn pursue(
    handle: Handle,
    key: Option<&WitnessKey>,
    &Config { cold_key: ColdKey(wanted), share_history, .. }: &Config,
    ports: impl Fn() -> Option<Remotes>,
) -> Infallible {
    let Some(key) = key.map(WitnessKey::ed25519) else { return std::future::pending().await };
    let (founding, mut look_at) = (handle.founding(), Tick(0));
    let mut known: Option<(Epoch, Option<Remotes>)> = None;
    let mut ports = || {
        let epoch = founding.committees.newest().epoch();
        known.take_if(|known| known.0 != epoch);
        known.get_or_insert_with(|| (epoch, ports())).1.clone()
    };
    loop {
        let silence = founding.tick_length() * 2 * LOOK_EVERY_TICKS;
        let (tick, keys) = match timeout(silence, look_here(&handle, look_at)).await {
            Ok(seen) => seen,
            Err(_) => match timeout(PATIENCE, look_elsewhere(ports(), founding)).await {
                Ok(Some(seen)) if seen.0 >= look_at => seen,
                _ => continue,
            },
        };
        look_at = tick + u64::from(LOOK_EVERY_TICKS);
        let Some(seat) = founding.committees.at(tick).witness_with(&key.public()) else { continue };
        let custody = keys.map(|keys| keys.custody(seat)).unwrap_or_default();
        let Some(sequence) = custody.next_step(wanted, tick) else { continue };
        if custody == Custody::Hot && share_history && owes_vote_on_sharing(&handle, seat) {
            continue;
        }
        if matches!(custody, Custody::Announced { key: key @ Some(_), .. } if key != wanted) {
            tracing::error!(
                "this witness's key has announced a cold key that is not its `cold_key`: calling that off"
            );
        }
        let (expiry, verb) = (tick + Action::LIFE_TICKS / 2, cold_keys::verb(wanted).into());
        let action = Action::sign(founding, key, nominator_id(seat), sequence, expiry, verb);
        if let Some(ports) = ports() {
            ports.post_to_all("actions", encode(&vec![&action]).into(), PATIENCE);
        }
        handle.door().submit_own(action.check(founding).expect("it was just signed"));
    }
}

/// The setting `share_history` votes by the hot key, so it must come before the adoption.
fn owes_vote_on_sharing(handle: &Handle, seat: WitnessId) -> bool {
    handle
        .recent()
        .newest()
        .is_some_and(|it| pledges::lacks_vote(&it.world, seat, it.world.tick(), handle.founding()))
}

/// The tick that follows a certified state, and the cold keys in that state.
type Seen = (Tick, Option<ColdKeys>);

/// Waits until the tick that follows this witness's current state is `least` or later.
async fn look_here(handle: &Handle, least: Tick) -> Seen {
    let mut recent = handle.watch();
    loop {
        let newest = recent.borrow_and_update().newest_if_current().cloned();
        if let Some(newest) = newest.filter(|it| it.certified.tick().next() >= least) {
            return (newest.certified.tick().next(), ColdKeys::of(&newest.world));
        }
        if recent.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// Asks one port, drawn anew each time, so that cheats' old answers only delay the truth.
async fn look_elsewhere(ports: Option<Remotes>, founding: &Founding) -> Option<Seen> {
    let ports = ports?;
    let port = (0..ports.urls().len()).choose(&mut rand::rng())?;
    let (tick, record) = ports.record(port, COLD_KEYS_ID, founding).await?;
    Some((tick.next(), ColdKeys::from_record(Some(&record))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_slip_of_one_digit_reads_as_a_cold_key() {
        let key = ColdKey(Some(WitnessKey::from_seed(&[1; 32]).ed25519().public()));
        let text = key.to_string();
        assert_eq!((text.parse(), "none".parse()), (Ok(key), Ok(ColdKey(None))));
        for at in 0..text.len() {
            let digit = if &text[at..=at] == "0" { "1" } else { "0" };
            assert!([&text[..at], digit, &text[at + 1..]].concat().parse::<ColdKey>().is_err());
        }
    }
}
