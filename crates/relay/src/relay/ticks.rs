//! Loads the scenes of one certified tick, and then takes tick after tick.
//!
//! No request waits for the answer to the one before, so a slow round trip makes ticks late, but never ever later. The
//! next certificates are asked for in advance, and each that comes has the tick after it asked for.
//!
//! A tick usually comes before its certificate, and is made ready while the witnesses still sign. If the certificate
//! then names another header, that tick is dropped and the certified one is asked for.

use super::{PATIENCE, Relay, bases::Bases};
use crate::{
    held::{Held, Outcome, Shown},
    news::News,
    wire::{Awaited, Ids, Next, Proved, Request, SCENE_PARTS},
    work::on,
};
use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::{ok, try_join},
    stream::{self, FuturesUnordered},
};
use hollowmere_gateway::{LAG_USUAL_MAX, Proofs, Recent, Ticks};
use hollowmere_protocol::{Certified, EntityId, Header, Tick};
use hollowmere_state::Scenery;
use parking_lot::Mutex;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// For all scenes of the largest world, over a slow link.
const LOADING_MAX: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);
/// Loading costs the witness a second of a core, so one whose bytes are false is not asked again at once.
const PAUSE_AFTER_FALSE: Duration = Duration::from_secs(2);

/// So many ticks, and as many certificates, may be asked for. The witness's log of 1,024 then takes 64 round trips.
pub const AT_ONCE: usize = 16;

/// What a tick is asked for with.
struct Order {
    after: Header,
    ids: Vec<EntityId>,
    base: Vec<EntityId>,
}

/// Why there is no next tick.
enum Gap {
    Silence,
    Gone,
    False,
}

impl Relay {
    pub(super) async fn follow_ticks(&self) {
        // Players never see the world go back.
        let mut floor = Tick(0);
        loop {
            let newest = self.held().newest().cloned();
            let step = match newest {
                Some(newest) => self.take_ticks(newest).await.map(|never| match never {}),
                None => self.load(floor).await,
            };
            self.upcoming.send_replace(None);
            floor = self.held().newest_tick().unwrap_or(floor);
            let pause = match step {
                Ok(()) => continue,
                Err(Gap::Silence) => PAUSE,
                Err(Gap::Gone) => {
                    tracing::info!(%floor, "the witness no longer has the next tick, so the scenes are loaded anew");
                    self.forget();
                    PAUSE
                }
                Err(Gap::False) => {
                    tracing::error!(%floor, "the witness sent bytes that do not fit their certificate");
                    self.counters.lock().false_answers += 1;
                    self.forget();
                    PAUSE_AFTER_FALSE
                }
            };
            self.clock.sleep(pause).await;
        }
    }

    fn forget(&self) {
        let held = self.held();
        self.held.send_replace(Arc::default());
        self.workers.errands.spawn(move || drop(held));
    }

    async fn load(&self, floor: Tick) -> Result<(), Gap> {
        let tick = self.witness_tick_from(floor).await;
        let scenes = async {
            let ask = |part| self.ask::<Option<Bytes>>(Request::Scenes { tick, part }, LOADING_MAX);
            let mut parts = FuturesUnordered::from_iter((0..SCENE_PARTS).map(ask));
            let mut scenery = Scenery::default();
            while let Some(part) = parts.next().await {
                let (part, threads) = (part.ok_or(Gap::Silence)?, self.workers.feed.clone());
                let part = part.ok_or(Gap::Silence)?;
                let add =
                    move || scenery.with_deltas(tick, &News::read(&part)?.deltas, &threads).ok();
                scenery = on(&self.workers.feed, add).await.ok_or(Gap::False)?;
            }
            Ok(scenery)
        };
        let ((certified, oldest), scenery) = try_join(self.certificate(tick), scenes).await?;
        let shown = Shown::loaded(scenery, certified).ok_or(Gap::False)?;
        self.counters.lock().starts += 1;
        self.show(shown, oldest);
        tracing::info!(%tick, "loaded the scenes");
        Ok(())
    }

    /// The newest tick that has surely left the witness's memory, and so comes without entities.
    fn last_missed(&self) -> Option<Tick> {
        self.standing.borrow().witness_tick()?.checked_sub(Recent::TICKS_MAX as u64)
    }

