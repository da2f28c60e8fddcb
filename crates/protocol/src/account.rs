//! Who may act for a citizen, how often, and why no action applies twice. No game has a say in this.
//!
//! An action is named by its key and sequence number. Each key keeps a window of the numbers it has
//! used, so copies may arrive in any order and a lost action blocks nothing. A revoked key keeps its
//! window until all that it ever did has expired, so adding it again lets nothing be replayed.
//!
//! An action either is refused, and leaves no trace and no receipt, or uses its sequence number and
//! gets a receipt. Failing in the game is of the second kind, so a failure is never run again.

use crate::{
    Action, ActionBody, Tick, WorldParams,
    api::Reason,
    decode, decode_first, encode,
    keys::PublicKey,
    recovery::{Guard, Moment, RecoveryVerb},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_game::Entity;
use serde::{Deserialize, Serialize};

pub const ALLOWANCE_PER_TICK: u8 = 4;
pub const ALLOWANCE_BURST: u8 = 16;
/// So many more are kept for an owner's verbs of recovery, which a guest's key must not be able to crowd out.
pub const ALLOWANCE_OVERDRAFT: u8 = 4;
pub const NAME_BYTES_MAX: usize = 24;

const WINDOW_NUMBERS: u64 = 512;
// Otherwise an action could fall out of the window before it expires.
const _: () = assert!(
    WINDOW_NUMBERS
        > (ALLOWANCE_BURST + ALLOWANCE_OVERDRAFT) as u64
            + ALLOWANCE_PER_TICK as u64 * (Action::LIFE_TICKS + 1)
);

const KEYS_LIVE_MAX: usize = 8;
/// With the revoked ones. The slack lets a citizen with all eight still replace a stolen key.
const KEYS_MAX: usize = 16;

/// The engine's part of a citizen's record, which follows the game's [`Entity`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Account {
    pub allowance: Allowance,
    /// Whether the game ever said that the citizen owns something. Only one who does not can lapse.
    pub has_earned: bool,
    /// Some may only [store](Key::stored) the citizen's guardians.
    pub keys: Vec<Key>,
}

/// A bucket that all of a citizen's keys share.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize,
)]
pub struct Allowance {
    pub spent: u8,
    /// The tick of the citizen's last action.
    pub at: Tick,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Key {
    pub public: PublicKey,
    /// Only an owner's key may add and revoke keys.
    pub owner: bool,
    pub revoked_at: Option<Tick>,
    pub window: Window,
}

/// The sequence numbers that a key has used.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
pub struct Window {
    pub highest: u64,
    /// Bit `n % 512` stands for the number `n`, among the 512 that end at `highest`.
    #[serde(with = "hex")]
    pub used: [u8; 64],
}

/// The engine's verbs. Their tags state their prices, as a game's do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded, Serialize)]
#[repr(u8)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum AccountVerb {
    /// Takes a citizen id that is vacant or has lapsed, with the signing key as its owner.
    Join {
        name: String,
    } = 0xe0,
    AddKey {
        key: PublicKey,
        owner: bool,
    } = 0x4c,
    RevokeKey {
        key: PublicKey,
    } = 0x4d,
    /// Revokes the signing key and adds this one in its place.
    ReplaceKey {
        key: PublicKey,
    } = 0x4e,
}

/// The engine's outcomes: of an [`AccountVerb`], unless it was a join that made a citizen, and of an
/// action that met a bug in the game's rules. All but the first are failures, which change no key.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AccountOutcome {
    #[error("the keys were changed")]
    KeysChanged,
    #[error("these bytes are no verb")]
    Malformed,
    #[error("this citizen has joined already")]
    AlreadyJoined,
    #[error("only an owner's key may change keys")]
    NotOwner,
    #[error("the key is in use already, or anyone could sign for it")]
    BadKey,
    #[error("the citizen has no such key")]
    NoSuchKey,
    #[error("too many keys: revoke one, or wait a minute after revoking")]
    TooManyKeys,
    #[error("the last owner's key can be replaced, but not revoked")]
    LastOwner,
    #[error("the game's rules crashed on this action, so it was undone")]
    RulesPanicked,
    #[error("this action needed more work than its price allows, so it was undone")]
    OverBudget,
    #[error("the game's rules broke a limit of the engine, so this action was undone")]
    BrokenLimit,
    #[error("this action was applied, but its settlement met a bug in the game's rules")]
    SettlementFailed,
}

