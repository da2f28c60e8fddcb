//! The seats and the slots in an operator's words. Others' text is escaped, since it goes to a terminal.

use hollowmere_governance::{
    builds::{Builds, Readiness},
    cold_keys::Custody,
    election::{self, Obstacle},
    motion::{Candidate, Motion},
    pledges,
    succession::{Nomination, nominator_id},
    upgrades::{self, Upgrades},
};
use hollowmere_protocol::{
    ChangeKind, Committee, Founding, Resize, Tick, Upgrade, WitnessId, account, keys::PublicKey,
};
use hollowmere_state::World;
use hollowmere_witness::SharingConfig;

/// What the motion would do, as in "votes to ...".
pub fn motion(motion: &Motion, committee: &Committee) -> String {
    let card = |it: &Candidate| {
        let place = format!("{} {}", it.address, it.url);
        format!("the card {:.16} at {}", it.card, place.trim_end().escape_debug())
    };
    match motion {
        Motion::Replace { seat, candidate } => {
            format!("give the seat of {} to {}", names([*seat], committee), card(candidate))
        }
        Motion::Remove { seats } => {
            format!("remove the seats of {}", names(seats.iter().map(|&it| it.into()), committee))
        }
        Motion::Add { count, candidates } => {
            format!(
                "add {count} seats, for {}",
                Vec::from_iter(candidates.iter().map(card)).join(", ")
            )
        }
        Motion::AddSlots { total } => {
            let founded = committee.slots().count() - committee.slots().added();
            format!("raise the slots for citizens to {}", founded.saturating_add(*total))
        }
    }
}

/// What each motion that has a vote would do.
pub fn open_motions(world: &World, founding: &Founding, tick: Tick) -> Vec<String> {
    let committee = founding.committees.at(tick);
    election::tally(world, committee, tick).keys().map(|it| motion(it, committee)).collect()
}

/// The lines of `hollowmere status` for the change that is accepted after `tick`, and for each standing vote.
pub fn lines(world: Option<&World>, founding: &Founding, tick: Tick) -> Vec<String> {
    let committee = founding.committees.at(tick);
    let mut lines = Vec::from_iter(accepted(committee));
    let Some(world) = world else { return lines };
    let nominee = |it: &Motion, count: usize| {
        format!("nominee  {count} of {} votes {}", committee.quorum(), motion(it, committee))
    };
    for (it, voters) in election::tally(world, committee, tick) {
        let wait = awaited((&it, &voters), world, founding, tick).map(|wait| format!("; {wait}"));
        lines.push(nominee(&it, voters.len()) + &wait.unwrap_or_default());
    }
    let earlier =
        |seat| Nomination::standing(world.record(nominator_id(seat)).as_deref(), committee);
    let mut earlier = Vec::from_iter(committee.witness_ids().filter_map(earlier));
    earlier.sort();
    lines.extend(earlier.chunk_by(|one, next| one == next).map(|equal| {
        nominee(&equal[0], equal.len())
            + "; these votes are of version 0.1.0, and add up with no others"
    }));
    lines
}

/// What the world's next upgrade waits for, if this build or any seat's has it. A follower has no `builds`.
pub fn next_upgrade(
    world: &World,
    builds: Option<&Builds>,
    founding: &Founding,
    tick: Tick,
) -> Option<String> {
    let (next, committee) = (Upgrades::of(world).newest.next(), founding.committees.at(tick));
    let awaited = upgrades::awaited_seats(world, tick, founding);
    (next <= Upgrade::NEWEST || awaited.len() < committee.size()).then_some(())?;
    let all = builds.map(|it| it.readiness(world, tick, founding)).unwrap_or_default();
    let those = |kinds: &[Readiness]| {
        Vec::from_iter((0..).zip(&all).filter(|it| kinds.contains(it.1)).map(|it| it.0))
    };
    let (older, gone_back) =
        (those(&[Readiness::Awaited, Readiness::GoneBack]), those(&[Readiness::GoneBack]));
    let until = match (&older[..], &awaited[..]) {
        ([], []) if committee.next().is_some() => "the seats have changed".into(),
        ([], []) => "every seat runs a build that has it".into(),
        ([], _) => format!("these seats have pledged, or are gone: {}", names(awaited, committee)),
        _ => format!("these seats have upgraded, or are gone: {}", names(older, committee)),
    };
    let mut line = format!("coming   {next} waits until {until}");
    if !gone_back.is_empty() {
        line += &format!("; these went back to an older build: {}", names(gone_back, committee));
    }
    Some(line + if next > Upgrade::NEWEST { "; this build lacks it" } else { "" })
}