    async fn take_ticks(&self, mut last: Arc<Shown>) -> Result<Infallible, Gap> {
        let (first, bases) = (
            last.certified().header,
            Mutex::new(Bases::new(last.certified().tick(), last.outcome.followed_ids())),
        );
        // No more certificates wait than ticks do.
        let ((proved, mut certificates), (came, mut ticks)) =
            (mpsc::unbounded_channel(), mpsc::channel(1));
        let ask = async {
            let proofs = stream::iter(first.tick.next().through(Tick::MAX));
            let headers =
                proofs.map(|tick| self.certificate(tick)).buffered(AT_ONCE).map_ok(|it| {
                    let header = it.0.header;
                    let _ = proved.send((it, self.clock.now()));
                    header
                });
            let asked = stream::once(ok(first)).chain(headers);
            let asked = asked.map_ok(|after| self.next(self.order(after, &mut bases.lock())));
            let pass_on = async |next| came.send(next).await.map_err(|_| Gap::Silence);
            asked.try_buffered(AT_ONCE).try_for_each(pass_on).await?;
            Err::<Infallible, _>(Gap::Gone)
        };
        let apply = async {
            while let Some((order, next)) = ticks.recv().await {
                let base = last.outcome.followed_ids();
                let ahead = self.apply(&last, &order, next, &bases).await;
                if ahead.is_none() && order.base == base {
                    return Err(Gap::False);
                }
                let ((certified, oldest), proved_at) =
                    certificates.recv().await.ok_or(Gap::Silence)?;
                let shown = match ahead.map(|outcome| Shown::new(outcome, &certified)) {
                    Some(Some(shown)) => shown,
                    undone => {
                        self.counters.lock().ticks_undone += u64::from(undone.is_some());
                        let (order, next) = self.next(Order { base: base.into(), ..order }).await?;
                        let outcome = self.apply(&last, &order, next, &bases).await;
                        outcome.and_then(|it| Shown::new(it, &certified)).ok_or(Gap::False)?
                    }
                };
                let (tick, after_certificate) = (certified.tick(), self.clock.now() - proved_at);
                tracing::debug!(%tick, ?after_certificate, lag = ?self.lag(), "feed");
                self.show(shown, oldest);
                self.upcoming.send_replace(None);
                last = self.held().newest().expect("it was just shown").clone();
            }
            Err::<Infallible, _>(Gap::Silence)
        };
        try_join(ask, apply).await.map(|(never, _)| never)
    }

    fn order(&self, after: Header, bases: &mut Bases) -> Order {
        let is_missed = Some(after.tick.next()) <= self.last_missed();
        let wanted = if is_missed { Vec::new() } else { self.followed.lock().ids() };
        let (ids, base) = bases.ask_next(wanted);
        Order { after, ids, base }
    }

    /// With the oldest tick that the witness has in memory.
    async fn certificate(&self, tick: Tick) -> Result<(Certified, Tick), Gap> {
        let request = || Request::Certificate { tick, epoch: self.epoch() };
        let Proved { certificate, handovers, oldest } = self.await_tick(request).await?;
        self.learn(handovers);
        let founding = self.founding.clone();
        let certified = on(&self.workers.feed, move || certificate.verify(&founding).ok()).await;
        Ok((certified.filter(|it| it.tick() == tick).ok_or(Gap::False)?, oldest))
    }

    async fn next(&self, order: Order) -> Result<(Order, Next), Gap> {
        let Order { after, ids, base } = &order;
        let (tick, previous) = (after.tick.next(), after.state_hash());
        let request = || Request::Next { tick, previous, ids: Ids::new(ids), base: Ids::new(base) };
        let next = self.await_tick(request).await?;
        Ok((order, next))
    }

    /// `None` if the tick does not fit its header, as when it was asked for with another base than `last` has.
    async fn apply(
        &self,
        last: &Arc<Shown>,
        order: &Order,
        next: Next,
        bases: &Mutex<Bases>,
    ) -> Option<Outcome> {
        let (last, ids, threads) = (last.clone(), order.ids.clone(), self.workers.feed.clone());
        let outcome = on(&self.workers.feed, move || last.next(next, ids, &threads)).await?;
        let came = outcome.followed.as_ref().map(|extract| extract.ids());
        bases.lock().handle_extract(order.after.tick.next(), &order.ids, came);
        self.upcoming.send_replace(Some(outcome.clone().into()));
        Some(outcome)
    }

    /// Asks until the tick has come.
    async fn await_tick<T: BorshDeserializeBounded>(
        &self,
        request: impl Fn() -> Request,
    ) -> Result<T, Gap> {
        loop {
            match self.ask(request(), PATIENCE).await.ok_or(Gap::Silence)? {
                Awaited::Here(answer) => return Ok(answer),
                Awaited::NotYet => {}
                Awaited::Gone => return Err(Gap::Gone),
            }
        }
    }

    fn show(&self, shown: Shown, oldest: Tick) {
        let (tick, mut retired) = (shown.certified().tick(), Vec::new());
        let (is_serving, is_late) = (self.serves_at(tick), self.lag() > LAG_USUAL_MAX);
        self.held.send_modify(|held| {
            let held: &mut Held = Arc::make_mut(held);
            (retired, held.is_serving) = (held.push(shown, oldest, is_late), is_serving);
        });
        self.workers.errands.spawn(move || drop(retired));
    }
}
