//! Whether an action applies in a tick. What it then does is in `game`.
//!
//! An action either is refused, and leaves no trace and no receipt, or uses its sequence number and
//! gets a receipt. Failing in the game is of the second kind, so a failure is never run again.

use crate::{
    Citizen, Failure, Outcome, Params, Record, Verb,
    founding::{first_vaults, house_pages},
    game::{Halt, Turn, newcomer},
    keys::is_weak,
    page::{in_turn, journal_page, vault_page},
};
use alloc::vec::Vec;
use core::fmt;

/// Versions start at 1, and every one stays, for replay. Version 2 adds the woven cloak.
pub const VERSION_NEWEST: u32 = 2;

/// An action may apply in its expiry tick and in this many before it.
pub const EXPIRY_TICKS_MAX: u64 = 100;

/// The state as the rules see it. A read returns what was last set, also within a tick.
pub trait Ledger {
    /// A local fault, such as a failed disk. It abandons the tick and never becomes an outcome.
    type Error;

    fn record(&self, id: u32) -> Option<&[u8]>;

    fn set_record(&mut self, id: u32, record: Vec<u8>);

    /// `None` if the entity has no page of this number.
    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Self::Error>;

    /// Replaces one of an entity's pages, or adds the next one.
    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>);
}

/// An action whose signature has been checked.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub citizen: u32,
    pub key: &'a [u8; 32],
    pub sequence: u64,
    pub expiry: u64,
    pub verb: &'a [u8],
}

data! {
    /// Why an action gets no receipt in some tick.
    #[derive(Copy)]
    pub enum Refusal {
        TooEarly,
        Expired,
        /// Also any verb but a join under an id that is vacant.
        Unauthorised,
        NumberUsed,
        OverAllowance,
        /// An id that is no citizen's slot, a bad name, or a key for which anyone can sign.
        BadJoin,
        /// A join under the id of another key's citizen, who has not lapsed.
        SlotTaken,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownVersion(pub u32);

/// One tick. Its actions must be applied one after another, in the agreed order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tick {
    pub(crate) params: Params,
    pub(crate) version: u32,
    pub(crate) number: u64,
}

impl Tick {
    pub fn new(params: &Params, version: u32, tick: u64) -> Result<Tick, UnknownVersion> {
        if !(1..=VERSION_NEWEST).contains(&version) {
            return Err(UnknownVersion(version));
        }
        Ok(Tick { params: *params, version, number: tick })
    }

    /// Returns the encoded [`Outcome`], or `None` if the action was refused and nothing changed.
    /// After an error the ledger may hold half an action, and must be thrown away.
    pub fn apply<L: Ledger>(
        &self,
        ledger: &mut L,
        request: Request<'_>,
    ) -> Result<Option<Vec<u8>>, L::Error> {
        let verb = Verb::decode(request.verb);
        let record = ledger.record(request.citizen);
        let inherited = record.is_some();
        let Ok((mut citizen, is_join)) =
            admitted(&self.params, record, &request, &verb, self.number)
        else {
            return Ok(None);
        };

        citizen.allowance.spend(self.number);
        if let Some(key) = citizen.keys.live_mut(request.key) {
            key.window.mark_used(request.sequence);
        }
        let outcome = match verb {
            _ if is_join => Outcome::Joined { at: citizen.walk.to, inherited },
            None => Outcome::Failed(Failure::Malformed),
            Some(verb) => {
                match (Turn { tick: self, ledger, request, citizen: &mut citizen }).act(verb) {
                    Ok(outcome) => outcome,
                    Err(Halt::Failed(failure)) => Outcome::Failed(failure),
                    Err(Halt::Ledger(error)) => return Err(error),
                }
            }
        };
        citizen.has_earned |= outcome.is_earning();
        ledger.set_record(request.citizen, Record::Citizen(citizen).encode());
        Ok(Some(outcome.encode()))
    }
}

/// Whether the request would get a receipt in `tick`, if it came first and found this record.
/// That is only advice: other actions may still come in its way.
pub fn admit(
    params: &Params,
    record: Option<&[u8]>,
    request: &Request<'_>,
    tick: u64,
) -> Result<(), Refusal> {
    admitted(params, record, request, &Verb::decode(request.verb), tick).map(drop)
}

/// How long a citizen who earned nothing may stay idle and keep its slot: 28 days with a million
/// slots. By then all that it did has expired, so forgetting its keys lets nothing apply twice.
pub fn lapse_ticks(citizen_slots: u32) -> u64 {
    u64::from(citizen_slots).saturating_mul(4).max(EXPIRY_TICKS_MAX)
}

/// Whether a join could take the slot with this record in `tick`. A lapsed citizen's record stays
/// until one does, so its own keys can still act, and so keep the slot.
pub fn is_open(citizen_slots: u32, record: Option<&[u8]>, tick: u64) -> bool {
    let has_lapsed = |citizen: Citizen| {
        !citizen.has_earned
            && tick.saturating_sub(citizen.allowance.at) > lapse_ticks(citizen_slots)
    };
    record.is_none_or(|record| Citizen::decode(record).is_some_and(has_lapsed))
}

/// The citizen who acts, and whether it is new.
fn admitted(
    params: &Params,
    record: Option<&[u8]>,
    request: &Request<'_>,
    verb: &Option<Verb>,
    tick: u64,
) -> Result<(Citizen, bool), Refusal> {
    if request.expiry.checked_sub(tick).ok_or(Refusal::Expired)? > EXPIRY_TICKS_MAX {
        return Err(Refusal::TooEarly);
    }
    let holder = record.and_then(Citizen::decode);
    let Some(citizen) = holder.filter(|citizen| citizen.keys.live(request.key).is_some()) else {
        let Some(Verb::Join { name }) = verb else { return Err(Refusal::Unauthorised) };
        if request.citizen >= params.citizen_slots || !Verb::is_name(name) || is_weak(request.key) {
            return Err(Refusal::BadJoin);
        }
        if !is_open(params.citizen_slots, record, tick) {
            return Err(Refusal::SlotTaken);
        }
        return Ok((newcomer(params, request, name.clone(), tick), true));
    };

    let key = citizen.keys.live(request.key).ok_or(Refusal::Unauthorised)?;
    if key.window.is_used(request.sequence) {
        return Err(Refusal::NumberUsed);
    }
    // Otherwise a stolen key could fend off its own revocation by using up the allowance.
    let revokes = || {
        matches!(verb, Some(Verb::RevokeKey { key })
            if citizen.keys.check_revoke(request.key, key).is_ok())
    };
    if citizen.allowance.left(tick) == 0 && !revokes() {
        return Err(Refusal::OverAllowance);
    }
    Ok((citizen, false))
}

/// What a request will read beside its citizen's record. Either may turn out not to exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reads {
    pub record: Option<u32>,
    /// An entity's id and a page number. No action reads another page.
    pub page: Option<(u32, u32)>,
}

