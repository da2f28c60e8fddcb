//! The I/O that a witness has and a follower lacks: ordering, links to the other witnesses, and the
//! log of attestations.

use super::{Driver, Error, attestation_log::AttestationLog, blocking, events::Events, feeds};
use crate::{
    Config,
    attester::Attester,
    newcomer::first_committee,
    replica::{Event, Incident, Signer, SignerEffect, SignerEvent},
};
use commonware_macros::select;
use futures::stream::{self, AbortHandle};
use hollowmere_host::{Runtime, time, watch};
use hollowmere_network::{Asker, Channel, Inbox, Outbox, PeerTable, To, envelope::InEpoch};
use hollowmere_ordering as ordering;
use hollowmere_protocol::{Committee, Epoch, Tick, keys::WitnessKey};
use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// So many messages are handled before any other event gets its turn.
const MESSAGES_AT_ONCE: usize = 64;

pub struct Signing {
    pub log: AttestationLog,
    key: WitnessKey,
    nonce: u64,
    outbox: Arc<dyn Outbox>,
    inbox: Inbox,
    asker: Arc<Asker>,
    epochs: BTreeMap<Epoch, OpenEpoch>,
    /// When the witness last had the newest certified tick, or was not stopped.
    level_at: time::Instant,
    /// See [`ordering::Config::began_by`].
    began_by: watch::Sender<Option<Tick>>,
}

/// Each epoch has its own ordering, links and table of peers.
struct OpenEpoch {
    outbox: Arc<dyn Outbox>,
    table: PeerTable,
    status: watch::Receiver<ordering::Status>,
    /// Ends its events, and ordering with them.
    events: AbortHandle,
}

impl<E: Runtime> Driver<E> {
    /// Makes the replica a witness.
    pub(super) async fn start_signing(
        &mut self,
        key: WitnessKey,
        outbox: Arc<dyn Outbox>,
        inbox: Inbox,
        asker: Arc<Asker>,
    ) -> Result<(), Error> {
        let sources = (self.disks.clone(), self.history.clone(), self.shared.recent.subscribe());
        let (config, has_entered) = (self.config.clone(), self.reopened.entered_after.is_some());
        if has_entered {
            self.disks.update(|it| (it.key_tick, it.key_attested) = (Tick(0), Tick(0)));
        }
        let keep = move |context| super::last_tick::keep(context, config, sources, has_entered);
        self.context.child("last_tick").spawn(keep);
        if let Some(note) = self.config.last_unsaved.clone() {
            let notes = (note, self.config.mark.clone());
            let sources = (self.disks.clone(), self.history.clone());
            let keep = move |it| super::last_tick::keep_unsaved(it, notes, sources, has_entered);
            self.context.child("last_unsaved").spawn(keep);
        }
        let (log, log_writer) = AttestationLog::open(self.context.child("attestations")).await?;
        self.events.add(async { Err(Error::Log(log_writer.await?)) });
        let nonce = self.context.next_u64();
        let epochs = BTreeMap::new();
        self.tell_stop();
        // No tick after a reopening's base was certified before its members signed, or the world has forked already.
        let began_by = watch::Sender::new(self.reopened.entered_after);
        self.date_newcomers_start(&key, began_by.clone());
        let level_at = time::instant(&self.context);
        self.signing =
            Some(Signing { level_at, log, key, nonce, outbox, inbox, asker, epochs, began_by });
        self.follow_chain().await
    }

    /// A newcomer has no lane for a nonce until its seat begins, so it asks for a proof as a follower does.
    fn date_newcomers_start(&self, key: &WitnessKey, began_by: watch::Sender<Option<Tick>>) {
        let Config { founding, newcomer, public_ports, .. } = self.config.clone();
        let Some(peers) = newcomer.map(|it| it.peers).or(public_ports) else { return };
        let first_tick = first_committee(&founding, key).map_or(Tick(0), |it| it.first_tick());
        let mut tip = self.certified_tip.subscribe();
        if !ordering::is_epoch_untouched(*tip.borrow(), first_tick) {
            return;
        }
        self.context.child("began").spawn(move |context| async move {
            let is_too_late = |&tip: &Tick| !ordering::is_epoch_untouched(tip, first_tick);
            select! {
                () = async { _ = tip.wait_for(is_too_late).await } => {},
                tick = feeds::present(context, (founding, peers)) => {
                    began_by.send_modify(|known| *known = known.or(Some(tick)));
                },
            }
        });
    }

