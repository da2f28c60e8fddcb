//! Who may act for a citizen, how often, and why no action applies twice.
//!
//! An action is named by its key and sequence number. Each key keeps a window of the numbers it has
//! used, so copies may arrive in any order and a lost action blocks nothing. A revoked key keeps its
//! window until all that it ever did has expired, so adding it again lets nothing be replayed.

use crate::{EXPIRY_TICKS_MAX, Failure};
use alloc::{vec, vec::Vec};

pub const ALLOWANCE_PER_TICK: u8 = 4;
pub const ALLOWANCE_BURST: u8 = 16;

/// Wider than the 420 actions that the allowance admits while one action is unexpired.
const WINDOW_NUMBERS: u64 = 512;

const KEYS_LIVE_MAX: usize = 8;

/// With the revoked ones. The slack lets a citizen with all eight still replace a stolen key.
const KEYS_MAX: usize = 16;

data! {
    /// The sequence numbers that a key has used.
    pub struct Window {
        pub highest: u64,
        /// Bit `n % 512` stands for the number `n`, among the 512 that end at `highest`.
        #[cfg_attr(feature = "serde", serde(with = "hex"))]
        pub used: [u8; 64],
    }

    pub struct Key {
        #[cfg_attr(feature = "serde", serde(with = "hex"))]
        pub public: [u8; 32],
        /// Only an owner's key may add and revoke keys.
        pub owner: bool,
        pub revoked_at: Option<u64>,
        pub window: Window,
    }

    pub struct Keys(pub Vec<Key>);

    /// A bucket that all of a citizen's keys share.
    #[derive(Copy, Default)]
    pub struct Allowance {
        pub spent: u8,
        pub at: u64,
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
        for entering in (self.highest..=sequence).skip(1).take(WINDOW_NUMBERS as usize) {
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

impl Allowance {
    /// How many more actions `tick` admits.
    pub fn left(&self, tick: u64) -> u8 {
        ALLOWANCE_BURST.saturating_sub(self.spent_at(tick))
    }

    pub fn spend(&mut self, tick: u64) {
        let spent = self.spent_at(tick).saturating_add(1).min(ALLOWANCE_BURST);
        *self = Allowance { spent, at: tick };
    }

    fn spent_at(&self, tick: u64) -> u8 {
        let ticks = u8::try_from(tick.saturating_sub(self.at)).unwrap_or(u8::MAX);
        self.spent.saturating_sub(ticks.saturating_mul(ALLOWANCE_PER_TICK))
    }
}

impl Key {
    fn new(public: [u8; 32], owner: bool) -> Key {
        Key { public, owner, revoked_at: None, window: Window::default() }
    }

    fn is_live(&self) -> bool {
        self.revoked_at.is_none()
    }

    /// An action that applied in some tick expires at most 100 ticks later.
    fn can_be_forgotten(&self, tick: u64) -> bool {
        self.revoked_at.is_some_and(|at| tick.saturating_sub(at) > EXPIRY_TICKS_MAX)
    }
}

impl Keys {
    pub fn new(owner: [u8; 32]) -> Keys {
        Keys(vec![Key::new(owner, true)])
    }

    /// The key, if it may act.
    pub fn live(&self, public: &[u8; 32]) -> Option<&Key> {
        self.0.iter().find(|key| key.public == *public && key.is_live())
    }

    pub(crate) fn live_mut(&mut self, public: &[u8; 32]) -> Option<&mut Key> {
        self.0.iter_mut().find(|key| key.public == *public && key.is_live())
    }

    pub(crate) fn add(
        &mut self,
        signer: &[u8; 32],
        public: [u8; 32],
        owner: bool,
        tick: u64,
    ) -> Result<(), Failure> {
        self.require_owner(signer)?;
        if self.0.iter().filter(|key| key.is_live()).count() >= KEYS_LIVE_MAX {
            return Err(Failure::TooManyKeys);
        }
        self.insert(public, owner, tick)
    }

    pub(crate) fn check_revoke(&self, signer: &[u8; 32], public: &[u8; 32]) -> Result<(), Failure> {
        self.require_owner(signer)?;
        self.live(public).ok_or(Failure::NoSuchKey)?;
        let owner_remains = self.0.iter().any(|k| k.owner && k.is_live() && k.public != *public);
        owner_remains.then_some(()).ok_or(Failure::LastOwner)
    }

    pub(crate) fn revoke(
        &mut self,
        signer: &[u8; 32],
        public: &[u8; 32],
        tick: u64,
    ) -> Result<(), Failure> {
        self.check_revoke(signer, public)?;
        self.live_mut(public).ok_or(Failure::NoSuchKey)?.revoked_at = Some(tick);
        Ok(())
    }

    /// For owners only: a guest key that could rename itself could outrun its revocation.
    pub(crate) fn replace(
        &mut self,
        signer: &[u8; 32],
        public: [u8; 32],
        tick: u64,
    ) -> Result<(), Failure> {
        self.require_owner(signer)?;
        self.insert(public, true, tick)?;
        self.revoke(signer, signer, tick)
    }

    fn require_owner(&self, signer: &[u8; 32]) -> Result<(), Failure> {
        self.live(signer).is_some_and(|key| key.owner).then_some(()).ok_or(Failure::NotOwner)
    }

    /// Changes nothing if it fails.
    fn insert(&mut self, public: [u8; 32], owner: bool, tick: u64) -> Result<(), Failure> {
        if is_weak(&public) || self.live(&public).is_some() {
            return Err(Failure::BadKey);
        }
        if let Some(known) = self.0.iter_mut().find(|key| key.public == public) {
            (known.owner, known.revoked_at) = (owner, None);
            return Ok(());
        }
        if self.0.iter().filter(|key| !key.can_be_forgotten(tick)).count() >= KEYS_MAX {
            return Err(Failure::TooManyKeys);
        }
        self.0.retain(|key| !key.can_be_forgotten(tick));
        self.0.push(Key::new(public, owner));
        Ok(())
    }
}

/// Whether this encodes one of Ed25519's eight points of small order, for which anyone can sign.
pub(crate) fn is_weak(public: &[u8; 32]) -> bool {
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
