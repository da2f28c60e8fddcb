//! A bot that joins, and then greets its neighbours: `cargo run --example bot FOUNDING.json URL...`

use hollowmere_client::{Newcomer, join};
use hollowmere_protocol::{Founding, keys::SecretKey};
use hollowmere_rules::{PART_NAME, Verb};

pub async fn greet(founding_file: &str, urls: &[String]) -> anyhow::Result<()> {
    let founding = Founding::from_json(&std::fs::read(founding_file)?)?;
    let key = SecretKey::from_seed(&rand::random());
    let Newcomer { mut player, .. } =
        join(founding.into(), urls.into(), &key, "Greeter", |_| Ok(())).await?;
    loop {
        let seen = player.client().seen().expect("a fate comes with a tick");
        let sights = seen.surroundings.iter().flat_map(|around| around.sights());
        let count = sights.filter(|(key, _)| key.part() == PART_NAME).count();
        let greeting = Verb::Say { text: format!("Hello, all {count} of us!") };
        let (_, fate) = player.perform(greeting.encode()).await?;
        println!("{count} citizens in sight; {fate:?}");
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    anyhow::ensure!(args.len() > 2, "give the founding record's file, and witnesses' URLs");
    greet(&args[1], &args[2..]).await
}
