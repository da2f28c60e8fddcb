//! Loads the scenes of one certified tick, and then takes tick after tick.
//!
//! A tick and its certificate are asked for together. The tick usually comes first, and is made ready while the witnesses
//! still sign. If the certificate then names another header, that tick is dropped and the certified one is asked for.
//! Ticks that the relay has missed are asked for many at a time.

use super::{PATIENCE, Relay};
use crate::{
    held::{Held, Outcome, Shown},
    news::News,
    wire::{Awaited, Ids, Proved, Request, SCENE_PARTS},
    work::on,
};
use borsh::BorshDeserializeBounded;
use bytes::Bytes;
use futures::{
    StreamExt, TryFutureExt, TryStreamExt,
    future::try_join,
    stream::{self, FuturesUnordered},
};
use hollowmere_gateway::{Proofs, Recent, Ticks};
use hollowmere_protocol::{Certified, Hash, Tick};
use hollowmere_state::Scenery;
use std::{sync::Arc, time::Duration};

/// For all scenes of the largest world, over a slow link.
const LOADING_MAX: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);
/// Loading costs the witness a second of a core, so one whose bytes are false is not asked again at once.
const PAUSE_AFTER_FALSE: Duration = Duration::from_secs(2);

/// The witness's log of 1,024 ticks then takes 64 round trips.
pub const MISSED_AT_ONCE: usize = 16;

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
                Some(newest) => {
                    match self.last_missed().filter(|&it| it > newest.certified().tick()) {
                        Some(last) => self.catch_up(newest, last).await,
                        None => self.advance(newest).await,
                    }
                }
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

    async fn catch_up(&self, mut shown: Arc<Shown>, last: Tick) -> Result<(), Gap> {
        let ask = |tick| {
            // The witness needs `previous` only for a tick that is not certified yet.
            let request = move || {
                let (ids, base) = Default::default();
                (Request::Next { tick, previous: Hash::EMPTY, ids, base }, ())
            };
            try_join(self.certificate(tick), self.await_tick(request))
        };
        let missed = stream::iter(shown.certified().tick().next().through(last));
        let mut missed = missed.map(ask).buffered(MISSED_AT_ONCE);
        while let Some(((certified, oldest), (next, ()))) = missed.try_next().await? {
            let threads = self.workers.feed.clone();
            let outcome = on(&self.workers.feed, move || shown.next(next, Vec::new(), &threads));
            let next = outcome.await.and_then(|outcome| Shown::new(outcome, &certified));
            self.show(next.ok_or(Gap::False)?, oldest);
            shown = self.held().newest().expect("it was just shown").clone();
        }
        Ok(())
    }

    async fn advance(&self, last: Arc<Shown>) -> Result<(), Gap> {
        let tick = last.certified().tick().next();
        let certificate = self.certificate(tick).map_ok(|it| (it, self.clock.now()));
        let (((certified, oldest), proved_at), outcome) =
            try_join(certificate, self.next(&last)).await?;
        tracing::debug!(%tick, after_certificate = ?(self.clock.now() - proved_at), "feed");
        let shown = match Shown::new(outcome, &certified) {
            Some(shown) => shown,
            None => {
                self.counters.lock().ticks_undone += 1;
                Shown::new(self.next(&last).await?, &certified).ok_or(Gap::False)?
            }
        };
        self.show(shown, oldest);
        Ok(())
    }

    /// With the oldest tick that the witness has in memory.
    async fn certificate(&self, tick: Tick) -> Result<(Certified, Tick), Gap> {
        let request = || (Request::Certificate { tick, epoch: self.epoch() }, ());
        let (Proved { certificate, handovers, oldest }, ()) = self.await_tick(request).await?;
        self.learn(handovers);
        let founding = self.founding.clone();
        let certified = on(&self.workers.feed, move || certificate.verify(&founding).ok()).await;
        Ok((certified.filter(|it| it.tick() == tick).ok_or(Gap::False)?, oldest))
    }

    async fn next(&self, last: &Arc<Shown>) -> Result<Outcome, Gap> {
        let header = last.certified().header;
        let request = || {
            let (ids, base) = (self.followed.lock().ids(), last.outcome.followed.as_ref());
            let base = base.map(|base| Ids::new(base.ids())).unwrap_or_default();
            let (tick, previous) = (header.tick.next(), header.state_hash());
            (Request::Next { tick, previous, ids: Ids::new(&ids), base }, ids)
        };
        let (next, ids) = self.await_tick(request).await?;
        let (last, threads) = (last.clone(), self.workers.feed.clone());
        let outcome = on(&self.workers.feed, move || last.next(next, ids, &threads)).await;
        let outcome = outcome.ok_or(Gap::False)?;
        self.upcoming.send_replace(Some(outcome.clone().into()));
        Ok(outcome)
    }

    /// Asks until the tick has come. Also gives what `request` gave with the request that was answered.
    async fn await_tick<T: BorshDeserializeBounded, U>(
        &self,
        request: impl Fn() -> (Request, U),
    ) -> Result<(T, U), Gap> {
        loop {
            let (request, with) = request();
            match self.ask(request, PATIENCE).await.ok_or(Gap::Silence)? {
                Awaited::Here(answer) => return Ok((answer, with)),
                Awaited::NotYet => {}
                Awaited::Gone => return Err(Gap::Gone),
            }
        }
    }

    fn show(&self, shown: Shown, oldest: Tick) {
        let (is_current, mut retired) = (self.is_current_at(shown.certified().tick()), Vec::new());
        self.held.send_modify(|held| {
            let held: &mut Held = Arc::make_mut(held);
            (retired, held.is_current) = (held.push(shown, oldest), is_current);
        });
        self.workers.errands.spawn(move || drop(retired));
    }
}