/// An action that gets a receipt.
#[derive(Debug)]
pub struct Admitted {
    /// Before the action is [charged](Account::charge), except for an overdraft. A newcomer's is new.
    pub account: Account,
    /// The name, if the action makes a new citizen.
    pub newcomer: Option<String>,
}

/// Whether the action gets a receipt in `tick`, if it finds this record under its citizen's id.
/// This is for a world without guardians.
pub fn admit(
    world: &WorldParams,
    added_slots: u32,
    record: Option<&[u8]>,
    action: &ActionBody,
    tick: Tick,
) -> Result<Admitted, Reason> {
    admit_in(Vec::new(), (world, added_slots, None), record, action, tick)
}

/// The same for any world, and the account's keys reuse the memory of `keys`. A door asks this too, and for
/// a door it is only advice: other actions may still come first.
#[inline]
pub fn admit_in(
    keys: Vec<Key>,
    (world, added_slots, recovery): (&WorldParams, u32, Option<&Moment>),
    record: Option<&[u8]>,
    action: &ActionBody,
    tick: Tick,
) -> Result<Admitted, Reason> {
    if action.expiry < tick {
        return Err(Reason::Expired);
    }
    if action.expiry.since(tick) > Action::LIFE_TICKS {
        return Err(Reason::TooEarly);
    }
    let holder = record.and_then(|record| Account::of_record_in(keys, record));
    let holder = match holder {
        Some(account) if account.live_key(&action.key).is_none() => {
            account.with_claimant(action, recovery, tick)
        }
        holder => holder,
    };
    let Some(mut account) = holder else {
        let Some(AccountVerb::Join { name }) = AccountVerb::decode(&action.verb) else {
            return Err(Reason::Unauthorised);
        };
        if !world.is_slot(action.citizen, added_slots) || !is_name(&name) || is_weak(&action.key) {
            return Err(Reason::Unauthorised);
        }
        if !is_open(world, record, tick) {
            return Err(Reason::SlotTaken);
        }
        return Ok(Admitted { account: Account::new(action.key), newcomer: Some(name) });
    };

    if account.live_key(&action.key).is_some_and(|key| key.window.is_used(action.sequence)) {
        return Err(Reason::NumberUsed);
    }
    // Otherwise a stolen key could fend off its own revocation by using up the allowance.
    let is_urgent = || match AccountVerb::decode(&action.verb) {
        Some(AccountVerb::RevokeKey { key }) => account.check_revoke(&action.key, &key).is_ok(),
        _ => RecoveryVerb::decode(&action.verb)
            .zip(recovery)
            .is_some_and(|(verb, now)| verb.is_urgent(&account, &action.key, now)),
    };
    if account.allowance.left(tick) == 0 && !is_urgent() {
        let has_overdraft = recovery.is_some_and(|now| now.may_overdraw)
            && RecoveryVerb::decode(&action.verb).is_some()
            && account.is_owner(&action.key);
        if !(has_overdraft && account.allowance.overdraw(tick)) {
            return Err(Reason::OverAllowance);
        }
    }
    Ok(Admitted { account, newcomer: None })
}

/// How long a citizen who earned nothing may stay idle and keep its slot: 28 days with a million
/// slots. By then all that it did has expired, so forgetting its keys lets nothing apply twice.
pub fn lapse_ticks(world: &WorldParams) -> u64 {
    (4 * u64::from(world.citizen_slots)).max(Action::LIFE_TICKS)
}

/// The greatest number that every reader of JSON holds exactly.
const SAFE_FOR_EVER: Tick = Tick((1 << 53) - 1);

