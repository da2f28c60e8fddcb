//! Certified ticks from peers, in order. No peer is trusted, and one honest holder is enough.

mod check;
mod plan;

pub use check::{CertifiedInputs, Checked};

use crate::segment::RECORD_BYTES_MAX;
use crate::serve::{ANSWER_BYTES_MAX, Answer, Request};
use bytes::Bytes;
use futures::future::{OptionFuture, abortable};
use futures::stream::{self, FuturesUnordered, StreamExt};
use hollowmere_host::{Tasks, or_never};
use hollowmere_network::{Offence, Peers, Topic, fetcher::ASK_TIME_MAX};
use hollowmere_protocol::{
    Certificate, Certified, Founding, Tick, TickRecord, WitnessId, decode, decode_first, encode,
};
use plan::{Ask, Outcome, Plan};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// Answers that may be held or awaited: at peak, ten times the world's pace even if each takes 2 s.
pub(crate) const AHEAD_MAX: usize = 32;
/// Only the tick that the reader waits for may be larger.
const EARLY_RECORD_BYTES_MAX: usize = 16 << 20;

/// Fetches ahead in a task of its own, by a bounded amount, until it is dropped.
pub struct Fetch<T = Arc<TickRecord>> {
    batches: mpsc::Receiver<Vec<T>>,
    batch: std::vec::IntoIter<T>,
}

impl Fetch {
    /// For callers that keep no history. Others use [`crate::History::fetch`].
    pub fn start(
        tasks: &Tasks,
        founding: &Arc<Founding>,
        peers: &Peers,
        ticks: Range<Tick>,
    ) -> Self {
        Self::spawn(tasks, founding, peers, ticks, AHEAD_MAX)
    }
}

impl<T: Checked> Fetch<T> {
    pub(crate) fn spawn(
        tasks: &Tasks,
        founding: &Arc<Founding>,
        peers: &Peers,
        ticks: Range<Tick>,
        ahead_max: usize,
    ) -> Self {
        let ticks = ticks.start.max(Tick(1))..ticks.end;
        let plan = Plan::new(ticks, peers, ahead_max, tasks.now());
        let (sender, batches) = mpsc::channel(1);
        let fetcher =
            Driver { tasks: tasks.clone(), founding: founding.clone(), peers: peers.clone() };
        tasks.spawn("fetch", fetcher.run(plan, sender));
        Self { batches, batch: Vec::new().into_iter() }
    }

    /// The next tick, verified, for however long it takes. Dropping the future loses nothing.
    pub async fn next(&mut self) -> T {
        loop {
            if let Some(record) = self.batch.next() {
                return record;
            }
            match self.batches.recv().await {
                Some(batch) => self.batch = batch.into_iter(),
                None => std::future::pending().await,
            }
        }
    }
}

/// The newest tick that this peer can show a certificate for. The caller sets a time limit.
/// Up to `known` the peer is taken at its word, since the proof is a whole record.
pub async fn newest_of(
    founding: &Founding,
    peers: &Peers,
    peer: WitnessId,
    known: Tick,
) -> Option<Tick> {
    let ask = async |from| {
        let request = encode(&Request { from, count: 1, piece: 0, wait: false });
        decode::<Answer>(&peers.ask(peer, Topic::History, request.into()).await?).ok()
    };
    match ask(Tick::MAX).await?.newest {
        claimed if claimed <= known => Some(claimed),
        claimed => {
            let record = ask(claimed).await?.records.pop()?;
            let certificate: Certificate = decode_first(&mut &record[..]).ok()?;
            Some(certificate.verify(founding).ok()?.tick())
        }
    }
}

/// This peer's own certificate of the tick, which comes with the whole record. The caller sets a time limit.
pub async fn certificate_of(
    founding: &Founding,
    peers: &Peers,
    peer: WitnessId,
    tick: Tick,
) -> Option<Certified> {
    let request = encode(&Request { from: tick, count: 1, piece: 0, wait: false });
    let answer = peers.ask(peer, Topic::History, request.into()).await?;
    let record = decode::<Answer>(&answer).ok()?.records.pop()?;
    let certificate: Certificate = decode_first(&mut &record[..]).ok()?;
    certificate.verify(founding).ok().filter(|it| it.tick() == tick)
}

struct Driver {
    tasks: Tasks,
    founding: Arc<Founding>,
    peers: Peers,
}

impl Driver {
    async fn run<T: Checked>(self, mut plan: Plan<T>, batches: mpsc::Sender<Vec<T>>) {
        const LOOK_AGAIN: Duration = Duration::from_millis(100);
        let mut asking = FuturesUnordered::new();
        let mut aborts = BTreeMap::new();
        let mut timer = self.tasks.sleep(LOOK_AGAIN);
        let mut tip_polls = FuturesUnordered::new();
        let mut finished = None;
        while !batches.is_closed() {
            let now = self.tasks.now();
            if let Some((id, outcome)) = finished.take() {
                plan.handle_outcome(id, outcome, now);
            }
            // Before asking, so that the tick that the reader now waits for gets the first free place.
            if plan.is_ready()
                && let Ok(permit) = batches.try_reserve()
            {
                permit.send(plan.take_ready());
            }
            while let Some((id, ask)) = plan.poll_ask(now) {
                let outcome = self.tasks.timeout(ASK_TIME_MAX, self.ask(ask));
                let (future, abort) =
                    abortable(async move { (id, outcome.await.unwrap_or(Outcome::Silent)) });
                asking.push(future);
                aborts.insert(id, abort);
            }
            for (_, abort) in aborts.extract_if(.., |&id, _| !plan.is_in_flight(id)) {
                abort.abort();
            }
            if plan.poll_tips_due(now) {
                let peers = self.peers.ids().iter();
                let peers = peers.filter(|&&peer| {
                    !self.peers.table().is_penalized(peer, Offence::FalsePiece, now)
                });
                tip_polls.extend(
                    peers.map(|&peer| self.tasks.timeout(ASK_TIME_MAX, self.ask_tip(peer))),
                );
            }
            let room = OptionFuture::from(plan.is_ready().then(|| batches.reserve()));
            commonware_macros::select! {
                permit = or_never(room) => match permit {
                    Ok(permit) => permit.send(plan.take_ready()),
                    Err(_) => return,
                },
                result = or_never(asking.next()) => finished = result.ok(),
                _ = or_never(tip_polls.next()) => {},
                _ = &mut timer => timer = self.tasks.sleep(LOOK_AGAIN),
            }
        }
    }

