//! Recovery by guardians. Owners and guardians send a [`RecoveryVerb`] as they would any other, and whoever
//! has lost a citizen hands out a [`Request`] and then calls [`claim`]. `docs/guardians.md` is the guide.

pub use hollowmere_protocol::recovery::{Guard, Guardians, Recovery, RecoveryVerb, Timing};

use crate::{ActError, Event, Name, Player, Seen};
use hollowmere_protocol::{
    EntityId,
    account::Account,
    keys::PublicKey,
    recovery::{CLOCK_ID, Clock},
};
use std::{fmt, str::FromStr, sync::Arc};

/// [Name](Player::name) this to get [`Seen::guard`].
pub const CLOCK: Name = Name::entity(CLOCK_ID);

/// What guardians are asked to approve. Its text is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub ward: EntityId,
    pub key: PublicKey,
}

impl Request {
    pub fn approval(self) -> RecoveryVerb {
        RecoveryVerb::ApproveRecovery { ward: self.ward, key: self.key }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "recover-{}-{}", self.ward, self.key)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a request is `recover-`, a citizen's number, a dash, and 64 letters and digits")]
pub struct BadRequest;

impl FromStr for Request {
    type Err = BadRequest;

    /// Also takes the page's link, which ends with the request.
    fn from_str(text: &str) -> Result<Self, BadRequest> {
        let (_, rest) = text.trim().rsplit_once("recover-").ok_or(BadRequest)?;
        let (ward, key) = rest.split_once('-').ok_or(BadRequest)?;
        Ok(Self { ward: ward.parse().or(Err(BadRequest))?, key: key.parse().or(Err(BadRequest))? })
    }
}

impl Seen {
    /// The followed citizen's guardians, with the count of open ticks against which each `due` is read.
    /// `None` unless this tick proves a citizen and the [`CLOCK`].
    pub fn guard(&self) -> Option<(Guard, u64)> {
        let open = Clock::of_record(self.named.get(&CLOCK)?.as_deref().unwrap_or_default()).open;
        let account = Account::of_record(&self.record.as_ref()?.1)?;
        Some((Guard::of(&account).at(open), open))
    }
}

/// Waits until enough guardians have approved `key` and the delay is over, and then makes the key an owner's.
/// `player` must follow the lost citizen with that key. `report` gets [`Seen::guard`] of each tick meanwhile.
/// Returns the first tick that shows the new owner.
pub async fn claim(
    player: &mut Player,
    key: PublicKey,
    mut report: impl FnMut(&Guard, u64),
) -> Result<Arc<Seen>, ActError> {
    let names = Vec::from_iter(player.client().names().iter().copied().chain([CLOCK]));
    player.name(names).or_else(|_| player.name([CLOCK])).expect("one name is allowed");
    let mut claimed = None;
    loop {
        let seen = match player.next().await {
            Event::Tick(seen) => seen,
            Event::Settled { action, .. } if Some(&action) == claimed.as_ref() => {
                claimed = None;
                continue;
            }
            Event::Health(health) if let Err(why) = health.check() => return Err(why),
            _ => continue,
        };
        let account = seen.record.as_ref().and_then(|(_, record)| Account::of_record(record));
        if account.is_some_and(|account| account.is_owner(&key)) {
            return Ok(seen);
        }
        let Some((guard, open)) = seen.guard() else { continue };
        report(&guard, open);
        let due = guard.recovery_of(&key).and_then(|recovery| recovery.due);
        if claimed.is_none() && due.is_some_and(|due| due <= open) {
            claimed = Some(player.act(RecoveryVerb::ClaimRecovery.encode())?);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_read_from_its_text_or_a_link_and_a_secret_code_is_none() {
        let request = Request { ward: 77, key: PublicKey([0xab; 32]) };
        for text in [format!(" {request}\n"), format!("https://recover-me.example/#{request}")] {
            assert_eq!(text.parse(), Ok(request));
        }
        for text in [format!("77-{}", request.key), format!("{request}0"), "recover-".into()] {
            assert_eq!(text.parse::<Request>(), Err(BadRequest));
        }
    }
}
