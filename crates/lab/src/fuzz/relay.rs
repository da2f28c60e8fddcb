//! A relay and its witness's publisher, with spoilt bytes both ways and a made-up clock.

use super::{
    Script,
    followers::Echo,
    honest::{HONEST, TICKS},
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, join3, poll_fn},
};
use hollowmere_gateway::{Clock, Feed, Interest, Sender, Ticks, Upstream};
use hollowmere_host::{time::Instant, watch};
use hollowmere_network::Uplink;
use hollowmere_protocol::{Area, EntityId, Tick, encode, page_hash};
use hollowmere_relay::{Line, Publisher, Relay, Subscriber, Topic, Workers};
use hollowmere_state::Scenery;
use parking_lot::Mutex;
use std::{
    net::IpAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

const STEP_MS: u64 = 50;
const STEPS_PER_TICK: u64 = 12;
const FOLLOWED: [EntityId; 3] = [1, 2, 5];
const FETCHED: [EntityId; 2] = [3, 1_100];
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

#[derive(Clone, Default)]
struct MadeUp(Arc<AtomicU64>);

impl Clock for MadeUp {
    fn now(&self) -> Instant {
        Instant::from_ms(self.0.load(Relaxed))
    }

    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        let (clock, end) = (self.clone(), self.now() + span);
        Box::pin(poll_fn(move |context| {
            context.waker().wake_by_ref();
            if clock.now() >= end { Poll::Ready(()) } else { Poll::Pending }
        }))
    }

    fn rest(&self, _: bool) -> Option<BoxFuture<'static, ()>> {
        None
    }

    fn take_busy_share(&self) -> f64 {
        0.0
    }
}

struct Spoiling {
    subscriber: Subscriber,
    clock: MadeUp,
    script: Mutex<Vec<u8>>,
}

impl Line for Spoiling {
    fn is_linked(&self) -> bool {
        true
    }

    fn ask(&self, topic: Topic, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            self.clock.sleep(Duration::from_millis(1)).await;
            if topic != Topic::Feed {
                return None;
            }
            let answer = self.subscriber.answer(&self.spoil(&request)).await?;
            Some(self.spoil(&answer.bytes).into())
        })
    }
}

impl Spoiling {
    /// Spares most messages, since a relay that has been lied to begins anew.
    fn spoil(&self, bytes: &[u8]) -> Vec<u8> {
        Script::resume(&self.script, |script| match script.byte() {
            ..232 => bytes.into(),
            232..240 => script.spoil(bytes),
            _ => spoil_compressed(bytes, script).unwrap_or_else(|| bytes.into()),
        })
    }
}

/// Spoils what one of the compressed parts stands for. Each follows its length.
fn spoil_compressed(bytes: &[u8], script: &mut Script) -> Option<Vec<u8>> {
    let starts =
        Vec::from_iter((4..bytes.len()).filter(|&at| bytes[at..].starts_with(&ZSTD_MAGIC)));
    let start = *starts.get(script.below(starts.len()))?;
    let end = start + u32::from_le_bytes(*bytes[start - 4..].first_chunk()?) as usize;
    let plain = script.spoil(&zstd::decode_all(bytes.get(start..end)?).ok()?);
    let part = encode(&zstd::bulk::compress(&plain, 1).ok()?);
    Some([&bytes[..start - 4], &part, &bytes[end..]].concat())
}

/// Neither end panics, and all that the relay shows is true.
pub fn relay(script: Script) {
    let (is_honest, clock) = (script.is_over(), MadeUp::default());
    let recent = watch::Sender::new(Arc::new(HONEST.recent(1)));
    let (source, timer) = (Arc::new(Echo(recent)), Box::new(clock.clone()));
    let publisher = Publisher::new(source.clone(), Uplink::default(), timer, Workers::default());
    let (subscriber, script) = (publisher.subscriber(), script.0.to_vec().into());
    let line = Box::new(Spoiling { subscriber, clock: clock.clone(), script });
    let founding = Arc::new(HONEST.founding.fresh());
    let relay = Relay::new(founding, line, Box::new(clock.clone()), Workers::default());
    let feed = relay.feed();
    let _following = feed.follow(&FOLLOWED, Interest::Citizen);
    let mut all = pin!(join3(relay.run(), publisher.keep(), play(&relay, &clock)));
    for step in 0..TICKS * STEPS_PER_TICK {
        clock.0.fetch_add(STEP_MS, Relaxed);
        // The last two ticks come together, so the second is asked for before the first has come.
        let tick = [1, 2, TICKS, TICKS][(step / STEPS_PER_TICK) as usize];
        source.0.send_replace(HONEST.recent(tick as usize).into());
        (0..4).for_each(|_| assert!(all.as_mut().now_or_never().is_none()));
        if step % STEPS_PER_TICK == STEPS_PER_TICK - 1 {
            check(&*feed.ticks());
        }
    }
    assert!(!is_honest || feed.ticks().current_tick() == Some(Tick(TICKS)));
}

/// Asks for all that players can make a relay fetch.
async fn play(relay: &Arc<Relay>, clock: &MadeUp) {
    let (feed, sender) = (relay.feed(), Sender::new(IpAddr::from([192, 0, 2, 1]).into(), 0));
    loop {
        clock.sleep(Duration::from_millis(2 * STEP_MS)).await;
        let Some(tick) = feed.ticks().newest_tick() else { continue };
        let pages = async {
            feed.fetch(tick, &FETCHED, &sender).await;
            let (id, world) = (FETCHED[0], &HONEST.ticks[tick.0 as usize].world);
            let hashes = feed.page_hashes(tick, id, &sender).await?;
            assert_eq!(hashes, world.page_hashes(id));
            let page = feed.page(tick, (id, 0, *hashes.first()?), &sender).await?;
            assert_eq!(page_hash(&page), hashes[0]);
            Some(())
        };
        let upstream: &dyn Upstream = &**relay;
        let past = upstream.read_past(Tick(1), Some(1), &sender);
        futures::join!(pages, past, upstream.search_past(Tick(1), 2, &sender), feed.confirm());
    }
}

fn check(ticks: &dyn Ticks) {
    for truth in &HONEST.ticks {
        let Some(shown) = ticks.get(truth.certified.tick()) else { continue };
        assert_eq!(shown.certified().header, truth.certified.header);
        let scenery = Scenery::of(&truth.world);
        for area in (0..16).map(Area::of_leaf) {
            assert_eq!(shown.scene(area).whole(), scenery.scene(area).whole());
        }
        for id in FOLLOWED.into_iter().chain(FETCHED).filter(|&id| shown.knows(id)) {
            assert_eq!(shown.prove_entity(id), truth.world.prove_entity(id));
            if let Some((changes, executed)) = shown.changes().zip(truth.executed.as_ref()) {
                assert_eq!(changes.receipts(id), executed.receipts.prove_borrowed(id));
            }
        }
    }
}
