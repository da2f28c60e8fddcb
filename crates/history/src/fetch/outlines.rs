//! Carries a [`Plan`]'s requests to peers, and checks the outlines that they answer with.

use super::LOOK_AGAIN;
use super::check::{Checked, Outlined, answer_bytes_max};
use super::plan::{Ask, Outcome, Plan};
use crate::segment::RECORD_BYTES_MAX;
use crate::serve::{ANSWER_BYTES_MAX, Answer, Form, Request};
use bytes::Bytes;
use futures::future::{OptionFuture, abortable};
use futures::stream::{self, FuturesUnordered, StreamExt};
use hollowmere_host::{Tasks, or_never};
use hollowmere_network::{Offence, Peers, Topic, fetcher::ASK_TIME_MAX};
use hollowmere_protocol::{Certificate, Founding, Tick, WitnessId, decode, decode_first, encode};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::mpsc;

/// With its outcomes. Only that of the tick that the reader waits for may be larger.
const EARLY_OUTLINE_BYTES_MAX: usize = 16 << 20;

pub(super) struct Driver {
    pub tasks: Tasks,
    pub founding: Arc<Founding>,
    pub peers: Peers,
    pub form: Form,
}

impl Driver {
    pub async fn run<T: Checked>(
        &self,
        mut plan: Plan<Outlined<T>>,
        batches: mpsc::Sender<Vec<Outlined<T>>>,
    ) {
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

    async fn ask<T: Checked>(&self, ask: Ask) -> Outcome<Outlined<T>> {
        match self.download(ask).await {
            Ok(answer) => {
                let founding = self.founding.clone();
                self.tasks.compute(move || verify(&founding, ask.peer, ask.from, answer)).await
            }
            Err(outcome) => outcome,
        }
    }

    /// Only the certified size of the tick's inputs entitles a peer to more than one message.
    async fn download<T: Checked>(&self, ask: Ask) -> Result<Answer, Outcome<Outlined<T>>> {
        let mut answer = self.exchange(ask, 0).await?;
        if answer.pieces > 1 {
            let bytes_max = if ask.urgent { RECORD_BYTES_MAX } else { EARLY_OUTLINE_BYTES_MAX };
            if usize::from(answer.pieces) * ANSWER_BYTES_MAX > bytes_max {
                return Err(Outcome::Large);
            }
            let (start, founding) = (answer.records[0].clone(), self.founding.clone());
            let measure = move || answer_bytes_max::<T>(&start, ask.peer, ask.from, &founding);
            let misfit = misfit(&self.founding, &answer);
            let true_max = self.tasks.compute(measure).await.ok_or(misfit)?;
            if usize::from(answer.pieces) > true_max.div_ceil(ANSWER_BYTES_MAX) {
                return Err(Outcome::Lied);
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
        let request = Bytes::from(encode(&(request, self.form)));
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

/// What the answer counts as if it fails a check. Asked before the check, during which the chain may grow.
fn misfit<T>(founding: &Founding, answer: &Answer) -> Outcome<T> {
    let may_be_true = answer.records.last().is_some_and(|last| {
        decode_first::<Certificate>(&mut &last[..]).is_ok_and(|it| it.is_beyond_the_chain(founding))
    });
    if may_be_true { Outcome::Silent } else { Outcome::Lied }
}

fn verify<T: Checked>(
    founding: &Founding,
    peer: WitnessId,
    from: Tick,
    answer: Answer,
) -> Outcome<Outlined<T>> {
    let misfit = misfit(founding, &answer);
    let (mut records, mut bytes) = (Vec::new(), 0);
    for (outline, tick) in answer.records.iter().zip(from.through(Tick::MAX)) {
        let Some(outlined) = Outlined::check(outline, peer, tick, founding) else {
            return misfit;
        };
        bytes += outlined.bytes;
        records.push(outlined);
        // An honest answer ends here. A cheat's short outlines could stand for any number of bytes.
        if bytes > ANSWER_BYTES_MAX {
            break;
        }
    }
    Outcome::Records { records, bytes, newest: answer.newest }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CertifiedInputs, pieces::Outline};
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
            let record =
                encode(&(committee.certificate(header, signers), Outline::of(&encode(&inputs))));
            let answer = Answer { records: vec![record.into()], newest: Tick(400), pieces: 1 };
            verify::<CertifiedInputs>(founding, 0, Tick(400), answer)
        };
        assert!(matches!(judge(&ignorant, 0..3), Outcome::Silent));
        assert!(matches!(judge(&committee.founding, 0..3), Outcome::Records { .. }));
        assert!(matches!(judge(&committee.founding, 0..2), Outcome::Lied));
    }
}