    /// Nobody has this tick, so a true answer holds only the peer's newest.
    async fn ask_tip(&self, peer: WitnessId) {
        let ask = Ask { peer, from: Tick::MAX, count: 0, urgent: false };
        let (outcome, now) = (self.exchange::<()>(ask, 0).await, self.tasks.now());
        match outcome {
            Err(Outcome::Lacks { newest }) => self.peers.table().handle_tip(peer, newest, now),
            Err(Outcome::Silent) => {}
            _ => self.peers.table().blame(peer, Offence::FalsePiece, now),
        }
    }

    async fn ask<T: Checked>(&self, ask: Ask) -> Outcome<T> {
        match self.download(ask).await {
            Ok(answer) => {
                let founding = self.founding.clone();
                self.tasks.compute(move || verify(&founding, ask.from, answer)).await
            }
            Err(outcome) => outcome,
        }
    }

    async fn download<T>(&self, ask: Ask) -> Result<Answer, Outcome<T>> {
        let mut answer = self.exchange(ask, 0).await?;
        if answer.pieces > 1 {
            let bytes_max = if ask.urgent { RECORD_BYTES_MAX } else { EARLY_RECORD_BYTES_MAX };
            if usize::from(answer.pieces) * ANSWER_BYTES_MAX > bytes_max {
                return Err(Outcome::Large);
            }
            // All from one peer: two honest ones may hold different certificates for the tick.
            let rest = (1..answer.pieces).map(|piece| self.exchange(ask, piece));
            let mut rest = stream::iter(Vec::from_iter(rest)).buffered(3);
            let mut record = answer.records.concat();
            while let Some(piece) = rest.next().await {
                record.extend_from_slice(&piece?.records[0]);
            }
            answer.records = vec![record.into()];
        }
        Ok(answer)
    }

    /// An answer with at least one record, and no more than were asked for.
    async fn exchange<T>(&self, ask: Ask, piece: u16) -> Result<Answer, Outcome<T>> {
        let request = Request { from: ask.from, count: ask.count, piece, wait: ask.urgent };
        let request = Bytes::from(encode(&request));
        let answer = self.peers.ask(ask.peer, Topic::History, request).await;
        // A peer that is not ready answers with nothing at all.
        let answer = answer.filter(|bytes| !bytes.is_empty()).ok_or(Outcome::Silent)?;
        match decode::<Answer>(&answer) {
            Ok(answer) if answer.records.is_empty() => {
                Err(Outcome::Lacks { newest: answer.newest })
            }
            Ok(answer) if answer.records.iter().any(|it| it.len() > ANSWER_BYTES_MAX) => {
                Err(Outcome::Lied)
            }
            Ok(answer) if answer.records.len() <= ask.count.into() => Ok(answer),
            _ => Err(Outcome::Lied),
        }
    }
}

fn verify<T: Checked>(founding: &Founding, from: Tick, answer: Answer) -> Outcome<T> {
    let records = answer.records.iter().zip(from.through(Tick::MAX));
    let records = records.map(|(bytes, tick)| T::check(bytes, tick, founding));
    // Asked first, since the chain may grow during the check.
    let may_be_true = answer.records.last().is_some_and(|last| {
        decode_first::<Certificate>(&mut &last[..]).is_ok_and(|it| it.is_beyond_the_chain(founding))
    });
    let Some(records) = records.collect() else {
        return if may_be_true { Outcome::Silent } else { Outcome::Lied };
    };
    let bytes = answer.records.iter().map(Bytes::len).sum();
    Outcome::Records { records, bytes, newest: answer.newest }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::{Epoch, Header, Inputs};
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_tick_from_beyond_the_known_hand_overs_is_not_a_lie() {
        let mut committee = TestCommittee::of(4);
        let (ignorant, inputs) = (committee.founding.fresh(), Inputs::of([]));
        committee.hand_over(3, Tick(300));
        let first = ignorant.first_header();
        let header = Header { tick: Tick(400), epoch: Epoch(1), inputs: inputs.root(), ..first };
        let judge = |founding, signers| {
            let record = encode(&(committee.certificate(header, signers), &inputs));
            let answer = Answer { records: vec![record.into()], newest: Tick(400), pieces: 1 };
            verify::<CertifiedInputs>(founding, Tick(400), answer)
        };
        assert!(matches!(judge(&ignorant, 0..3), Outcome::Silent));
        assert!(matches!(judge(&committee.founding, 0..3), Outcome::Records { .. }));
        assert!(matches!(judge(&committee.founding, 0..2), Outcome::Lied));
    }
}
