//! When a witness may delete a copy of a chapter. `docs/reference/shared-history.md` has the same rows as a table.
//!
//! A copy goes only on a certified state in which no pledge names it, and in which the pledges that
//! remain outlast the cheats and [`Limits::slack`] more seats. Take the newest state on which any honest
//! witness has deleted: no honest witness has deleted a fragment that this state names, so the chapter
//! survives. `tests/history/fragments/model.rs` checks that argument on these functions.

pub use hollowmere_protocol::pledge::{FRESH_DAYS, Holders};
use hollowmere_protocol::{
    Committee, Tick, WitnessId,
    pledge::{Code, Head, Pledge, Recorded, Sharing, Terms},
};
use std::collections::BTreeMap;

/// A chapter stays whole everywhere for so many days after its last tick.
pub const WHOLE_DAYS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// So many seats may pledge and hold nothing.
    pub cheats: i32,
    /// So many more may lose all that they hold.
    pub slack: i32,
    pub has_enough_seats: bool,
}

impl Limits {
    pub fn of(committee: &Committee) -> Self {
        Self {
            cheats: committee.faults_max() as i32,
            slack: 7 * committee.size() as i32 / 32,
            has_enough_seats: committee.size() >= Terms::SEATS_MIN,
        }
    }
}

/// One certified state, and what this witness has found out by itself.
#[derive(Clone, Debug)]
pub struct Evidence {
    pub tick: Tick,
    pub sharing: Sharing,
    /// Those of the tick's committee.
    pub limits: Limits,
    /// One entry for each seat of that committee: the pledge of its present holder.
    pub pledges: Vec<Option<Recorded<Pledge>>>,
    /// `None` before this witness has its seat, and after it has left.
    pub seat: Option<WitnessId>,
    /// The last pledge that this process has signed, with its sequence number.
    pub signed: Option<(u64, Pledge)>,
    /// The heads that match a manifest here, each with the first chapter to which its chain leads back.
    pub known_heads: BTreeMap<Head, u32>,
    /// The seats that have failed this witness's challenges for a day.
    pub failing: Vec<WitnessId>,
    pub is_live: bool,
    pub has_error: bool,
    pub is_full_archive: bool,
    /// The chapters before this one were just read back, from this seat's disk and from its peers.
    pub rehearsed_end: u32,
    /// The pace lets the chapters before this one go.
    pub paced_end: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Held {
    Whole,
    Fragment(Code, u16),
}

/// Why a copy stays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Keep {
    #[error("the world's choice to share is not in force")]
    NotChosen,
    #[error("this witness is not at the newest tick of a running world")]
    NotLive,
    #[error("the archive has given an error")]
    Error,
    #[error("this witness's last pledge is not certified yet")]
    PledgeOnItsWay,
    #[error("this witness's pledge names the copy")]
    Pledged,
    #[error("this witness has pledged no fragment of it")]
    NoFragment,
    #[error("too few seats have pledged it")]
    Thin,
    #[error("this is a full archive")]
    FullArchive,
    #[error("it is under three days old")]
    Young,
    #[error("chapters go at twice the pace at which they come, at most")]
    Pace,
    #[error("it has not been read back from the seats' fragments")]
    Unrehearsed,
}

/// The one decision to delete.
pub fn verdict(evidence: &Evidence, chapter: u32, copy: Held) -> Result<(), Keep> {
    let Evidence { tick, sharing: Sharing { terms, first_tick }, limits, .. } = *evidence;
    let require = |holds: bool, or_else: Keep| if holds { Ok(()) } else { Err(or_else) };
    require(tick >= first_tick && limits.has_enough_seats, Keep::NotChosen)?;
    require(evidence.is_live, Keep::NotLive)?;
    require(!evidence.has_error, Keep::Error)?;
    if copy == Held::Whole {
        require(!evidence.is_full_archive, Keep::FullArchive)?;
        require(tick.since(terms.last_tick(chapter)) >= terms.days(WHOLE_DAYS), Keep::Young)?;
    }
    let (seat, own) = evidence.own_pledge().ok_or(Keep::PledgeOnItsWay)?;
    require(!names(own, seat, chapter, copy), Keep::Pledged)?;
    let mut codes = own.holdings.iter().map(|holding| holding.head.code);
    let has_fragment = |code| evidence.count_of(seat, chapter, code, FRESH_DAYS) > 0;
    require(codes.any(has_fragment), Keep::NoFragment)?;
    require(evidence.slack(chapter) >= limits.slack, Keep::Thin)?;
    if copy == Held::Whole {
        require(chapter < evidence.rehearsed_end, Keep::Unrehearsed)?;
        require(chapter < evidence.paced_end, Keep::Pace)?;
    }
    Ok(())
}

fn names(pledge: &Pledge, seat: WitnessId, chapter: u32, copy: Held) -> bool {
    let Held::Fragment(code, number) = copy else { return false };
    let count = pledge.holding(code).map_or(0, |holding| holding.fragment_count(chapter));
    code.fragments_of(seat).is_some_and(|numbers| numbers[..count].contains(&number))
}

impl Evidence {
    /// How many seats beside the cheats could lose everything, and the chapter still be restored.
    pub fn slack(&self, chapter: u32) -> i32 {
        let mut codes = Vec::from_iter(self.known_heads.keys().map(|head| head.code));
        codes.dedup();
        let spare = |code| self.holders(chapter, code, FRESH_DAYS).spare(code);
        codes.into_iter().map(spare).fold(-1, i32::max) - self.limits.cheats
    }

    /// Counts the pledges of the last so many days.
    pub fn holders(&self, chapter: u32, code: Code, days: u64) -> Holders {
        let mut holders = Holders::default();
        for seat in 0..self.pledges.len() as WitnessId {
            let count = self.count_of(seat, chapter, code, days);
            holders.all += usize::from(count > 0);
            holders.double += usize::from(count > 1);
        }
        holders
    }

    /// The fragments of this seat that count.
    fn count_of(&self, seat: WitnessId, chapter: u32, code: Code, days: u64) -> usize {
        let Some(pledge) = &self.pledges[usize::from(seat)] else { return 0 };
        let Some(holding) = pledge.value.holding(code) else { return 0 };
        let proves = |&first: &u32| (first..=holding.head.chapter).contains(&chapter);
        let counts = self.tick.since(pledge.tick) <= self.sharing.terms.days(days)
            && self.known_heads.get(&holding.head).is_some_and(proves)
            && code.fragments_of(seat).is_some()
            && !self.failing.contains(&seat);
        if counts { holding.fragment_count(chapter) } else { 0 }
    }

    /// `None` unless the state holds the last pledge that this process has signed. No earlier one can
    /// then take its place, since only the next sequence number counts.
    pub fn own_pledge(&self) -> Option<(WitnessId, &Pledge)> {
        let (seat, (sequence, signed)) = (self.seat?, self.signed.as_ref()?);
        let recorded = self.pledges[usize::from(seat)].as_ref()?;
        (recorded.sequence == *sequence && recorded.value == *signed).then_some((seat, signed))
    }
}
