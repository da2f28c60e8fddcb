//! A removal hands the world and its shared history to the seats that stay, and cannot be called off.
//!
//! A vote stands for 30 days, in which those seats may die or lose their fragments. So they are counted in
//! the very tick that would accept the removal.

use crate::{
    Records,
    pledges::{SHARING_ID, Statements, sharing_in},
};
use hollowmere_protocol::{
    Card, Committee, Founding, Tick,
    pledge::{Code, FRESH_DAYS, Holders, Pledge},
    safe_quorum,
};
use std::collections::BTreeSet;

/// The cards of the seats that are not `removed`.
pub(crate) fn stayers<'a>(
    removed: &[u8],
    committee: &'a Committee,
) -> impl Iterator<Item = &'a Card> {
    (0..=u8::MAX).zip(committee.cards()).filter(|it| !removed.contains(&it.0)).map(|it| it.1)
}

/// How many more of those who stay must be alive, for them to have their quorum.
pub fn absent(removed: &[u8], committee: &Committee, is_alive: impl Fn(&Card) -> bool) -> usize {
    let quorum = safe_quorum(stayers(removed, committee).count().max(1));
    quorum.saturating_sub(stayers(removed, committee).filter(|card| is_alive(card)).count())
}

/// Whether, without the `removed` seats, each chapter that has been given up would outlast the cheats
/// of the smaller committee.
pub(crate) fn spares_history(
    records: &impl Records,
    removed: &[u8],
    tick: Tick,
    founding: &Founding,
) -> bool {
    let Some(sharing) = records.read(SHARING_ID).as_deref().and_then(sharing_in) else {
        return true;
    };
    let committee = founding.committees.at(tick);
    let pledges =
        Vec::from_iter(committee.witness_ids().filter_map(|seat| {
            Some((seat, Statements::read(records, seat, tick, founding).pledge?))
        }));
    let all = pledges.iter().map(|(_, pledge)| &pledge.value);
    let given_up_end = Pledge::vouched_whole_from(all, committee.faults_max()).unwrap_or(0);

    // A fragment's number follows from its seat, so those of a holder that moves do not count either.
    let size = committee.size().saturating_sub(removed.len()).max(1);
    let kept = pledges.iter().filter(|(seat, pledge)| {
        usize::from(*seat) < size
            && !removed.contains(&(*seat as u8))
            && tick.since(pledge.tick) <= sharing.terms.days(FRESH_DAYS)
    });
    let kept = Vec::from_iter(kept.map(|(_, pledge)| &pledge.value));
    outlast(&kept, given_up_end, size - safe_quorum(size))
}

/// Whether these pledges restore every chapter before `end`, although so many `cheats` hold nothing.
fn outlast(pledges: &[&Pledge], end: u32, cheats: usize) -> bool {
    let holdings = || pledges.iter().flat_map(|pledge| &pledge.holdings);
    let of_code = |code| pledges.iter().filter_map(move |pledge| pledge.holding(code));
    let mut codes = BTreeSet::from_iter(holdings().map(|holding| holding.head.code));
    codes.retain(|&code| of_code(code).count() > cheats);
    let restores = |code: Code, chapter| {
        let count = |least| of_code(code).filter(|it| it.fragment_count(chapter) >= least).count();
        Holders { all: count(1), double: count(2) }.spare(code) >= cheats as i32
    };
    // A chapter has fewer holders than the one before it only where a pledged range ends.
    let ends = holdings().flat_map(|holding| [holding.firsts.end, holding.seconds.end]);
    let thinnest = BTreeSet::from_iter(ends.chain([0]));
    thinnest.range(..end).all(|&chapter| codes.iter().any(|&code| restores(code, chapter)))
}
