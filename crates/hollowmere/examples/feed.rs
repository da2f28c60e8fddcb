//! Fills a trial's lanes with walks, without the cost of players' streams. For measuring followers.
//!
//!     feed FOUNDING_FILE ACTIONS_PER_S SECONDS URL...
//!
//! The world needs founding citizens, and its witnesses must trust `X-Forwarded-For`.

use std::time::{Duration, SystemTime};

use hollowmere_protocol::{Action, encode, keys::SecretKey};
use hollowmere_rules::{Tile, Verb};
use rayon::prelude::*;

const BATCH: u64 = 250;

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let words = Vec::from_iter(std::env::args());
    let [_, founding, per_s, seconds, urls @ ..] = &words[..] else {
        anyhow::bail!("see the source")
    };
    let founding = hollowmere::files::read_founding(founding.as_ref())?;
    let (per_s, seconds, world): (u64, u64, _) = (per_s.parse()?, seconds.parse()?, founding.world);
    let key_of = |citizen| SecretKey::of_founding_citizen(world.seed, citizen);
    let keys: Vec<_> = (0..world.citizens).into_par_iter().map(key_of).collect();
    let (founding, keys) = &*Box::leak(Box::new((founding, keys)));
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    let mut pace = tokio::time::interval(Duration::from_micros(BATCH * 1_000_000 / per_s));
    for (batch, url) in (0..per_s * seconds / BATCH).zip(urls.iter().cycle()) {
        pace.tick().await;
        let sign = move |number: u64| {
            let (citizen, sequence) = (number % keys.len() as u64, number / keys.len() as u64);
            let to = Tile { x: rand::random_range(0..1000), y: rand::random_range(0..1000) };
            let (expiry, verb) =
                (founding.tick_at(SystemTime::now()) + 50, Verb::Move { to }.encode());
            Action::sign(
                founding,
                &keys[citizen as usize],
                citizen as u32,
                sequence,
                expiry,
                verb.into(),
            )
        };
        let request = http.post(format!("{url}/v1/peer/actions"));
        let request = request.header("x-forwarded-for", format!("127.1.{}.1", batch % 251));
        tokio::spawn(async move {
            let signing =
                move || encode(&Vec::from_iter((batch * BATCH..).take(BATCH as usize).map(sign)));
            request
                .body(tokio::task::spawn_blocking(signing).await.ok()?)
                .send()
                .await
                .ok()?
                .bytes()
                .await
                .ok()
        });
    }
    Ok(())
}