/// The last tick in which no newcomer can have replaced a citizen who acted in `tick`. Tick 0 gives what holds for all.
pub fn safe_after(world: &WorldParams, tick: Tick) -> Tick {
    tick.saturating_add(lapse_ticks(world))
}

/// Whether a join could take the slot with this record in `tick`. A lapsed citizen's record stays
/// until one does, so its own keys can still act, and so keep the slot.
pub fn is_open(world: &WorldParams, record: Option<&[u8]>, tick: Tick) -> bool {
    let has_lapsed = |account: Account| {
        !account.has_earned && tick.since(account.allowance.at) > lapse_ticks(world)
    };
    record.is_none_or(|record| Account::of_record(record).is_some_and(has_lapsed))
}

/// Whether a name may be joined under. Bytes are compared, because what counts as a letter changes
/// with the compiler's Unicode tables.
pub fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.bytes().any(|byte| byte.is_ascii_control())
}

impl AccountVerb {
    /// Whether these bytes are the engine's to run, well formed or not.
    #[inline]
    pub fn claims(verb: &[u8]) -> bool {
        matches!(verb.first(), Some(&(Action::JOIN_TAG | 0x4c..=0x4e)))
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn decode(verb: &[u8]) -> Option<Self> {
        if Self::claims(verb) { decode(verb).ok() } else { None }
    }
}

impl AccountOutcome {
    /// Tells these outcomes from a game's.
    const TAG: u8 = 0xfe;

    pub fn encode(self) -> Vec<u8> {
        vec![Self::TAG, self as u8]
    }

    pub fn decode(outcome: &[u8]) -> Option<Self> {
        decode(outcome.strip_prefix(&[Self::TAG])?).ok()
    }
}

impl Account {
    pub fn new(owner: PublicKey) -> Self {
        Self {
            allowance: Allowance::default(),
            has_earned: false,
            keys: vec![Key::new(owner, true)],
        }
    }

    /// `None` unless the record is a citizen's.
    pub fn of_record(record: &[u8]) -> Option<Self> {
        Self::of_record_in(Vec::new(), record)
    }

    #[inline]
    fn of_record_in(mut keys: Vec<Key>, record: &[u8]) -> Option<Self> {
        // Each action comes through here, and borsh's decoder moves each key several times.
        let mut bytes = Entity::split_record(record)?.1;
        keys.clear();
        let (allowance, has_earned, count): (_, _, u32) = decode_first(&mut bytes).ok()?;
        keys.reserve_exact((bytes.len() / (32 + 64)).min(count as usize));
        for _ in 0..count {
            let public = bytes.split_off(..32)?.first_chunk()?;
            let (owner, revoked_at, highest) = decode_first(&mut bytes).ok()?;
            let window = Window { highest, used: *bytes.split_off(..64)?.first_chunk()? };
            keys.push(Key { public: PublicKey(*public), owner, revoked_at, window });
        }
        bytes.is_empty().then_some(Self { allowance, has_earned, keys })
    }

    /// A citizen's whole record.
    pub fn record_with(&self, entity: &Entity) -> Vec<u8> {
        self.record_in(Vec::new(), entity)
    }

    /// The same in place of what `record` held.
    #[inline]
    pub fn record_in(&self, record: Vec<u8>, entity: &Entity) -> Vec<u8> {
        let length = borsh::object_length(self).expect("counting cannot fail");
        let mut record = entity.begin_record_in(record, length);
        BorshSerialize::serialize(self, &mut record).expect("writing to memory cannot fail");
        record
    }

    /// The key, if it may act.
    #[inline]
    pub fn live_key(&self, public: &PublicKey) -> Option<&Key> {
        self.keys.iter().find(|key| key.public == *public && key.is_live())
    }

    /// The last tick in which no newcomer can have taken this citizen's id, whatever it does from now on.
    pub fn safe_until(&self, world: &WorldParams) -> Tick {
        if self.has_earned { SAFE_FOR_EVER } else { safe_after(world, self.allowance.at) }
    }

