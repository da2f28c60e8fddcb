//! The I/O of a [reopening](crate::reopening): its record in the log folder, the peers' notices, and
//! the change from one generation's log to the next.

mod records;

use super::{Driver, Error, Shared, attestation_log::AttestationLog, blocking};
use crate::{
    Config, Role, Status,
    reopening::{Ceremony, Change, Facts, Record, Source},
    replica::POLL_INTERVAL,
};
use bytes::Bytes;
use hollowmere_history::History;
use hollowmere_host::{
    Runtime,
    time::{self, Instant},
    watch,
};
use hollowmere_network::{Peers, Topic};
use hollowmere_ordering::{self as ordering, Mark};
use hollowmere_protocol::{Certified, Committee, Founding, Tick};
use parking_lot::Mutex;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// Longer than a tick.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// While a reopening is under way, peers are asked so often in each interval, since each of its steps
/// waits for their answers.
const ASKS_UNDER_WAY: u32 = 4;
const ASK_PATIENCE: Duration = Duration::from_secs(4);
/// So many peers are asked in turn while ordering stands still, unless a reopening is under way.
const ASKED_AT_ONCE: usize = 3;
/// An archive whose first listing takes longer may hang, so its operator is told that it is unread.
const LISTING_PATIENCE: Duration = Duration::from_secs(30);

/// Stops ordering while a certified tick is [awaited](crate::judge::Verdict::awaited). The operator's stops count from 1.
const AWAITING: u64 = 0;

/// What holds for one run of the driver.
#[derive(Clone, Default)]
pub struct Reopened {
    pub record: Record,
    /// The base, if the witness has entered a generation as a member in this run.
    pub entered_after: Option<Tick>,
    /// The ticks that may be passed without their records, oldest first.
    holes: Vec<Tick>,
    committee: OnceLock<Arc<Committee>>,
    /// The newest look at the archive that the ceremony has asked for, by its count.
    look: Option<(u64, Arc<commonware_runtime::Handle<()>>)>,
    /// The count of the newest that has ended.
    looked: watch::Sender<u64>,
    poll_at: Instant,
    listing_since: Option<Instant>,
}

impl Reopened {
    /// No state or attestation up to this tick shows the running generation's log to be old.
    pub fn base(&self) -> Tick {
        self.record.running().map_or(Tick(0), |statement| statement.base)
    }

    /// Like [`History::held_through`], but past the holes.
    pub fn held_through(&self, history: &History, tick: Tick) -> Tick {
        self.holes.iter().fold(history.held_through(tick), |held, &hole| {
            if held.next() == hole { history.held_through(hole) } else { held }
        })
    }

    /// The open committees, as ordering must see them. An epoch before a reopened one is over.
    pub fn apply(&self, mut open: Vec<Arc<Committee>>) -> Vec<Arc<Committee>> {
        if let Some(statement) = self.record.running()
            && let Some(at) = open.iter().position(|it| it.epoch() == statement.epoch)
        {
            let reopened = || Arc::new(open[at].reopened(statement.generation()));
            let reopened = self.committee.get_or_init(reopened).clone();
            open.splice(..=at, [reopened]);
        }
        open
    }

    /// The last that history has not filled since, or 0.
    pub fn last_hole(&self, history: &History) -> Tick {
        let is_open = |hole: &Tick| history.held_through(hole.saturating_sub(1)) < *hole;
        self.holes.iter().copied().rfind(is_open).unwrap_or_default()
    }
}

async fn sync(
    context: &impl Runtime,
    mark: &Mark,
    ceremony: &Mutex<Ceremony>,
) -> Result<(), Error> {
    let Some(record) = ceremony.lock().unsynced() else { return Ok(()) };
    records::write(&records::folder(context), mark, &record).await.map_err(Error::Record)?;
    ceremony.lock().handle_synced(record);
    Ok(())
}

