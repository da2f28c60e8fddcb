//! An empty tick that is certified anew gets the same hash. So a test sees a reopening fork the world only if
//! the last tick before the halt has an action, and it compares that tick afterwards.

use std::{sync::Arc, time::Duration};

use hollowmere_client::{Config, Event, Follow, Player};
use hollowmere_protocol::{EntityId, Founding, Hash, Tick, account::AccountVerb, keys::SecretKey};
use hollowmere_rules::Verb;
use tokio::{sync::watch, task::JoinHandle, time::interval};

/// A citizen who speaks several times in each tick.
pub struct Talker {
    task: JoinHandle<()>,
    seen: watch::Receiver<Option<LastTick>>,
}

/// The newest tick that a player was shown.
#[derive(Clone, Copy, Debug)]
pub struct LastTick {
    pub tick: Tick,
    hash: Hash,
}

impl Talker {
    /// Returns once a tick has had the talker's words. It joins if `citizen` is not a founding one.
    pub async fn start(founding: &Arc<Founding>, url: &str, citizen: EntityId) -> Self {
        let key = SecretKey::of_founding_citizen(founding.world.seed, citizen);
        let config = Config::new(Follow::Citizen(citizen), Some(key), vec![0]);
        let player = Player::new(founding.clone(), [url.to_owned()].into(), config);
        let (sender, mut seen) = watch::channel(None);
        let task = tokio::spawn(talk(player, citizen >= founding.world.citizens, sender));
        let has_spoken = tokio::time::timeout(Duration::from_secs(120), seen.changed());
        has_spoken.await.expect("the talker's first words").unwrap();
        Self { task, seen }
    }

    /// In the halt, so that no action is sent again that could make the same tick anew.
    pub fn stop(self) -> LastTick {
        self.task.abort();
        self.seen.borrow().unwrap()
    }
}

async fn talk(mut player: Player, must_join: bool, last: watch::Sender<Option<LastTick>>) {
    if must_join {
        player.perform(AccountVerb::Join { name: "talker".into() }.encode()).await.unwrap();
    }
    let joined_at = player.next_tick().await.tick();
    let tick_time = Duration::from_millis(player.client().founding().tick_ms.into());
    let mut beat = interval(tick_time / 3);
    loop {
        tokio::select! {
            _ = beat.tick() => drop(player.act(Verb::Say { text: "still here".into() }.encode())),
            event = player.next() => if let Event::Tick(seen) = event
                && (seen.tick() > joined_at && !seen.receipts.is_empty() || last.borrow().is_some())
            {
                last.send_replace(Some(LastTick { tick: seen.tick(), hash: seen.state_hash }));
            },
        }
    }
}

impl LastTick {
    /// Waits for the next tick at this node, which must follow from this one.
    pub async fn assert_is_kept(self, url: &str) {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let previous = async || {
            let answer = client.get(format!("{url}/v1/ticks/{}", self.tick.next())).send().await;
            let mut next: serde_json::Value = answer.ok()?.json().await.ok()?;
            serde_json::from_value::<Hash>(next.pointer_mut("/header/previous")?.take()).ok()
        };
        let previous = crate::until("the tick after the halt", previous).await;
        assert_eq!(previous, self.hash, "the world has forked at tick {}", self.tick);
    }
}