    /// Whether this is still the citizen that had the key, and that was [safe until](Self::safe_until) that tick.
    /// The next holder of a lapsed id can add any public key. But its join is an action in a later tick, and it
    /// cannot use that key's numbers.
    pub fn is_still_of(&self, public: &PublicKey, safe_until: Tick) -> bool {
        let has_acted = |key: &Key| key.public == *public && key.window.next() > 0;
        self.allowance.at <= safe_until || self.keys.iter().any(has_acted)
    }

    /// Whether a stranger may have made this citizen and added `key`, as a witness can with the id and key of a join.
    /// Passing that join on then uses the key's number 0, so only a higher number shows that its holder plays here.
    pub fn may_be_squatted(&self, key: &PublicKey) -> bool {
        self.live_key(key).is_some_and(|own| own.window.highest == 0)
            && self.keys.iter().any(|other| other.public != *key && other.revoked_at.is_none())
    }

    /// Uses the number of an action that was admitted, and one of the allowance.
    #[inline]
    pub fn charge(&mut self, action: &ActionBody, tick: Tick) {
        self.allowance.spend(tick);
        let key = self.keys.iter_mut().find(|key| key.public == action.key && key.is_live());
        let window = &mut key.expect("the action was admitted").window;
        window.mark_used(action.sequence);
    }

    /// Runs an action of a citizen who has joined, whose verb the engine [claims](AccountVerb::claims).
    pub fn perform(&mut self, action: &ActionBody, tick: Tick) -> AccountOutcome {
        let signer = &action.key;
        let changed = match AccountVerb::decode(&action.verb) {
            None => Err(AccountOutcome::Malformed),
            Some(AccountVerb::Join { .. }) => Err(AccountOutcome::AlreadyJoined),
            Some(AccountVerb::AddKey { key, owner }) => self.add(signer, key, owner, tick),
            Some(AccountVerb::RevokeKey { key }) => self.revoke(signer, &key, tick),
            Some(AccountVerb::ReplaceKey { key }) => self.replace(signer, key, tick),
        };
        changed.err().unwrap_or(AccountOutcome::KeysChanged)
    }

    fn add(&mut self, signer: &PublicKey, public: PublicKey, owner: bool, tick: Tick) -> Change {
        self.require_owner(signer)?;
        if self.keys.iter().filter(|key| key.is_live()).count() >= KEYS_LIVE_MAX {
            return Err(AccountOutcome::TooManyKeys);
        }
        self.insert(public, owner, tick)
    }

    /// Returns the place of the key that would be revoked.
    fn check_revoke(&self, signer: &PublicKey, public: &PublicKey) -> Change<usize> {
        self.require_owner(signer)?;
        let place = self.keys.iter().position(|key| key.public == *public && key.is_live());
        let place = place.ok_or(AccountOutcome::NoSuchKey)?;
        let is_other_owner = |key: &Key| key.owner && key.is_live() && key.public != *public;
        if self.keys.iter().any(is_other_owner) {
            Ok(place)
        } else {
            Err(AccountOutcome::LastOwner)
        }
    }

    fn revoke(&mut self, signer: &PublicKey, public: &PublicKey, tick: Tick) -> Change {
        let place = self.check_revoke(signer, public)?;
        self.keys[place].revoked_at = Some(tick);
        Guard::forget_key(self, public);
        Ok(())
    }

    /// For owners only: a guest key that could rename itself could outrun its revocation.
    fn replace(&mut self, signer: &PublicKey, public: PublicKey, tick: Tick) -> Change {
        self.require_owner(signer)?;
        self.insert(public, true, tick)?;
        self.revoke(signer, signer, tick)
    }

    pub fn is_owner(&self, public: &PublicKey) -> bool {
        self.live_key(public).is_some_and(|key| key.owner)
    }

    fn require_owner(&self, signer: &PublicKey) -> Change {
        if self.is_owner(signer) { Ok(()) } else { Err(AccountOutcome::NotOwner) }
    }

