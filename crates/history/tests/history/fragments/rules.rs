//! Each row of the rules for deleting, by itself.

use hollowmere_history::fragments::{
    SharingStatus,
    rules::{Evidence, Held, Keep, Limits, verdict},
};
use hollowmere_protocol::{
    Hash, Tick,
    pledge::{Chapters, Code, Head, Holding, Pledge, Recorded, Sharing, Terms},
};
use hollowmere_testing::TestCommittee;

pub const NOW: Tick = Tick(1_000);
const TERMS: Terms = Terms { chapter_ticks: 10, day_ticks: 100 };

/// Of chapter 0.
pub fn holding(code: Code, count: u8) -> Holding {
    let chapters = |least| Chapters { start: 0, end: u32::from(count >= least) };
    let head = Head { code, chapter: 0, manifest: Hash([1; 32]) };
    Holding { head, firsts: chapters(1), seconds: chapters(2) }
}

/// That of seat 0, which nothing but these pledges could keep from deleting.
pub fn evidence(limits: Limits, pledges: Vec<Option<Recorded<Pledge>>>) -> Evidence {
    let holdings = pledges.iter().flatten().flat_map(|pledge| &pledge.value.holdings);
    Evidence {
        tick: NOW,
        sharing: Sharing { terms: TERMS, first_tick: NOW },
        limits,
        seat: Some(0),
        signed: pledges[0].clone().map(|own| (own.sequence, own.value)),
        known_heads: holdings.map(|holding| (holding.head, 0)).collect(),
        pledges,
        failing: Vec::new(),
        is_live: true,
        has_error: false,
        is_full_archive: false,
        rehearsed_end: 1,
        paced_end: 1,
    }
}

fn of_64(limits: Limits, double: usize, single: usize) -> Evidence {
    let pledge = |seat| {
        let count = u8::from(seat < double) + u8::from(seat < double + single);
        let value = Pledge { holdings: vec![holding(Code(16), count)], ..Pledge::default() };
        Some(Recorded { sequence: 0, tick: NOW - 100, value })
    };
    evidence(limits, (0..64).map(pledge).collect())
}

fn limits() -> Limits {
    Limits::of(TestCommittee::of(64).founding.committees.founders())
}

#[test]
fn a_chapter_goes_exactly_if_the_worst_35_seats_could_lose_everything() {
    let limits = limits();
    for (double, single) in
        (0..=64).flat_map(|double| (0..=64 - double).map(move |it| (double, it)))
    {
        let counts = [vec![2; double], vec![1; single]].concat();
        let survives = counts.iter().skip(21 + 14).sum::<usize>() >= 16;
        let verdict = verdict(&of_64(limits, double, single), 0, Held::Whole);
        assert_eq!(verdict.is_ok(), survives, "{double} with two fragments, {single} with one");
    }
}

#[test]
fn each_row_keeps_a_chapter_by_itself() {
    fn pledge(evidence: &mut Evidence, seat: usize) -> &mut Recorded<Pledge> {
        evidence.pledges[seat].as_mut().unwrap()
    }
    type Edit = fn(&mut Evidence);
    let rows: [(Edit, Keep); 17] = [
        (|it| it.sharing.first_tick = NOW + 1, Keep::NotChosen),
        (|it| it.limits.has_enough_seats = false, Keep::NotChosen),
        (|it| it.is_live = false, Keep::NotLive),
        (|it| it.has_error = true, Keep::Error),
        (|it| it.is_full_archive = true, Keep::FullArchive),
        (|it| it.sharing.terms.day_ticks = 331, Keep::Young),
        (|it| it.signed = None, Keep::PledgeOnItsWay),
        (|it| it.seat = None, Keep::PledgeOnItsWay),
        (|it| pledge(it, 0).value.nonce = 1, Keep::PledgeOnItsWay),
        (|it| pledge(it, 0).tick = NOW - 101, Keep::NoFragment),
        (|it| pledge(it, 7).tick = NOW - 101, Keep::Thin),
        (|it| pledge(it, 7).value.holdings[0].head.manifest = Hash::EMPTY, Keep::Thin),
        (|it| pledge(it, 7).value.holdings[0].firsts.start = 1, Keep::Thin),
        (|it| it.pledges[7] = None, Keep::Thin),
        (|it| it.failing = vec![7], Keep::Thin),
        (|it| it.rehearsed_end = 0, Keep::Unrehearsed),
        (|it| it.paced_end = 0, Keep::Pace),
    ];
    let enough = of_64(limits(), 0, 51);
    assert_eq!(verdict(&enough, 0, Held::Whole), Ok(()));
    assert_eq!(verdict(&enough, 0, Held::Fragment(Code(16), 0)), Err(Keep::Pledged));
    assert_eq!(verdict(&enough, 0, Held::Fragment(Code(16), 64)), Ok(()));
    for (row, (edit, why)) in rows.into_iter().enumerate() {
        let mut evidence = enough.clone();
        edit(&mut evidence);
        assert_eq!(verdict(&evidence, 0, Held::Whole), Err(why), "case {row}");
    }
}

#[test]
fn seats_can_be_spared_while_the_rest_outlast_their_cheats() {
    let status = SharingStatus { thinnest: Some((Tick(1), 7)), ..SharingStatus::default() };
    // Of 12 seats, 8 keep their numbers and 3 may cheat. Of 11, only 6 keep them.
    assert!(status.can_spare(&[0, 1, 2, 3], 16));
    assert!(!status.can_spare(&[0, 1, 2, 3, 4], 16));
    assert!(status.can_spare(&[11, 12, 13, 14, 15], 16));
}
