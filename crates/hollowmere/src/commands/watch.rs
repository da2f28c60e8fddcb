use crate::{
    playing::{self, words},
    remote::without_passwords,
};
use hollowmere_client::{Event, Follow, Health, Seen, now_ms};
use hollowmere_gateway::json::Receipt;
use hollowmere_protocol::{Area, EntityId, Tick, account, recovery::Guard};
use hollowmere_rules::{PART_BODY, PART_SPEECH, PART_THING, Sight};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// Watch this citizen [default: your own, or without one the ticks alone].
    #[arg(long, value_name = "ID", conflicts_with = "area")]
    citizen: Option<EntityId>,
    /// Watch an area and the eight around it.
    #[arg(long, num_args = 2, value_names = ["X", "Y"])]
    area: Option<Vec<u8>>,
    /// Stop after this many ticks.
    #[arg(long, value_name = "COUNT")]
    ticks: Option<u64>,
    #[command(flatten)]
    playing: playing::Args,
}

pub async fn run(Args { citizen, area, ticks, playing }: Args) -> anyhow::Result<()> {
    let mut visit = playing.visit().await?;
    super::game::learn_rules(&mut visit).await;
    let is_own = area.is_none() && citizen.is_none() && visit.citizen().is_ok();
    let follow = match (area, citizen.or(visit.citizen().ok().map(|own| own.citizen))) {
        (Some(area), _) => Follow::Area(Area { x: area[0], y: area[1] }),
        (None, Some(citizen)) => Follow::Citizen(citizen),
        (None, None) => Follow::Ticks,
    };
    let world = &visit.founding.world;
    let slots = || *visit.founding.committees.newest().slots();
    let lacks_slot =
        || matches!(follow, Follow::Citizen(id) if world.may_be_slot(id) && !slots().contains(id));
    if lacks_slot() {
        crate::chain::fetch(&visit.remotes, &visit.founding).await?;
    }
    let [founded, added] = slots().ids();
    let or_added = if added.is_empty() { String::new() } else { format!(" or in {added:?}") };
    anyhow::ensure!(
        follow.is_in(world) && !lacks_slot(),
        "this world's citizens have ids below {}{or_added}, and its areas have x and y below {}",
        founded.end,
        world.areas_per_side
    );
    let mut player = visit.player(follow, None);
    let mut first = visit.arrive(&mut player).await?;
    if is_own {
        first = visit.find_own(&mut player, first).await?;
    }
    let (mut event, mut has_lapsed) = (Event::Tick(first), false);
    let mut known = Guard::default();
    let mut ticks_left = ticks.unwrap_or(u64::MAX);
    loop {
        match event {
            Event::Tick(seen) => {
                if is_own && has_lapsed {
                    visit.check_own(playing::account(&seen).as_ref())?;
                }
                let record = seen.record.as_ref().map(|(_, record)| &record[..]);
                has_lapsed = account::is_open(&visit.founding.world, record, seen.tick().next());
                visit.remember(seen.tick());
                show(&seen, &visit, &playing);
                if let Some(account) = playing::account(&seen).filter(|_| is_own)
                    && std::mem::replace(&mut known, Guard::of(&account)) != known
                {
                    super::guardians::warn(&visit, Some(&account)).await;
                }
                ticks_left = ticks_left.saturating_sub(1);
                if ticks_left == 0 {
                    return Ok(());
                }
            }
            Event::Health(health) => eprintln!(
                "{}",
                match health {
                    Health::Connecting => "No tick is coming. Trying other witnesses.",
                    Health::CatchingUp => "Catching up.",
                    Health::Live => "Caught up.",
                    Health::Halted => "The world has halted: no witness has a newer tick.",
                    Health::TwoChains | Health::NotInWorld => return Ok(health.check()?),
                }
            ),
            Event::Skipped(ticks) => {
                // Anything may have happened in those ticks.
                has_lapsed = true;
                let (from, through) = (ticks.start, ticks.end - 1);
                let value = json!({ "skipped": { "from": from, "through": through } });
                playing.print(&value, || format!("Far behind: skipped ticks {from} to {through}."));
            }
            Event::Recalled { tick, receipts } => {
                let receipts = described(&receipts, &visit);
                let value = json!({ "tick": tick, "recalled": true, "receipts": receipts });
                playing.print(&value, || format!("tick {tick}  recalled{}", outcomes(&receipts)));
            }
            Event::InLine(wait) => eprintln!("{}", words::line(wait)),
            Event::Left { gateway, trouble } => {
                eprintln!("Left {}: {trouble}.", without_passwords(player.address(gateway)));
            }
            _ => {}
        }
        event = visit.next(&mut player).await?;
    }
}

fn show(seen: &Seen, visit: &playing::Visit, playing: &playing::Args) {
    let founding = &visit.founding;
    let (tick, state_hash) = (seen.tick(), seen.state_hash);
    let age_ms = now_ms().saturating_sub(founding.boundary_ms(tick));
    let signers: Vec<_> = seen.certified.signers.iter().collect();
    let receipts = described(&seen.receipts, visit);
    let sights = || seen.surroundings.iter().flat_map(|around| around.sights());
    let in_sight = sights().filter(|(key, _)| matches!(key.part(), PART_BODY | PART_THING)).count();
    let speeches = sights().filter(|(key, _)| key.part() == PART_SPEECH && visit.is_hollowmere());
    let said = Vec::from_iter(speeches.filter_map(|(key, sight)| match Sight::decode(sight)? {
        Sight::Speech(speech) if Tick(speech.at.into()) == tick => {
            Some((key.entity(), speech.text))
        }
        _ => None,
    }));
    let value = json!({
        "tick": tick, "state_hash": state_hash, "age_ms": age_ms, "signers": signers,
        "centre": seen.surroundings.as_ref().map(|around| around.centre), "in_sight": in_sight,
        "thinning": seen.surroundings.as_ref().map(|around| around.filter.thinning()),
        "receipts": receipts,
        "said": Vec::from_iter(said.iter().map(|it| json!({ "citizen": it.0, "text": it.1 }))),
    });
    playing.print(&value, || {
        let (signed, all) = (signers.len(), founding.committees.at(seen.tick()).size());
        let mut text = format!("tick {tick}  {state_hash:.12}  {signed} of {all}  {age_ms:>4} ms");
        if let Some(around) = &seen.surroundings {
            text += &format!("  {in_sight} in sight of {},{}", around.centre.x, around.centre.y);
            text.extend(words::crowd(around).map(|crowd| format!("\n  {crowd}")));
        }
        text += &outcomes(&receipts);
        text.extend(said.iter().map(|(citizen, words)| {
            format!("\n  {citizen} says {}", crate::output::quoted(words))
        }));
        text
    });
}

fn described(receipts: &[hollowmere_protocol::Receipt], visit: &playing::Visit) -> Vec<Receipt> {
    receipts.iter().map(|it| Receipt::new(visit.describer(), it)).collect()
}

fn outcomes(receipts: &[Receipt]) -> String {
    receipts.iter().map(|it| format!("\n  {}", words::outcome(&it.outcome))).collect()
}