/// Before ordering starts: reads the record, and changes the generation if that is due.
pub async fn prepare(
    context: &impl Runtime,
    Config { role, mark, .. }: &Config,
    shared: &Shared,
) -> Result<Reopened, Error> {
    let (Role::Witness { key, .. }, Some(ceremony)) = (role, &shared.ceremony) else {
        return Ok(Reopened::default());
    };
    if !ceremony.lock().has_read_disk() {
        let read = records::read(&records::folder(context), mark).await;
        let (record, is_old) = read.map_err(Error::Record)?;
        ceremony.lock().handle_read(record, is_old);
    }
    let change = ceremony.lock().change();
    if let Some(change) = change {
        let Change { reopening, is_member } = &change;
        let (epoch, generation) = (reopening.statement.epoch, reopening.statement.generation());
        tracing::warn!(hash = %generation.id, base = generation.base.0, is_member, "the world is reopened");
        // After a crash between these steps the witness is still stopped, or else unsure or lost.
        if *is_member {
            ordering::begin_generation(context, epoch, generation, key).await?;
        }
        let is_repeated = !is_member && records::has_run(mark, &reopening.statement);
        let mut ceremony = ceremony.lock();
        ceremony.handle_changed(change);
        if is_repeated {
            ceremony.handle_repeated_change();
        }
    }
    sync(context, mark, ceremony).await?;

    // Only now may the witness forget what it signed in the old generation.
    let changed = ceremony.lock().changed().cloned();
    let entered = changed.as_ref().filter(|change| change.is_member);
    let entered_after = entered.map(|change| change.reopening.statement.base);
    if let Some(Change { reopening, is_member }) = changed {
        let statement = reopening.statement;
        if is_member {
            AttestationLog::delete(context).await?;
            mark.handle_attested(statement.base);
            mark.enter(statement.epoch);
        } else {
            mark.forget(statement.epoch);
        }
        ceremony.lock().handle_forgotten();
    }

    let (record, holes) = {
        let ceremony = ceremony.lock();
        (ceremony.record().clone(), ceremony.holes().to_vec())
    };
    for (epoch, generation) in record.ended_logs() {
        ordering::delete_generation(context, epoch, generation).await?;
    }
    Ok(Reopened { record, entered_after, holes, ..Reopened::default() })
}

/// Asks peers for their notices while ordering stands still, as it does in a generation that has ended.
async fn listen(
    context: impl Runtime,
    ceremony: Arc<Mutex<Ceremony>>,
    (founding, peers): (Arc<Founding>, Peers),
    status: watch::Receiver<Status>,
) {
    let mut turns = peers.turns();
    let (mut ordered, mut stands_still) = (status.borrow().ordered, false);
    for is_interval_over in (1..=ASKS_UNDER_WAY).cycle().map(|step| step == ASKS_UNDER_WAY) {
        context.sleep(ASK_INTERVAL / ASKS_UNDER_WAY).await;
        if is_interval_over {
            stands_still = std::mem::replace(&mut ordered, status.borrow().ordered) == ordered;
        }
        let count = match ceremony.lock().is_under_way(stands_still) {
            true => usize::MAX,
            false if stands_still && is_interval_over => ASKED_AT_ONCE,
            false => 0,
        };
        for peer in turns.by_ref().take(count.min(peers.ids().len())) {
            let cards = peers.committee(&founding.committees).cards();
            let Some(key) = cards.get(usize::from(peer)).map(|it| it.ed25519) else { continue };
            let answer = peers.ask(peer, Topic::Reopening, Bytes::from_static(Ceremony::REQUEST));
            let ceremony = ceremony.clone();
            context.child("notice").spawn(move |context| async move {
                if let Ok(Some(notice)) = context.timeout(ASK_PATIENCE, answer).await {
                    let now = time::instant(&context);
                    let read = move || ceremony.lock().handle_notice(key, &notice, now);
                    let _ = blocking(&context, read).await;
                }
            });
        }
    }
}

impl<E: Runtime> Driver<E> {
    pub(super) fn start_listening(&self) {
        let ceremony = self.shared.ceremony.clone().expect("it is a witness");
        let peers = (self.config.founding.clone(), self.peers.clone());
        let status = self.shared.status.subscribe();
        self.context.child("notices").spawn(|context| listen(context, ceremony, peers, status));
    }

    pub(super) fn tell_stop(&self) {
        let ceremony = self.shared.ceremony.as_ref().expect("it is a witness");
        let stop = ceremony.lock().stop_number();
        let stop = stop.or(self.disks.verdict().awaited.map(|_| AWAITING));
        self.shared.word.send_if_modified(|word| std::mem::replace(&mut word.stop, stop) != stop);
    }

