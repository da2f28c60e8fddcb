//! What witnesses say in the certified state about sharing old history: their votes for it, and
//! their pledges of the fragments that they hold. `docs/reference/fragment-format.md` has the bytes.

use crate::{Committees, Hash, Tick, Upgrade, WitnessId};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use std::ops::Range;

/// An older pledge lets nobody delete.
pub const FRESH_DAYS: u64 = 1;

/// How a world shares its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Terms {
    pub chapter_ticks: u32,
    /// Every period of sharing is a multiple or a fraction of this.
    pub day_ticks: u32,
}

impl Terms {
    /// A smaller world could save little without losing its slack.
    pub const SEATS_MIN: usize = 16;
    pub const CHAPTER_TICKS_MIN: u32 = 10;
    pub const CHAPTER_TICKS_MAX: u32 = 10_000;
    /// A pledge must be renewed well within a day.
    pub const DAY_TICKS_MIN: u32 = 30;

    pub fn usual(tick_ms: u32) -> Self {
        Self { chapter_ticks: Self::CHAPTER_TICKS_MAX, day_ticks: 86_400_000 / tick_ms }
    }

    pub fn is_sound(&self) -> bool {
        (Self::CHAPTER_TICKS_MIN..=Self::CHAPTER_TICKS_MAX).contains(&self.chapter_ticks)
            && self.day_ticks >= Self::DAY_TICKS_MIN
    }

    /// Tick 0 has no record, so chapter 0 starts at tick 1.
    pub fn first_tick(&self, chapter: u32) -> Tick {
        Tick(u64::from(chapter) * u64::from(self.chapter_ticks)).max(Tick(1))
    }

    pub fn last_tick(&self, chapter: u32) -> Tick {
        Tick((u64::from(chapter) + 1) * u64::from(self.chapter_ticks) - 1)
    }

    /// Also the number of chapters that end before this tick.
    pub fn chapter_of(&self, tick: Tick) -> u32 {
        (tick.0 / u64::from(self.chapter_ticks)).try_into().unwrap_or(u32::MAX)
    }

    pub fn days(&self, count: u64) -> u64 {
        count * u64::from(self.day_ticks)
    }
}

/// The world's choice. Witnesses code and pledge from the tick in which it is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Sharing {
    pub terms: Terms,
    /// Nothing is deleted before this tick, which is [`Tick::MAX`] after a vote to stop.
    pub first_tick: Tick,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Vote {
    Stop,
    Share(Terms),
}

/// The chapters from `start` up to, but without, `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Chapters {
    pub start: u32,
    pub end: u32,
}

impl Chapters {
    pub fn range(self) -> Range<u32> {
        self.start..self.end
    }

    pub fn contains(self, chapter: u32) -> bool {
        self.range().contains(&chapter)
    }
}

/// What a seat holds of one code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Holding {
    pub head: Head,
    /// The chapters of which it holds its first fragment, the manifest and the certificates.
    pub firsts: Chapters,
    /// Those among them of which it also holds its second fragment.
    pub seconds: Chapters,
}

impl Holding {
    pub fn fragment_count(&self, chapter: u32) -> usize {
        usize::from(self.firsts.contains(chapter))
            * (1 + usize::from(self.seconds.contains(chapter)))
    }
}

/// Names a manifest, and through it all earlier ones of its code.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Head {
    pub code: Code,
    pub chapter: u32,
    pub manifest: Hash,
}

/// An erasure code, named by the number of fragments that restore a chapter.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Code(pub u8);

impl Code {
    pub fn for_seats(seat_count: usize) -> Self {
        Self(seat_count.max(Terms::SEATS_MIN).div_ceil(4) as u8)
    }

    pub fn needed(self) -> usize {
        self.0.into()
    }

    /// Two for each seat of the largest committee that uses this code.
    pub fn fragment_count(self) -> u16 {
        8 * u16::from(self.0)
    }

    /// The numbers of a seat's first and second fragment, unless the code is for fewer seats.
    pub fn fragments_of(self, seat: WitnessId) -> Option<[u16; 2]> {
        let half = self.fragment_count() / 2;
        (seat < half).then(|| [seat, seat + half])
    }
}

/// The seats whose pledges count for one code of one chapter. A fragment's number follows from its
/// seat, so no two of them have pledged the same fragment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Holders {
    pub all: usize,
    /// Those among them that hold two fragments.
    pub double: usize,
}

impl Holders {
    /// The most seats that can be lost, whichever they are. Negative if all together are too few.
    pub fn spare(self, code: Code) -> i32 {
        let single = (self.all - self.double).min(code.needed());
        self.all as i32 - (single + (code.needed() - single).div_ceil(2)) as i32
    }
}

/// Replaces all that its seat has pledged before.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Pledge {
    /// Drawn at each start, so that a witness never takes an earlier process's pledge for its own.
    pub nonce: u64,
    /// This seat, or one that it trusts, has deleted its whole copies of the chapters before this one.
    pub whole_from: u32,
    pub holdings: Vec<Holding>,
}

impl Pledge {
    /// No more fit a verb.
    pub const HOLDINGS_MAX: usize = 4;

    /// The nonce of a process that has drawn `salt`, and pledges to this upgrade.
    pub fn nonce_from(upgrade: Upgrade, salt: u64) -> u64 {
        upgrade.mark() << 40 | salt >> 24
    }

    pub fn is_to(&self, upgrade: Upgrade) -> bool {
        self.nonce >> 40 == upgrade.mark()
    }

    /// The latest `whole_from` that more seats have reached than can be `cheats`.
    pub fn vouched_whole_from<'a>(
        all: impl Iterator<Item = &'a Self>,
        cheats: usize,
    ) -> Option<u32> {
        let mut ends = Vec::from_iter(all.map(|pledge| pledge.whole_from));
        ends.sort_unstable();
        ends.into_iter().nth_back(cheats)
    }

    /// Only the first holding of a code counts.
    pub fn holding(&self, code: Code) -> Option<&Holding> {
        self.holdings.iter().find(|holding| holding.head.code == code)
    }
}

/// A vote or a pledge, as the state records it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Recorded<T> {
    pub sequence: u64,
    pub tick: Tick,
    pub value: T,
}

/// Since which tick the key that has this seat in `tick` has had it without a break.
pub fn seated_since(committees: &Committees, seat: WitnessId, tick: Tick) -> Tick {
    let (mut holder, mut since) = (None, Tick(0));
    for committee in committees.iter().take_while(|committee| committee.first_tick() <= tick) {
        let key = committee.cards().get(usize::from(seat)).map(|card| card.ed25519);
        if key != holder {
            (holder, since) = (key, committee.first_tick());
        }
    }
    since
}
