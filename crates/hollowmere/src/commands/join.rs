use super::act::perform;
use crate::playing::{self, CitizenFile, words};
use anyhow::{bail, ensure};
use hollowmere_client::Follow;
use hollowmere_gateway::json::FateKind;
use hollowmere_protocol::FoundingRecord;
use hollowmere_rules::{NAME_BYTES_MAX, Verb};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// What others will call you.
    name: String,
    #[command(flatten)]
    playing: playing::Args,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(join(args))
}

async fn join(Args { name, playing }: Args) -> anyhow::Result<()> {
    let path = &playing.citizen_file;
    ensure!(
        Verb::is_name(&name),
        "a name has 1 to {NAME_BYTES_MAX} bytes, and no control character"
    );
    ensure!(!path.exists(), "{} exists; for another citizen, pass --as FILE", path.display());
    let visit = playing.visit().await?;
    let (gateways, world) = (visit.gateways().await, visit.founding.world);
    let slots = world.citizens..world.citizen_slots;
    for _ in 0..slots.len().min(64) {
        let (id, founding) =
            (rand::random_range(slots.clone()), FoundingRecord::clone(&visit.founding));
        let citizen = CitizenFile::new(id, gateways.clone(), founding);
        let mut player = visit.player(Follow::Citizen(id), Some(citizen.key()));
        if visit.arrive(&mut player).await?.surroundings.is_some() {
            continue;
        }
        citizen.create(path)?;
        let fate = perform(&mut player, &Verb::Join { name: name.clone() }).await?;
        if fate.fate != FateKind::Applied {
            // Proved final, so this key never will be a citizen's.
            std::fs::remove_file(path)?;
            bail!("{} Try again.", words::fate(&fate));
        }
        let joined =
            json!({ "citizen": id, "tick": fate.tick, "outcome": fate.outcome, "file": path });
        playing.print(&joined, || {
            let (fate, path) = (words::fate(&fate), path.display());
            format!("{fate}\nYou are citizen {id}. Keep {path} safe: it holds your only key.")
        });
        return Ok(());
    }
    bail!("found no vacant citizen id: this world seems full")
}
