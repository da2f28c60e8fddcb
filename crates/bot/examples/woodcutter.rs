//! Joins the world, chops trees and sells the wood: `cargo run --release --example woodcutter [ADDRESS]`

use hollowmere_bot::{Bot, Error, Thing, rules::*};

pub async fn work(address: &str) -> Result<Outcome, Error> {
    let mut bot = Bot::join(address, None, "Woodcutter").await?;
    let wood_wanted = bot.me().bag[Good::Wood] + 4;
    while bot.me().bag[Good::Wood] < wood_wanted {
        match bot.nearest(is_tree) {
            Some(tree) if bot.walk_to(tree.at, REACH).await? => {
                println!("{:?}", bot.act(Verb::Gather { resource: tree.id }).await?)
            }
            _ => bot.next_tick().await?,
        }
    }
    bot.act(Verb::Trade { side: Side::Sell, good: Good::Wood, price: 2, amount: 4 }).await
}

pub fn is_tree(thing: &Thing, now: u64) -> bool {
    matches!(thing.sight, Sight::Resource(it) if it.kind == ResourceKind::Tree && it.stock(now) > 0)
}

#[tokio::main]
async fn main() -> Result<(), Error> {
    let address = std::env::args().nth(1).unwrap_or("http://127.0.0.1:7700".into());
    println!("{:?}", work(&address).await?);
    Ok(())
}
