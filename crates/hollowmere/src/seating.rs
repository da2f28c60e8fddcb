//! The seats and the slots in an operator's words. Others' text is escaped, since it goes to a terminal.

use hollowmere_protocol::{ChangeKind, Committee, Founding, Resize, Tick, WitnessId, account};
use hollowmere_state::{
    World, election,
    motion::{Candidate, Motion},
    removal::spares_history,
};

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

/// The lines of `hollowmere status` for the change that is accepted, and for each standing motion.
pub fn lines(
    world: Option<&World>,
    founding: &Founding,
    committee: &Committee,
    tick: Tick,
) -> Vec<String> {
    let tally = world.into_iter().flat_map(|world| election::tally(world, committee, tick));
    let thins_history = |motion: &Motion| {
        let (Motion::Remove { seats }, Some(world)) = (motion, world) else { return false };
        !spares_history(world, &Vec::from_iter(seats.iter().map(|&it| it.into())), tick, founding)
    };
    let nominees = tally.map(|(it, voters)| {
        let (count, quorum, deed) = (voters.len(), committee.quorum(), motion(&it, committee));
        match election::stayers_lacking(&it, &voters, committee.size()) {
            _ if thins_history(&it) => format!(
                "nominee  {count} of {quorum} votes {deed}; shared history cannot spare them, so \
                 vote again once it has its slack"
            ),
            0 => format!("nominee  {count} of {quorum} votes {deed}"),
            more => format!(
                "nominee  {count} of {quorum} votes {deed}; {more} more of those who stay must vote"
            ),
        }
    });
    accepted(committee).into_iter().chain(nominees).collect()
}

fn accepted(committee: &Committee) -> Option<String> {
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