    /// With the signing key as a guest's, if the action claims a recovery that is due. Where all places
    /// are taken, the oldest guest's key is revoked for it, or else the oldest owner's.
    #[cold]
    fn with_claimant(
        mut self,
        action: &ActionBody,
        now: Option<&Moment>,
        tick: Tick,
    ) -> Option<Self> {
        let verb = RecoveryVerb::decode(&action.verb)?;
        verb.is_urgent(&self, &action.key, now?).then_some(())?;
        if self.keys.iter().filter(|key| key.is_live()).count() >= KEYS_LIVE_MAX {
            let live = self.keys.iter_mut().filter(|key| key.is_live());
            live.min_by_key(|key| key.owner)?.revoked_at = Some(tick);
        }
        self.insert(action.key, false, tick).ok().map(|()| self)
    }

    pub(crate) fn make_owner(&mut self, public: &PublicKey) {
        self.keys.iter_mut().filter(|key| key.public == *public).for_each(|key| key.owner = true);
    }

    /// Changes nothing if it fails.
    fn insert(&mut self, public: PublicKey, owner: bool, tick: Tick) -> Change {
        if is_weak(&public) || self.live_key(&public).is_some() {
            return Err(AccountOutcome::BadKey);
        }
        if let Some(known) = self.keys.iter_mut().find(|key| key.public == public) {
            known.owner = owner;
            known.revoked_at = None;
            return Ok(());
        }
        let is_kept = |key: &&Key| key.stored().is_none() && !key.can_be_forgotten(tick);
        if self.keys.iter().filter(is_kept).count() >= KEYS_MAX {
            return Err(AccountOutcome::TooManyKeys);
        }
        self.keys.retain(|key| key.stored().is_some() || !key.can_be_forgotten(tick));
        self.keys.push(Key::new(public, owner));
        Ok(())
    }
}

type Change<T = ()> = Result<T, AccountOutcome>;

impl Allowance {
    /// [`Self::at`] of an encoded account. A tick looks at every citizen who acted twice, so this
    /// does not decode the keys.
    pub(crate) fn last_action(account: &[u8]) -> Option<Tick> {
        Some(Tick(u64::from_le_bytes(*account.get(1..)?.first_chunk()?)))
    }

    /// How many more actions `tick` admits.
    #[inline]
    pub fn left(&self, tick: Tick) -> u8 {
        ALLOWANCE_BURST.saturating_sub(self.spent_at(tick))
    }

    /// Spends one, if any is left.
    #[inline]
    fn spend(&mut self, tick: Tick) {
        let spent = self.spent_at(tick);
        *self = Self { spent: spent + u8::from(spent < ALLOWANCE_BURST), at: tick };
    }

    /// Spends one beyond the burst, and says whether the overdraft had room for that.
    fn overdraw(&mut self, tick: Tick) -> bool {
        let spent = self.spent_at(tick);
        let has_room = spent < ALLOWANCE_BURST + ALLOWANCE_OVERDRAFT;
        if has_room {
            *self = Self { spent: spent + 1, at: tick };
        }
        has_room
    }

    #[inline]
    fn spent_at(&self, tick: Tick) -> u8 {
        let ticks = u8::try_from(tick.since(self.at)).unwrap_or(u8::MAX);
        self.spent.saturating_sub(ticks.saturating_mul(ALLOWANCE_PER_TICK))
    }
}

impl Key {
    pub(crate) const STORED_BYTES: usize = 63;
    /// Of small order, so no action can add it.
    const STORING: PublicKey = PublicKey([0; 32]);

    /// An entry that only stores bytes. To a reader that does not know this, it is a key that was revoked before
    /// the first tick and has used no number.
    pub(crate) fn storing(bytes: &[u8]) -> Self {
        let mut key = Self { revoked_at: Some(Tick(0)), ..Self::new(Self::STORING, false) };
        key.window.used[1..=bytes.len()].copy_from_slice(bytes);
        key
    }

