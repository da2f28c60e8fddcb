//! Finds out how far the world is: rounds of probes, and for a follower, proofs and news.

use crate::{
    proof::Proof,
    replica::Event,
    rounds::{self, Rounds},
};
use commonware_macros::select;
use futures::{
    Stream, StreamExt,
    future::OptionFuture,
    stream::{self, FuturesUnordered},
};
use hollowmere_history::{History, newest_of};
use hollowmere_host::{Runtime, or_never, time};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Founding, Hash, decode};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// A follower's proofs take longer to come, so it asks more often than a witness.
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(300);
/// A follower asks the source that last proved something first, and so many others.
const SOURCES_DRAWN: usize = 3;

/// The challenge of each round as it falls due, and whether followers wait for its proof.
/// One is due once it is wanted, or after `idle_max`.
pub fn rounds(
    context: impl Runtime,
    founding: &Arc<Founding>,
    rounds: Arc<Rounds>,
    idle_max: Option<Duration>,
) -> impl Stream<Item = (Hash, bool)> + Send + 'static {
    let state = (context, founding.clone(), rounds.watch(), rounds, Duration::ZERO);
    stream::unfold(state, move |(mut context, founding, mut wanted, rounds, pause)| async move {
        let gap = rounds::gap(founding.committees.newest());
        context.sleep(pause).await;
        let idle = idle_max.map(|idle_max| context.sleep(idle_max.saturating_sub(gap)));
        select! {
            _ = wanted.changed() => {},
            () = or_never(OptionFuture::from(idle)) => {},
        }
        // A question counts only if the clock shows it to be later than the request.
        context.sleep(Duration::from_millis(1)).await;
        let mut secret = Hash::EMPTY;
        context.fill_bytes(&mut secret.0);
        Some((rounds.begin(secret), (context, founding, wanted, rounds, gap)))
    })
}

/// Sends each of a follower's challenges to a few sources, and checks what they prove.
pub async fn proofs(
    mut context: impl Runtime,
    (founding, peers): (Arc<Founding>, Peers),
    waiting: Arc<Rounds>,
    out: mpsc::UnboundedSender<Event>,
) {
    let due = rounds(context.child("rounds"), &founding, waiting, Some(CHALLENGE_INTERVAL));
    let clock = context.child("clock");
    let (mut due, mut asks) = (pin!(due), FuturesUnordered::new());
    let (mut best, mut proved_at) = (None, time::Instant::default());
    loop {
        select! {
            answered = or_never(asks.next()) => {
                let Some((source, asked_at, proven)) = answered else { continue };
                if asked_at > proved_at {
                    (best, proved_at) = (Some(source), asked_at);
                }
                let _ = out.send(Event::Proven(proven));
            },
            round = due.next() => {
                let ((challenge, _), asked_at) = (round.expect("rounds never end"), time::now(&context));
                let mut sources = peers.ids().to_vec();
                sources.sort_by_cached_key(|&id| (Some(id) != best, context.next_u32()));
                for source in sources.into_iter().take(1 + SOURCES_DRAWN) {
                    let ask = peers.ask(source, Topic::Lease, challenge.0.to_vec().into());
                    let (answer, founding) = (clock.timeout(Proof::WAIT_MAX, ask), &founding);
                    let clock = &clock;
                    asks.push(async move {
                        let proof: Proof = decode(&answer.await.ok()??).ok()?;
                        let proven = proof.check(founding, challenge, asked_at)?;
                        if !proven.proof.handicap().is_zero() {
                            clock.sleep(proven.proof.handicap()).await;
                        }
                        Some((source, asked_at.instant, proven))
                    });
                }
            },
        }
    }
}

/// A follower gets no reports, so it asks a few peers in turn how far the world is.
pub async fn news(
    context: impl Runtime,
    founding: Arc<Founding>,
    (history, peers): (History, Peers),
    out: mpsc::UnboundedSender<Event>,
) {
    let mut turns = peers.turns();
    loop {
        let asks = turns.by_ref().take(peers.ids().len().min(3)).map(|peer| {
            let (founding, peers) = (founding.clone(), peers.clone());
            let known = history.newest();
            context.timeout(Duration::from_secs(2), async move {
                newest_of(&founding, &peers, peer, known).await
            })
        });
        let answers = futures::future::join_all(Vec::from_iter(asks)).await;
        if let Some(newest) = answers.into_iter().flatten().flatten().max() {
            let _ = out.send(Event::News(newest));
        }
        context.sleep(Duration::from_secs(1)).await;
    }
}