    /// Starts these epochs if they are new, and ends all others.
    pub(super) fn take_part_in(&mut self, committees: &[Arc<Committee>]) {
        let signing = self.signing.as_mut().expect("it is a witness");
        // A reopening is for the committee of the first uncertified tick, so its newcomer must be asked.
        let is_stopped = self.shared.word.borrow().stop.is_some();
        let (tip, now) = (self.replica.certified_tip(), time::instant(&self.context));
        if !is_stopped || self.replica.progress().saved >= tip {
            signing.level_at = now;
        }
        let asked_tick = tip + u64::from(is_stopped && !is_leavers_turn(now - signing.level_at));
        let certified = self.config.founding.committees.at(asked_tick);
        signing.asker.handle_certified(certified.epoch());
        let asked = std::cmp::max_by_key(certified, &committees[0], |it| it.epoch()).clone();
        self.peers.follow(&asked, &signing.key.ed25519().public());
        self.open_only(committees);
        let signing = self.signing.as_ref().expect("it is a witness");
        if let Some(open) = signing.epochs.get(&asked.epoch()) {
            self.peers.table().redirect(&open.table);
        }
    }

    fn open_only(&mut self, committees: &[Arc<Committee>]) {
        let signing = self.signing.as_mut().expect("it is a witness");
        let wanted = committees.iter().map(|committee| committee.epoch());
        if wanted.clone().eq(signing.epochs.keys().copied()) {
            return;
        }
        let oldest = committees[0].epoch();
        signing.inbox.sort(wanted);
        signing.asker.handle_epoch(&self.config.founding.committees, oldest);
        // A start after a disk's failure keeps what is known of the peers.
        let is_first = signing.epochs.is_empty();
        let mut table =
            is_first.then(|| self.peers.table().pinned()).filter(|it| it.may_be_of(oldest));
        let kept = signing.epochs.split_off(&oldest);
        for (epoch, ended) in std::mem::replace(&mut signing.epochs, kept) {
            ended.events.abort();
            self.replica.stop_signing(epoch);
        }
        for committee in committees {
            self.start_epoch(committee, table.take().unwrap_or_default(), is_first);
        }
    }

    /// `is_first` if the epoch is open from the start of this run.
    fn start_epoch(&mut self, committee: &Arc<Committee>, table: PeerTable, is_first: bool) {
        let Config { founding, executor, threads, mark, standing_word, .. } = self.config.clone();
        let Signing { log, key, nonce, outbox, inbox, epochs, began_by, .. } =
            self.signing.as_mut().expect("it is a witness");
        let epoch = committee.epoch();
        if epochs.contains_key(&epoch) {
            return;
        }
        table.assign_to(committee);
        let mut attester = Attester::new(founding.clone(), committee.clone(), key.clone(), Tick(0));
        for &attestation in log.attestations() {
            attester.remember(attestation);
        }
        let signer =
            Signer::new(founding.clone(), attester, table.clone(), *nonce, threads.count());
        self.replica.start_signing(signer);

        let outbox: Arc<dyn Outbox> = Arc::new(InEpoch(epoch, outbox.clone()));
        let inbox = inbox.of_epoch(epoch);
        let attested = log
            .attestations()
            .map(|it| it.tick)
            .fold(self.history.newest_logged().max(self.reopened.base()), Tick::max);
        let signed = self.disks.verdict().signed();
        let config = ordering::Config {
            founding: founding.in_epoch_of(committee),
            committee: committee.clone(),
            previous: epochs.values().next_back().map(|previous| previous.status.clone()),
            key: key.clone(),
            nonce: *nonce,
            outbox: outbox.clone(),
            inbox: inbox.clone(),
            peers: table.clone(),
            door: self.shared.door.clone(),
            capacity: self.config.capacity.among(committee.size()),
            threads: threads.count(),
            lost_attestations: is_first && log.is_known_to_be_lost(),
            is_disk_old: self.reopened.record.is_old && is_first
                || lacks_attestation(committee, epochs.is_empty(), signed, attested),
            reopened: self.reopened.record.running().map(|it| (it.epoch, it.generation())),
            mark,
            standing_word,
            word: self.shared.word.subscribe(),
            elsewhere: self.disks.elsewhere(),
            began_by: began_by.subscribe(),
            progress: self.progress.subscribe(),
        };
        let ordering = ordering::start(self.context.child("ordering"), config);
        let recent = self.shared.recent.subscribe();
        let prefetch = |context| feeds::prefetch(context, executor, recent, ordering.held);
        self.context.child("prefetch").spawn(prefetch);

        let mut events = Events::default();
        let task = ordering.task.abort_on_drop();
        events.add(async move {
            match task.join().await? {
                ordering::Error::Forked(fork) => Ok(Event::Forked(Incident::ForkOfCuts(fork))),
                error => Err(error.into()),
            }
        });
        let signer_event = move |event| Event::Signer(epoch, event);
        events.add_watch(ordering.agenda, move |agenda| Event::Agenda(epoch, agenda));
        let status = ordering.status;
        events.add_watch(status.clone(), move |status| signer_event(SignerEvent::Ordering(status)));
        events.add_stream(stream::unfold(inbox, move |inbox| async move {
            inbox.ready(Channel::Attestations).await;
            let waiting = std::iter::from_fn(|| inbox.try_recv(Channel::Attestations));
            let messages = waiting.take(MESSAGES_AT_ONCE).collect();
            Some((signer_event(SignerEvent::Messages(messages)), inbox))
        }));
        let events = self.events.add_group(events);
        epochs.insert(epoch, OpenEpoch { outbox, table, status, events });
    }

