//! A bot that joins, and then greets its neighbours: `cargo run --example bot FOUNDING.json ADDRESS...`

use hollowmere_client::{Config, Follow, Player};
use hollowmere_protocol::{Founding, keys::SecretKey};
use hollowmere_rules::{Sight, Verb};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let founding = Founding::from_json(&std::fs::read(&args[1])?)?;
    let id = rand::random_range(founding.world.citizens..founding.world.citizen_slots);
    let key = SecretKey::from_seed(&rand::random());
    let config = Config::new(Follow::Citizen(id), Some(key), (0..args.len() - 2).collect());
    let mut player = Player::new(founding.into(), args[2..].into(), config);
    player.perform(Verb::Join { name: "Greeter".into() }.encode()).await?;
    loop {
        let Some(around) = player.client().seen().and_then(|seen| seen.surroundings.as_ref())
        else {
            player.next_tick().await;
            continue;
        };
        let names =
            around.sights().filter(|it| matches!(Sight::decode(it.1), Some(Sight::Name(_))));
        let text = format!("Hello, all {} of us!", names.count());
        let (_, fate) = player.perform(Verb::Say { text: text.clone() }.encode()).await?;
        println!("{text} {fate:?}");
    }
}
