//! Asks peers whether a record that a download waits for is gone for good.

use super::PATIENCE;
use crate::{
    lost_record::{Answer, GivenUp, Grounds, Inquiry},
    replica::{Event, POLL_INTERVAL},
    snapshot::offer_of,
};
use futures::{FutureExt, future::OptionFuture};
use hollowmere_history::lacks;
use hollowmere_host::{Runtime, time, watch};
use hollowmere_network::Peers;
use hollowmere_protocol::{Founding, Tick};
use std::{convert::Infallible, ops::RangeInclusive, sync::Arc};
use tokio::sync::mpsc;

/// For a witness that downloads: inquires into the record after `passable`, if peers have saved its tick.
pub async fn destroyed(
    context: impl Runtime,
    (founding, peers): (Arc<Founding>, Peers),
    passable: watch::Receiver<Tick>,
    out: mpsc::UnboundedSender<Event>,
) -> Infallible {
    let wanted = |now| {
        let tick = passable.borrow().next();
        let cheats = peers.committee(&founding.committees).faults_max();
        Some((tick, peers.table().saved_by_more_than(cheats, now) >= tick))
    };
    inquire(context, (&founding, &peers), Grounds::Reports, wanted, out).await
}

/// The same for a witness whose state has outlived its history, while no older state is `served`.
/// `outlived` goes from the oldest state that will do to its own.
pub async fn stranded(
    context: impl Runtime,
    (founding, peers): (Arc<Founding>, Peers),
    (outlived, passable): (RangeInclusive<Tick>, watch::Receiver<Tick>),
    served: impl Fn() -> Option<Tick>,
    out: mpsc::UnboundedSender<Event>,
) -> Infallible {
    let wanted = move |_| {
        let tick = passable.borrow().next().max(*outlived.start());
        outlived.contains(&tick).then(|| (tick, served().is_none_or(|state| state >= tick)))
    };
    inquire(context, (&founding, &peers), Grounds::OwnState, wanted, out).await
}

/// Carries an [`Inquiry`]'s questions and answers. `wanted` gives its tick, and whether its grounds hold.
async fn inquire(
    context: impl Runtime,
    (founding, peers): (&Founding, &Peers),
    grounds: Grounds,
    wanted: impl Fn(time::Instant) -> Option<(Tick, bool)>,
    out: mpsc::UnboundedSender<Event>,
) -> Infallible {
    let now = || time::instant(&context);
    let mut inquiry = Inquiry::new(grounds, Tick(0), now());
    loop {
        context.sleep(POLL_INTERVAL).await;
        let asked_at = now();
        let is_due =
            |&(tick, do_grounds_hold): &_| inquiry.poll_ask(tick, do_grounds_hold, asked_at);
        let Some((tick, _)) = wanted(asked_at).filter(is_due) else { continue };
        let ask = |&peer| {
            let peers = peers.clone();
            let answer = async move {
                let states = (grounds == Grounds::OwnState).then(|| offer_of(&peers, peer));
                let (lacks, states) =
                    futures::join!(lacks(&peers, peer, tick), OptionFuture::from(states));
                Some(Answer {
                    peer,
                    lacks_record: lacks?,
                    states: states.unwrap_or(Some(Vec::new()))?,
                })
            };
            context.timeout(PATIENCE, answer).map(|answer| answer.ok().flatten())
        };
        let asked = peers.committee(&founding.committees);
        let answers = futures::future::join_all(peers.ids().iter().map(ask)).await;
        let Some(GivenUp { has_asked_all }) = inquiry.handle_answers(asked, &answers, asked_at)
        else {
            continue;
        };
        let (given_up_at, is_wanted) =
            (now(), |it: Option<(Tick, _)>| it.is_some_and(|it| it.0 == tick));
        if !is_wanted(wanted(now())) {
            continue;
        }
        let _ = out.send(Event::Destroyed { tick, has_asked_all });
        while is_wanted(wanted(now())) && now() < given_up_at + PATIENCE {
            context.sleep(POLL_INTERVAL).await;
        }
        if is_wanted(wanted(now())) {
            tracing::warn!(
                tick = tick.0,
                "no peer has this tick's record: waiting for its batches, or for every witness"
            );
        } else {
            tracing::error!(tick = tick.0, "no peer has this tick's record: going on without it");
            inquiry.handle_passed();
        }
    }
}