/// Needs no state, so pages can be fetched as soon as an action is heard of.
pub fn reads(params: &Params, request: &Request<'_>) -> Reads {
    let record = |id| Reads { record: id, page: None };
    let own_page = |number| Reads { record: None, page: Some((request.citizen, number)) };
    match Verb::decode(request.verb) {
        Some(Verb::Gather { resource: id } | Verb::Attack { creature: id }) => record(Some(id)),
        Some(Verb::Trade { good, .. } | Verb::Cancel { good, .. }) => record(params.book(good)),
        Some(Verb::Say { .. }) => {
            own_page(journal_page(first_vaults(params, request.citizen), request.sequence))
        }
        Some(Verb::Deposit { vault, .. } | Verb::Withdraw { vault, .. }) => {
            own_page(vault_page(vault))
        }
        Some(Verb::Build { plot, .. }) => {
            let number = in_turn(house_pages(params, plot), request.sequence);
            Reads { record: Some(plot), page: Some((plot, number)) }
        }
        _ => Reads::default(),
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::TooEarly => "the expiry is more than 100 ticks ahead",
            Self::Expired => "the expiry tick has passed",
            Self::Unauthorised => "this key may not act for this citizen",
            Self::NumberUsed => "this sequence number has been used",
            Self::OverAllowance => "the citizen has used its allowance for now",
            Self::BadJoin => "this id, name or key cannot be joined with",
            Self::SlotTaken => "another citizen has this id",
        })
    }
}

impl fmt::Display for UnknownVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this build knows rules versions 1 to {VERSION_NEWEST}, not {}", self.0)
    }
}

impl core::error::Error for UnknownVersion {}
