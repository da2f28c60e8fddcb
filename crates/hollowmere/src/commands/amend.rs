//! `hollowmere amend`: casts this witness's vote on the rules or the cap. See [`hollowmere_governance::amendment`].

use std::sync::Arc;

use anyhow::ensure;
use hollowmere_governance::amendment::{self, Amendment, SCHEDULE_ID, Schedule};
use hollowmere_protocol::{Founding, Tick};

use super::{
    ports::Ports,
    voter::{self, Voter},
};
use crate::{Program, files};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").multiple(true).requires("first_tick"))]
pub struct Args {
    /// The version of the rules to vote for.
    #[arg(long, group = "change", value_parser = clap::value_parser!(u32).range(1..))]
    rules_version: Option<u32>,
    /// The cap on a tick's work to vote for: from a quarter of the founding record's to eight times it.
    #[arg(long, group = "change", value_name = "UNITS")]
    tick_work: Option<u32>,
    /// The first tick of the change. Only votes that name the same change and the same tick add up, and the
    /// last of them must leave the notice that the founding record sets.
    #[arg(long, requires = "change", required_unless_present = "against")]
    first_tick: Option<Tick>,
    /// Vote to keep the rules in force. This takes back your last vote, and a quorum of such votes
    /// calls off an amendment that is adopted and not yet in force.
    #[arg(long, conflicts_with_all = ["change", "first_tick", "force"])]
    against: bool,
    /// Vote although this build lacks the version. If a quorum does, the world halts at that tick
    /// until a quorum has a build with it.
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    voter: voter::Args,
}

pub async fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let Args { rules_version, tick_work, first_tick, against, force, voter } = args;
    let (version, first_tick) = (rules_version.unwrap_or(0), first_tick.unwrap_or(Tick(0)));
    let choice = Amendment { version, first_tick, tick_work: tick_work.unwrap_or(0) };
    let newest = program.game.version_newest();
    ensure!(
        force || version <= newest,
        "this build has versions 1 to {newest} of the rules; install the one you vote for first"
    );
    let config = voter.config.clone().load()?;
    let founding = Arc::new(files::read_founding(&config.founding)?);
    let range = founding.tick_work_range();
    ensure!(
        tick_work.is_none_or(|cap| range.contains(&cap)),
        "this world's cap must stay between {} and {}",
        range.start(),
        range.end()
    );
    let voter = Voter::connect(&voter, &founding, amendment::voter_id).await?;
    check_in_time(choice, &voter.ports, voter.now).await?;
    let Some(tick) = voter.cast(vec![choice.verb()]).await? else {
        if !against {
            println!("It must be cast by tick {}.", last_tick(choice, &founding));
        }
        return Ok(());
    };
    say_counted(choice, tick, &founding)
}

/// Refuses a vote that could never be adopted after tick `now`.
pub async fn check_in_time(choice: Amendment, ports: &Ports, now: Tick) -> anyhow::Result<()> {
    if choice == Amendment::NONE {
        return Ok(());
    }
    let founding = &ports.founding;
    check_notice(choice, now, founding)?;
    let (_, record) = ports.record_from(SCHEDULE_ID, now).await?;
    let schedule = Schedule::from_record(Some(&record), founding);
    ensure!(
        schedule.may_adopt(choice, now + 1, founding),
        "version {} and a cap of {} are in force, so this vote could never be adopted; name a \
         later version, or leave --rules-version out and name another cap",
        schedule.version_at(now + 1),
        schedule.tick_work_at(now + 1)
    );
    if let Some(coming) = schedule.coming(now + 1).filter(|&coming| coming != choice) {
        let first_tick = coming.first_tick;
        eprintln!("If adopted, this takes the place of {coming} from tick {first_tick}.");
    }
    Ok(())
}

fn check_notice(choice: Amendment, now: Tick, founding: &Founding) -> anyhow::Result<()> {
    ensure!(
        choice.leaves_notice(now + 1, founding),
        "tick {} is too soon: the world is at tick {now}, and an amendment needs {} ticks of \
         notice after the deciding vote",
        choice.first_tick,
        founding.notice_ticks
    );
    Ok(())
}

/// Fails if `tick`, in which the vote was recorded, was too late after all.
pub fn say_counted(choice: Amendment, tick: Tick, founding: &Founding) -> anyhow::Result<()> {
    let (quorum, first_tick) = (founding.committees.at(tick).quorum(), choice.first_tick);
    if choice == Amendment::NONE {
        println!(
            "Counted in tick {tick}: keep the rules in force. It takes {quorum} such votes to call \
             off an adopted amendment; `hollowmere status` shows them."
        );
    } else {
        check_notice(choice, tick - 1, founding)?;
        let last_tick = last_tick(choice, founding);
        println!(
            "Counted in tick {tick}: {choice} from tick {first_tick}. It takes {quorum} \
             such votes by tick {last_tick}; `hollowmere status` shows them."
        );
    }
    Ok(())
}

/// The last in which a quorum can adopt it.
fn last_tick(choice: Amendment, founding: &Founding) -> Tick {
    choice.first_tick - u64::from(founding.notice_ticks) - 1
}
