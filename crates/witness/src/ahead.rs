//! Lets a follower execute a tick while the witnesses still vote on it.
//!
//! The follower asks one source for the outline of the next tick's inputs, and for its certificate alone.
//! The inputs are a guess, and are treated like a proposal: the result needs a certificate to be shown.
//! History is fetched all the while, so a source that lies or is silent needs no timeout and no
//! penalty. The most that it can cost is a few requests for each piece, and one execution within the
//! cap. Then another is asked.

use crate::{Config, Recent, Upcoming, replica::Event};
use bytes::Bytes;
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use hollowmere_governance::amendment::{SCHEDULE_ID, Schedule};
use hollowmere_history::{CertifiedInputs, Guesser, History};
use hollowmere_host::{Runtime, blocking, or_never, watch};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{
    Action, Certificate, Founding, Inputs, Tick, WitnessId, decode, decode_first, encode,
};
use std::sync::Arc;

/// More would seldom fit in one answer, and must be asked for in pieces.
const ACTIONS_MAX: usize = Peers::BODY_BYTES_MAX / Action::BYTES_PER_WORK;

/// A far follower saves a tick only about when its source executes the next, too late to ask for that.
const TICKS_ASKED: u64 = 2;

/// Waits until this node has executed the tick. The caller sets a time limit.
pub async fn serve_inputs(
    mut upcoming: watch::Receiver<Option<Arc<Upcoming>>>,
    history: &History,
    request: Bytes,
) -> Option<Bytes> {
    let tick: Tick = decode_first(&mut &request[..]).ok()?;
    let inputs = loop {
        let newest = upcoming.borrow_and_update().clone();
        if let Some(newest) = newest.filter(|it| it.executed.header.tick >= tick) {
            break (newest.executed.header.tick == tick).then(|| newest.inputs.clone());
        }
        upcoming.changed().await.ok()?;
    };
    if request == encode(&tick) {
        return inputs.filter(|it| it.len() <= ACTIONS_MAX).map(|it| encode(&*it).into());
    }
    history.answer_ahead(&request, inputs).await
}

/// Waits until this node has saved the tick. The caller sets a time limit.
pub async fn serve_certificate(
    mut recent: watch::Receiver<Arc<Recent>>,
    request: &[u8],
) -> Option<Bytes> {
    let tick = decode(request).ok()?;
    let recent = reach(&mut recent, tick).await?;
    Some(encode(recent.get(tick)?.certified.certificate()).into())
}

/// Sends at most one guess and one certificate for each tick that the follower saves.
pub async fn follow(
    mut context: impl Runtime,
    config: Config,
    (history, peers): (History, Peers),
    mut recent: watch::Receiver<Arc<Recent>>,
    out: impl Fn(Event) + Sync,
) -> Option<()> {
    let first = context.next_u32() as usize % peers.ids().len().max(1);
    let mut sources = peers.ids().iter().copied().cycle().skip(first);
    let mut source = sources.next()?;
    let (mut asked, guesser) = (Tick(0), history.guesser(&peers));
    let (mut seen, mut asks) = (Tick(0), FuturesUnordered::new());
    let (context, config, peers, guesser, out) = (&context, &config, &peers, &guesser, &out);
    loop {
        let shown = select! {
            (of, was_first) = or_never(asks.next()) => {
                let was_first: bool = was_first;
                if !was_first && of == source {
                    source = sources.next()?;
                }
                continue;
            },
            shown = reach(&mut recent, seen) => shown?,
        };
        let base = shown.newest()?;
        seen = base.certified.tick().next();
        let schedule = base.world.record(SCHEDULE_ID);
        let schedule = Schedule::from_record(schedule.as_deref(), &config.founding);
        for tick in seen.max(asked.next()).until(seen + TICKS_ASKED).filter(|_| shown.current) {
            asked = tick;
            let (wanted, mut recent) = ((tick, schedule.tick_work_at(tick)), recent.clone());
            let ask = ask(context, config, (peers, guesser, source), wanted, recent.clone(), out);
            asks.push(async move {
                select! {
                    asked = ask => (source, asked.is_some()),
                    _ = reach(&mut recent, tick) => (source, false),
                }
            });
        }
    }
}

