//! The public half of a cold key, and the witness's part in adopting it.

use std::{convert::Infallible, fmt, str::FromStr};

use hollowmere_protocol::{
    Action, Domain, Tick, decode, encode,
    keys::{PublicKey, WitnessKey},
};
use hollowmere_state::{
    cold_keys::{self, Custody},
    succession::nominator_id,
};
use hollowmere_witness::Handle;
use serde::Deserialize;

const PREFIX: &str = "cold-";
/// Far less than the shortest notice of an adoption.
const LOOK_EVERY_TICKS: u64 = 8;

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
pub async fn pursue(
    handle: Handle,
    key: Option<&WitnessKey>,
    ColdKey(wanted): ColdKey,
) -> Infallible {
    let (mut recent, founding, mut look_at) = (handle.watch(), handle.founding(), Tick(0));
    while let Some(key) = key.map(WitnessKey::ed25519)
        && recent.changed().await.is_ok()
    {
        let Some(newest) = recent.borrow_and_update().newest_if_current().cloned() else {
            continue;
        };
        let tick = newest.certified.tick().next();
        if tick < look_at {
            continue;
        }
        look_at = tick + LOOK_EVERY_TICKS;
        let Some(seat) = founding.committees.at(tick).witness_with(&key.public()) else { continue };
        let custody = Custody::of(&newest.world, seat);
        let Some(sequence) = custody.next_step(wanted, tick) else { continue };
        if matches!(custody, Custody::Announced { key: key @ Some(_), .. } if key != wanted) {
            tracing::error!(
                "this witness's key has announced a cold key that is not its `cold_key`: calling that off"
            );
        }
        let (expiry, verb) = (tick + LOOK_EVERY_TICKS, cold_keys::verb(wanted).into());
        let action = Action::sign(founding, key, nominator_id(seat), sequence, expiry, verb);
        // A full lane takes it at the next look.
        let _ = handle.submit(action.check(founding).expect("it was just signed"));
    }
    std::future::pending().await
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