/// What a motion waits for, beside a quorum's votes and its candidates.
fn awaited(
    (motion, voters): (&Motion, &[WitnessId]),
    world: &World,
    founding: &Founding,
    tick: Tick,
) -> Option<String> {
    let committee = founding.committees.at(tick);
    let lacking = election::stayers_lacking(motion, voters, committee.size());
    if lacking > 0 {
        return Some(format!("{lacking} more of those who stay must vote"));
    }
    if let Some(flaw) = election::flaw(motion, world, tick, founding)
        && committee.next().is_none()
    {
        return Some(format!("it cannot be carried out: {flaw}"));
    }
    let has_quorum = voters.len() >= committee.quorum();
    let obstacle = election::obstacle((motion, has_quorum), world, tick, founding);
    Some(match (obstacle.filter(|_| committee.next().is_none())?, motion) {
        (Obstacle::Name, Motion::Replace { seat, .. }) => format!(
            "while others have a candidate, this takes a quorum, or a card whose name begins with {:?}",
            election::own_names(committee.cards().get(usize::from(*seat))?)
        ),
        _ if !has_quorum => return None,
        (Obstacle::Absent(count), _) => {
            format!("it waits until {count} more of those who stay are signing")
        }
        _ => "it waits until shared history can spare those seats".into(),
    })
}

/// The line of `hollowmere status` for a witness with this key whose setting `share_history` cannot vote.
pub fn idle_setting(
    world: &World,
    founding: &Founding,
    tick: Tick,
    key: &PublicKey,
) -> Option<String> {
    let seat = founding.committees.at(tick).witness_with(key)?;
    (Custody::of(world, seat).cold_key().is_some()
        && pledges::lacks_vote(world, seat, world.tick(), founding))
    .then(|| format!("SHARING  {}", SharingConfig::NEEDS_COLD_KEY))
}

/// The change that ends this committee's epoch, once it is accepted.
pub fn accepted(committee: &Committee) -> Option<String> {
    let next = committee.next()?;
    let newcomers = names(next.newcomers().iter().map(|it| it.seat), next);
    let change = match &next.change()?.kind {
        ChangeKind::Replace(seat, _) => {
            format!("{newcomers} has the seat of {}", names([*seat], committee))
        }
        ChangeKind::Resize(Resize::Add(_)) => format!("there are new seats for {newcomers}"),
        ChangeKind::Resize(Resize::Remove(seats)) => {
            format!("there are no seats for {}", names(seats.iter().copied(), committee))
        }
        ChangeKind::Resize(Resize::Slots(_)) => {
            format!("there are {} slots for citizens", next.slots().count())
        }
    };
    Some(format!("accepted {change} from tick {}", next.first_tick()))
}

fn names(seats: impl IntoIterator<Item = WitnessId>, committee: &Committee) -> String {
    let name = |seat: WitnessId| match committee.cards().get(usize::from(seat)) {
        Some(card) => card.name.escape_debug().to_string(),
        None => format!("number {seat}"),
    };
    Vec::from_iter(seats.into_iter().map(name)).join(", ")
}

/// How many slots a newcomer could take after `tick`. In a large world this is an estimate, to about 1% of all slots.
pub fn open_slots(world: &World, founding: &Founding, tick: Tick) -> u64 {
    const SAMPLES_MAX: u64 = 4_096;
    /// A prime above any number of slots, so that the samples differ and favour no lane.
    const STRIDE: u64 = 2_654_435_761;
    let slots = founding.committees.at(tick).slots();
    let ([founded, added], count) = (slots.ids(), u64::from(slots.count()));
    let sample_count = count.min(SAMPLES_MAX);
    let id = |sample| founded.clone().chain(added.clone()).nth((sample * STRIDE % count) as usize);
    let is_open =
        |&id: &_| account::is_open(&founding.world, world.record(id).as_deref(), tick.next());
    (0..sample_count).filter_map(id).filter(is_open).count() as u64 * count / sample_count.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::{Epoch, encode};
    use hollowmere_testing::{TestCommittee, first_world};

    #[test]
    fn nominations_in_the_form_of_0_1_0_are_shown_for_as_long_as_they_can_give_a_seat_away() {
        let mut committee = TestCommittee::of(4);
        let nomination = Nomination { epoch: Epoch(1), seat: 3, ..Nomination::NONE };
        let world = (0..3).fold(first_world(&committee.founding.world), |world, seat| {
            world.with_record(nominator_id(seat), encode(&(0xff_u8, 7_u64, &nomination)))
        });
        let founding = committee.founding.clone();
        let is_shown = || {
            let shown = lines(Some(&world), &founding, Tick(1)).join("\n");
            shown.contains("nominee  3 of 3 votes give the seat of witness-3")
        };
        assert!(is_shown());
        committee.hand_over(2, Tick(201));
        assert!(!is_shown());
    }
}
