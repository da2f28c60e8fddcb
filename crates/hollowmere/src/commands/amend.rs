//! `hollowmere amend`: casts this witness's vote on the rules or the cap. See [`hollowmere_state::amendment`].

use std::sync::Arc;

use anyhow::ensure;
use hollowmere_protocol::Tick;
use hollowmere_state::amendment::{self, Amendment, SCHEDULE_ID, Schedule};

use super::voter::{self, Voter};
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
    let now = voter.now;
    let notice_ticks = founding.notice_ticks;
    ensure!(
        against || choice.leaves_notice(now + 1, &founding),
        "tick {first_tick} is too soon: the world is at tick {now}, and an amendment needs \
         {notice_ticks} ticks of notice after the deciding vote"
    );
    if !against {
        let record = voter.look_up(SCHEDULE_ID).await?;
        let schedule = Schedule::from_record(Some(&record), &founding);
        ensure!(
            schedule.may_adopt(choice, now + 1, &founding),
            "version {} and a cap of {} are in force, so this vote could never be adopted; name a \
             later version, or leave --rules-version out and name another cap",
            schedule.version_at(now + 1),
            schedule.tick_work_at(now + 1)
        );
        if let Some(coming) = schedule.coming(now + 1).filter(|&coming| coming != choice) {
            let first_tick = coming.first_tick;
            eprintln!("If adopted, this takes the place of {coming} from tick {first_tick}.");
        }
    }
    let Some(tick) = voter.cast(vec![choice.verb()]).await? else { return Ok(()) };
    let quorum = founding.committees.at(tick).quorum();
    if against {
        println!(
            "Counted in tick {tick}: keep the rules in force. It takes {quorum} such votes to call \
             off an adopted amendment; `hollowmere status` shows them."
        );
    } else {
        let last_tick = first_tick - u64::from(notice_ticks) - 1;
        println!(
            "Counted in tick {tick}: {choice} from tick {first_tick}. It takes {quorum} \
             such votes by tick {last_tick}; `hollowmere status` shows them."
        );
    }
    Ok(())
}