/// `None` unless the source gave the inputs that were then certified.
async fn ask(
    context: &impl Runtime,
    Config { founding, executor, .. }: &Config,
    (peers, guesser, source): (&Peers, &Guesser, WitnessId),
    (tick, work_max): (Tick, u32),
    mut recent: watch::Receiver<Arc<Recent>>,
    out: &impl Fn(Event),
) -> Option<()> {
    let guess = async {
        let pieces = guesser.ask(source, tick, work_max as usize * Action::BYTES_PER_WORK).await?;
        let (founding, executor) = (founding.clone(), executor.clone());
        let base = recent.borrow().newest()?.clone();
        let read = move || {
            let inputs = check_guess(&pieces.concat(), work_max, &founding)?;
            executor.prefetch(&base.world, &inputs);
            Some(Arc::new(inputs))
        };
        let inputs = blocking(context, read).await.ok()??;
        reach(&mut recent, tick - 1).await?;
        out(Event::Guess(tick, inputs.clone()));
        blocking(context, move || (inputs.root(), inputs)).await.ok()
    };
    let certificate = peers.ask(source, Topic::Certificate, encode(&tick).into());
    let (guess, certificate) = futures::join!(guess, certificate);
    let (root, inputs) = guess?;
    let certificate: Bytes = certificate?;
    let certified = decode::<Certificate>(&certificate).ok()?.verify(founding).ok()?;
    (certified.tick() == tick && certified.header.inputs == root).then(|| {
        out(Event::Fetched { tick: CertifiedInputs { certified, inputs }, is_in_history: false })
    })
}

/// Passes only what the lanes could have brought, signatures aside, which execution never reads.
fn check_guess(answer: &[u8], work_max: u32, founding: &Founding) -> Option<Inputs> {
    let (actions, seed): (Vec<Action>, _) = decode(answer).ok()?;
    let is_sound = actions.iter().all(|action| action.check_form(founding).is_ok())
        && actions.iter().map(Action::work).sum::<usize>() <= work_max as usize;
    is_sound.then(|| Inputs::new(actions).with_seed(seed))
}

/// Waits until `tick` or a later one is saved.
async fn reach(recent: &mut watch::Receiver<Arc<Recent>>, tick: Tick) -> Option<Arc<Recent>> {
    loop {
        let shown = recent.borrow_and_update().clone();
        if shown.newest().is_some_and(|newest| newest.certified.tick() >= tick) {
            return Some(shown);
        }
        drop(shown);
        recent.changed().await.ok()?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::keys::SecretKey;
    use hollowmere_testing::{Town, first_world};

    #[test]
    fn a_guess_is_put_in_order_and_is_refused_if_no_lanes_could_have_brought_it() {
        let params = Town::params(200, 0);
        let founding = Town::new(4, &params, first_world(&params)).committee.founding;
        let check = |actions: &[Action], work_max| {
            check_guess(&encode(&(actions, None::<u8>)), work_max, &founding)
        };
        let key = SecretKey::of_founding_citizen(0, 0);
        let sign = |citizen| Action::sign(&founding, &key, citizen, 1, Tick(9), "verb".into());
        let mut actions = Vec::from([2, 1, 2].map(sign));
        let work = 3 * actions[0].work() as u32;
        assert_eq!(check(&actions, work).as_deref(), Some(&[1, 2].map(sign)[..]));
        assert_eq!(check(&actions, work - 1), None);
        actions[0].body.verb = vec![0; Action::VERB_BYTES_MAX + 1].into();
        assert_eq!(check(&actions, 1 << 20), None);
    }
}