    /// A part of the citizen's [`Guard`](crate::recovery::Guard), if this entry is no key.
    pub fn stored(&self) -> Option<&[u8]> {
        (self.public == Self::STORING).then(|| &self.window.used[1..])
    }

    fn new(public: PublicKey, owner: bool) -> Self {
        Self { public, owner, revoked_at: None, window: Window::default() }
    }

    #[inline]
    fn is_live(&self) -> bool {
        self.revoked_at.is_none()
    }

    /// An action that applied in some tick expires at most its life later.
    fn can_be_forgotten(&self, tick: Tick) -> bool {
        self.revoked_at.is_some_and(|at| tick.since(at) > Action::LIFE_TICKS)
    }
}

impl Default for Window {
    fn default() -> Window {
        Window { highest: 0, used: [0; 64] }
    }
}

impl Window {
    /// Numbers that have fallen out of the window count as used.
    pub fn is_used(&self, sequence: u64) -> bool {
        self.highest.checked_sub(sequence).is_some_and(|age| {
            let (byte, mask) = Self::place(sequence);
            age >= WINDOW_NUMBERS || self.used.get(byte).is_some_and(|bits| bits & mask != 0)
        })
    }

    /// The lowest number above all that were used.
    pub fn next(&self) -> u64 {
        self.highest.saturating_add(self.is_used(self.highest).into())
    }

    pub fn mark_used(&mut self, sequence: u64) {
        // Numbers that enter the window take the bits of those that leave it.
        for entering in (self.highest.saturating_add(1)..sequence).take(WINDOW_NUMBERS as usize) {
            self.set(entering, false);
        }
        self.highest = self.highest.max(sequence);
        self.set(sequence, true);
    }

    fn set(&mut self, sequence: u64, used: bool) {
        let (byte, mask) = Self::place(sequence);
        if let Some(bits) = self.used.get_mut(byte) {
            *bits = if used { *bits | mask } else { *bits & !mask };
        }
    }

    fn place(sequence: u64) -> (usize, u8) {
        ((sequence % WINDOW_NUMBERS / 8) as usize, 1 << (sequence % 8))
    }
}

/// Whether this encodes one of Ed25519's eight points of small order, for which anyone can sign.
pub(crate) fn is_weak(PublicKey(public): &PublicKey) -> bool {
    const ONES: u128 = u128::MAX;
    // The y coordinates as (high, low) halves: 0, 1, p - 1, p, p + 1, and the two of order 8.
    const WEAK: [(u128, u128); 7] = [
        (0, 0),
        (0, 1),
        (ONES >> 1, ONES - 19),
        (ONES >> 1, ONES - 18),
        (ONES >> 1, ONES - 17),
        (0x05fc536d880238b13933c6d305acdfd5, 0xf098eff289f4c345b027b2c28f95e826),
        (0x7a03ac9277fdc74ec6cc392cfa53202a, 0x0f67100d760b3cba4fd84d3d706a17c7),
    ];
    let half = |bytes: Option<&[u8; 16]>| bytes.map_or(0, |bytes| u128::from_le_bytes(*bytes));
    WEAK.contains(&(half(public.last_chunk()) & ONES >> 1, half(public.first_chunk())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_gives_its_account_exactly_when_and_as_borsh_decodes_that() {
        let mut account = Account::new(PublicKey([7; 32]));
        account.keys[0].window.mark_used(700);
        account.keys.push(Key { revoked_at: Some(Tick(9)), ..Key::new(PublicKey([8; 32]), false) });
        let (head, whole) = (Entity::default().begin_record(0), encode(&account));
        for (at, byte) in (0..=whole.len()).flat_map(|at| [0, 1, 2, 255].map(|byte| (at, byte))) {
            let changed = [&whole[..at], &[byte], whole.get(at + 1..).unwrap_or_default()].concat();
            for bytes in [&changed, &whole[..at]] {
                assert_eq!(Account::of_record(&[&head, bytes].concat()), decode(bytes).ok());
            }
        }
    }
}
