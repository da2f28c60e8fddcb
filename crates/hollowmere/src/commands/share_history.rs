//! `hollowmere share-history`: casts this witness's vote on sharing old history. See [`hollowmere_governance::pledges`].

use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::value_parser;
use hollowmere_governance::pledges::{self, SHARING_ID, Statement};
use hollowmere_protocol::{
    ChangeKind, Committee, Resize,
    pledge::{Terms, Vote},
};

use super::voter::{self, Voter};
use crate::{files, node::config};

#[derive(clap::Args)]
pub struct Args {
    /// Vote to delete nothing more. This takes back your last vote, and such votes from over a third of the seats act at once.
    #[arg(long, conflicts_with_all = ["chapter_ticks", "day_ticks"])]
    stop: bool,
    /// For a test world: the ticks in a chapter [default: 10000].
    #[arg(long, value_name = "TICKS", value_parser = value_parser!(u32)
        .range(i64::from(Terms::CHAPTER_TICKS_MIN)..=i64::from(Terms::CHAPTER_TICKS_MAX)))]
    chapter_ticks: Option<u32>,
    /// For a test world: the ticks that count as a day, of which three stay whole [default: a real day].
    #[arg(long, value_name = "TICKS", value_parser = value_parser!(u32).range(i64::from(Terms::DAY_TICKS_MIN)..))]
    day_ticks: Option<u32>,
    #[command(flatten)]
    voter: voter::Args,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = args.voter.config.clone().load()?;
    let founding = Arc::new(files::read_founding(&config.founding)?);
    let mut voter = Voter::connect(&args.voter, &founding, pledges::pledger_id).await?;
    let (now, chosen) = (voter.now, pledges::sharing_in(&voter.look_up(SHARING_ID).await?));
    let committee = founding.committees.at(now);
    let before = chosen.map_or(Terms::usual(founding.tick_ms), |chosen| chosen.terms);
    let terms = Terms {
        chapter_ticks: args.chapter_ticks.unwrap_or(before.chapter_ticks),
        day_ticks: args.day_ticks.unwrap_or(before.day_ticks),
    };
    ensure!(
        args.stop || committee.size() >= Terms::SEATS_MIN,
        "a world needs {} seats to share its history, and this one has {}",
        Terms::SEATS_MIN,
        committee.size()
    );
    ensure!(
        chosen.is_none() || terms == before,
        "this world has chosen its terms, which cannot change; leave --chapter-ticks and --day-ticks out"
    );
    let vote = if args.stop { Vote::Stop } else { Vote::Share(terms) };
    if args.stop {
        voter.prefer_hot_key();
    }
    let Some(tick) = voter.cast(vec![Statement::Vote(vote).verb()]).await? else { return Ok(()) };
    let (what, needed, when) = match vote {
        Vote::Stop => ("delete no more history", committee.faults_max() + 1, "at once".into()),
        Vote::Share(_) => (
            "share old history",
            committee.quorum(),
            format!("after {} ticks", founding.notice_ticks),
        ),
    };
    println!(
        "Counted in tick {tick}: {what}. It takes {needed} such votes, and then holds {when}."
    );
    Ok(())
}

/// Refuses a removal after which some shared chapter could depend on the leavers' goodwill.
pub(super) async fn check_change(
    change: &ChangeKind,
    committee: &Committee,
    voter: &Voter,
    config: &config::Config,
) -> anyhow::Result<()> {
    let ChangeKind::Resize(Resize::Remove(seats)) = change else { return Ok(()) };
    if pledges::sharing_in(&voter.look_up(SHARING_ID).await?).is_none() {
        return Ok(());
    }
    let report = super::status::fetch(&config::local_url(config.listen_admin)).await;
    let status = report
        .ok()
        .and_then(|report| report.sharing)
        .filter(|it| it.tick >= committee.first_tick());
    let status = status.context("this world shares its history, and only your running witness can tell whether these seats can be spared; try again once `hollowmere status` shows the slack")?;
    ensure!(
        status.can_spare(seats, committee.size()),
        "without these seats, a chapter of shared history could be lost; remove fewer at once, \
         and wait until `hollowmere status` shows its slack again"
    );
    Ok(())
}
