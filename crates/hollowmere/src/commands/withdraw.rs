//! `hollowmere nominate --withdraw`: takes back nominations that stand, and says which.

use anyhow::{bail, ensure};
use hollowmere_governance::{
    motion::{Motion, Vote},
    succession,
};
use hollowmere_protocol::{Committee, Epoch, Tick, WitnessId};

use super::{nominate::motion_for, ports::Ports, voter::Voter};
use crate::seating;

/// Without a `name`, it takes back all.
pub async fn run(name: Option<&str>, voter: Voter, committee: &Committee) -> anyhow::Result<()> {
    let standing = succession::standing(Some(&voter.record), committee, voter.now.next());
    let (meant, votes) = match name {
        None => (standing, vec![Vote::Withdraw(None)]),
        Some(name) => {
            let meant = named(name, standing, committee)?;
            let votes = meant.iter().map(|it| Vote::Withdraw(Some(it.subject()))).collect();
            (meant, votes)
        }
    };
    let verbs = votes.iter().map(|vote| vote.verb(committee.epoch())).collect();
    let Some(tick) = voter.cast(verbs).await? else {
        return refuse_if_accepted(&meant, &voter.ports, voter.now, committee).await;
    };
    refuse_if_accepted(&meant, &voter.ports, tick, committee).await?;
    let deeds = Vec::from_iter(meant.iter().map(|it| seating::motion(it, committee)));
    match name {
        None => println!("Counted in tick {tick}: you nominate nobody."),
        Some(_) => {
            println!(
                "Counted in tick {tick}: your vote to {} is withdrawn.",
                deeds.join(" and to ")
            )
        }
    }
    Ok(())
}

/// The words by which `--withdraw` finds a motion: the witnesses that it would unseat, and its option.
fn words<'a>(motion: &Motion, committee: &'a Committee) -> Vec<&'a str> {
    let holder = |seat: WitnessId| Some(&*committee.cards().get(usize::from(seat))?.name);
    match motion {
        Motion::Replace { seat, .. } => Vec::from_iter(holder(*seat)),
        Motion::Remove { seats } => {
            ["remove"].into_iter().chain(seats.iter().filter_map(|&it| holder(it.into()))).collect()
        }
        Motion::Add { .. } => vec!["add"],
        Motion::AddSlots { .. } => vec!["citizen-slots"],
    }
}

/// The `standing` motions that `name` means, of which there must be one.
fn named(name: &str, standing: Vec<Motion>, committee: &Committee) -> anyhow::Result<Vec<Motion>> {
    let (meant, others): (Vec<_>, Vec<_>) =
        standing.into_iter().partition(|it| words(it, committee).contains(&name));
    ensure!(!meant.is_empty() || !others.is_empty(), "you have no nomination to withdraw");
    let line = |it: &Motion| {
        let word = words(it, committee).first().map(|word| word.escape_debug().to_string());
        let deed = seating::motion(it, committee);
        format!("\n  `--withdraw {}` takes back your vote to {deed}", word.unwrap_or_default())
    };
    ensure!(
        !meant.is_empty(),
        "nothing is withdrawn, since none of your nominations goes by {name:?}:{}",
        String::from_iter(others.iter().map(line))
    );
    Ok(meant)
}

/// Whether `verb` is that of a vote which takes back `motion`.
pub fn takes_back(verb: &[u8], motion: &Motion, committee: &Committee) -> bool {
    let vote = Vote::of_verb(verb, Epoch(0)..=committee.epoch());
    matches!(vote, Some(Vote::Withdraw(subject)) if subject.is_none_or(|it| it == motion.subject()))
}

/// A withdrawal that comes after the acceptance counts, and calls nothing off.
pub async fn refuse_if_accepted(
    meant: &[Motion],
    ports: &Ports,
    tick: Tick,
    committee: &Committee,
) -> anyhow::Result<()> {
    let Some(change) = ports.change_after(tick).await? else { return Ok(()) };
    let accepted = motion_for(change.kind);
    if meant.contains(&accepted) {
        bail!(
            "it is too late to withdraw the vote to {}: that is accepted, cannot be called off, and \
             holds from tick {}",
            seating::motion(&accepted, committee),
            change.first_tick
        );
    }
    Ok(())
}