    pub(super) fn perform_signing(&mut self, epoch: Epoch, effect: SignerEffect) {
        let Signing { log, epochs, .. } =
            self.signing.as_mut().expect("only `start_signing` gives the replica a signer");
        let OpenEpoch { outbox, .. } = &epochs[&epoch];
        match effect {
            SignerEffect::Broadcast(message) => message.send(&**outbox, To::All),
            SignerEffect::Send(to, message) => message.send(&**outbox, To::One(to)),
            SignerEffect::Sync(attestations) => {
                let (sender, synced) = oneshot::channel();
                log.append(&attestations, move || _ = sender.send(()));
                let mark = self.config.mark.clone();
                self.events.add(async move {
                    // If the log has failed, its writer reports why.
                    let Ok(()) = synced.await else { return pending().await };
                    if let Some(newest) = attestations.iter().map(|it| it.tick).max() {
                        mark.handle_attested(newest.max(mark.attested()));
                    }
                    Ok(Event::Signer(epoch, SignerEvent::Synced(attestations)))
                });
            }
            SignerEffect::Assemble(assembly) => {
                let founding = self.config.founding.clone();
                let sum = blocking(&self.context, move || assembly.run(&founding));
                self.events.add(async move {
                    Ok(Event::Signer(epoch, SignerEvent::Assembled(sum.await?)))
                });
            }
            SignerEffect::Add(addition) => {
                let founding = self.config.founding.clone();
                let sum = blocking(&self.context, move || addition.run(&founding));
                self.events
                    .add(async move { Ok(Event::Signer(epoch, SignerEvent::Added(sum.await?))) });
            }
        }
    }
}

/// Only a leaver may hold its epoch's last ticks, or only a newcomer. So a stopped witness that lacks them
/// asks the two committees in turn, each time for twice as long.
fn is_leavers_turn(lacked_for: Duration) -> bool {
    (lacked_for.as_secs() / 4 + 1).ilog2() % 2 == 1
}

/// Whether this epoch's log is old, since the key has `signed` a tick after the newest `attested` on the disk.
fn lacks_attestation(committee: &Committee, is_oldest: bool, signed: Tick, attested: Tick) -> bool {
    // A later epoch follows the oldest. But once it has begun, the
    // oldest may have no log left to say so, or may end before it has read that.
    signed > attested && (is_oldest || signed >= committee.first_tick())
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_stopped_witness_that_lacks_the_base_asks_each_committee_in_ever_longer_turns() {
        let is_turn = |s| is_leavers_turn(Duration::from_secs(s));
        let changes = (1..200).filter(|&s| is_turn(s) != is_turn(s - 1));
        assert_eq!((is_turn(0), Vec::from_iter(changes)), (false, vec![4, 12, 28, 60, 124]));
    }

    #[test]
    fn the_epoch_of_a_forgotten_attestation_is_told_of_it_although_an_earlier_one_is_open() {
        let mut world = TestCommittee::of(4);
        world.hand_over(3, Tick(300));
        let told = |marked, attested| {
            let open = world.founding.committees.iter().enumerate();
            Vec::from_iter(
                open.map(|(at, it)| lacks_attestation(it, at == 0, Tick(marked), Tick(attested))),
            )
        };
        assert_eq!([told(310, 310), told(299, 298)], [[false, false], [true, false]]);
        assert_eq!(told(310, 309), [true, true]);
    }
}