    /// Brings what is known and the facts of the replica into line with each other.
    async fn add_known(&mut self, facts: &mut Facts, shown: Vec<Certified>) -> Result<(), Error> {
        let Self { disks, history, context, .. } = self;
        if let Some(handover) = disks.handover_after(disks.newest_tick()) {
            disks.known.lock().add(handover);
        }
        for shown in shown {
            disks.keep_shown(context, shown).await?;
        }
        let saved = history.newest().max(facts.saved.map_or(Tick(0), |header| header.tick));
        disks.handle_progress(saved, &facts.executed);
        disks.handle_following(context, self.replica.has_only_followed()).await;
        if self.replica.has_moved_on()
            && disks.newest_tick() == history.newest()
            && !disks.is_settled()
        {
            disks.settle(context).await?;
        }
        facts.verdict = disks.verdict();
        facts.newest = disks.known.lock().newest().cloned();
        facts.kept = disks.newest_tick();
        // Until then the draft would give up the ticks that only the archive holds.
        let is_listed = history.is_listed() || disks.is_settled();
        let listing_since = *self.reopened.listing_since.get_or_insert(time::instant(context));
        facts.is_listing = !is_listed
            && facts.verdict.unread.is_empty()
            && history.is_listing()
            && time::instant(context) - listing_since < LISTING_PATIENCE;
        facts.verdict.unread.extend((!is_listed).then_some(Source::Archive));
        Ok(())
    }

    /// Gives the ceremony its facts, and does what it asks. Ends the run if the generation or the holes change.
    pub(super) async fn follow_reopening(&mut self) -> Result<(), Error> {
        let now = time::now(&self.context);
        let (Some(ceremony), Some(signing)) = (self.shared.ceremony.clone(), &self.signing) else {
            return Ok(());
        };
        if now.instant < self.reopened.poll_at {
            return Ok(());
        }
        self.reopened.poll_at = now.instant + POLL_INTERVAL;

        let mut facts = self.replica.facts();
        facts.due = self.config.founding.tick_at_ms(now.wall.0);
        facts.state = facts.state.into_iter().chain(self.kept.clone()).max_by_key(Certified::tick);
        facts.attested = signing.log.attestations().map(|it| (it.tick, it.state_hash)).collect();
        if facts.stopped.is_some() {
            let is_held = |&tick: &Tick| self.history.held_through(tick - 1) >= tick;
            facts.held = facts.recent_ticks().filter(is_held).collect();
        }
        let (given_up, look_count) = {
            let ceremony = ceremony.lock();
            (ceremony.given_up_folders(), ceremony.look_count())
        };
        self.disks.give_up(given_up);
        if look_count > self.reopened.look.as_ref().map_or(0, |it| it.0) {
            let (disks, looked) = (self.disks.clone(), self.reopened.looked.clone());
            let task = self.context.child("look").spawn(move |context| async move {
                disks.look_again(context).await;
                looked.send_replace(look_count);
            });
            self.reopened.look.replace((look_count, task.into())).inspect(|(_, last)| last.abort());
        }
        // Before the facts that this look has found.
        facts.look_count = Some(*self.reopened.looked.borrow());
        let shown = ceremony.lock().shown();
        self.add_known(&mut facts, shown).await?;
        let (certified, assemblies, must_end) = {
            let mut ceremony = ceremony.lock();
            ceremony.poll(facts, now.instant);
            let must_end = ceremony.change().is_some() || ceremony.holes() != self.reopened.holes;
            (ceremony.certified(), ceremony.assemblies(), must_end)
        };
        self.tell_stop();
        sync(&self.context, &self.config.mark, &ceremony).await?;
        if must_end {
            return Err(Error::Reopened);
        }

        if let Some(certified) = certified {
            self.replica.handle_certified(certified);
        }
        for assembly in assemblies {
            let founding = self.config.founding.clone();
            let assembled = blocking(&self.context, move || assembly.run(&founding)).await?;
            ceremony.lock().handle_assembled(&assembled);
            let Some(certified) = assembled.certified else { break };
            self.replica.handle_certified(certified);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use hollowmere_history::Archive;
    use hollowmere_protocol::TickRecord;
    use hollowmere_testing::{Town, first_world};

    #[test]
    fn a_hole_that_history_has_filled_bars_no_earlier_state() {
        deterministic::Runner::default().start(async |context| {
            let params = Town::params(120, 0);
            let mut town = Town::new(4, &params, first_world(&params));
            let config =
                hollowmere_history::Config::new(town.committee.founding.clone(), Archive::memory());
            let history = History::open(context, config).await.unwrap();
            let reopened = Reopened { holes: vec![Tick(1), Tick(2)], ..Reopened::default() };
            let records = [(); 2].map(|()| {
                let (inputs, executed) = town.tick();
                TickRecord::new(town.certified().certificate().clone(), inputs, &executed.receipts)
            });
            let mut last_holes = vec![reopened.last_hole(&history)];
            for record in records.into_iter().rev() {
                history.append(Arc::new(record)).await.unwrap();
                last_holes.push(reopened.last_hole(&history));
            }
            assert_eq!(last_holes, [2, 1, 0].map(Tick));
        });
    }
}
