//! The I/O that a witness has and a follower lacks: ordering, links to the other witnesses, and the
//! log of attestations.

use super::{Driver, Error, attestation_log::AttestationLog, blocking, events::Events, feeds};
use crate::{
    Config, Role,
    attester::Attester,
    epochs::Tenure,
    message::Message,
    replica::{ANSWER_INTERVAL, Event, Incident, Signer, SignerEffect, SignerEvent},
};
use futures::{
    future::join_all,
    stream::{self, AbortHandle},
};
use hollowmere_host::{Runtime, time, watch};
use hollowmere_network::{Asker, Channel, Inbox, Outbox, PeerTable, To, envelope::InEpoch};
use hollowmere_ordering::{self as ordering, Mark, RollCall};
use hollowmere_protocol::{Committee, Epoch, Tick, decode, keys::WitnessKey};
use std::{collections::BTreeMap, future::pending, sync::Arc};
use tokio::sync::{mpsc, oneshot};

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
}

/// Each epoch has its own ordering, links and table of peers.
struct OpenEpoch {
    outbox: Arc<dyn Outbox>,
    table: PeerTable,
    /// If it is full, the roll call is repeated.
    roll_call: mpsc::Sender<RollCall>,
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
        let (log, log_writer) = AttestationLog::open(self.context.child("attestations")).await?;
        self.events.add(async { Err(Error::Log(log_writer.await?)) });
        let nonce = self.context.next_u64();
        let epochs = BTreeMap::new();
        self.signing = Some(Signing { log, key, nonce, outbox, inbox, asker, epochs });
        self.follow_chain().await
    }

    /// Starts these epochs if they are new, and ends all others.
    pub(super) fn take_part_in(&mut self, committees: &[Arc<Committee>]) {
        let signing = self.signing.as_mut().expect("it is a witness");
        let certified = self.config.founding.committees.at(self.replica.certified_tip());
        signing.asker.handle_certified(certified.epoch());
        let wanted = committees.iter().map(|committee| committee.epoch());
        if wanted.clone().eq(signing.epochs.keys().copied()) {
            return;
        }
        let oldest = committees[0].epoch();
        signing.inbox.sort(wanted);
        signing.asker.handle_epoch(&self.config.founding.committees, oldest);
        // A start after a disk's failure keeps what is known of the peers.
        let is_first = signing.epochs.is_empty();
        let mut table = is_first.then(|| self.peers.table().pinned());
        let kept = signing.epochs.split_off(&oldest);
        for (epoch, ended) in std::mem::replace(&mut signing.epochs, kept) {
            ended.events.abort();
            self.replica.stop_signing(epoch);
        }
        for committee in committees {
            self.start_epoch(committee, table.take().unwrap_or_default(), is_first);
        }
        let signing = self.signing.as_ref().expect("it is a witness");
        self.peers.table().redirect(&signing.epochs[&oldest].table);
    }

    /// `is_first` if the epoch is open from the start of this run.
    fn start_epoch(&mut self, committee: &Arc<Committee>, table: PeerTable, is_first: bool) {
        let Config { founding, executor, threads, mark, is_log_copied, .. } = self.config.clone();
        let Signing { log, key, nonce, outbox, inbox, epochs, .. } =
            self.signing.as_mut().expect("it is a witness");
        let epoch = committee.epoch();
        if epochs.contains_key(&epoch) {
            return;
        }
        let mut attester = Attester::new(founding.clone(), committee.clone(), key.clone(), Tick(0));
        for &attestation in log.attestations() {
            attester.remember(attestation);
        }
        let signer =
            Signer::new(founding.clone(), attester, table.clone(), *nonce, threads.count());
        self.replica.start_signing(signer);

        let outbox: Arc<dyn Outbox> = Arc::new(InEpoch(epoch, outbox.clone()));
        let inbox = inbox.of_epoch(epoch);
        let attested = log.attestations().map(|it| it.tick).fold(self.history.newest(), Tick::max);
        let config = ordering::Config {
            founding,
            committee: committee.clone(),
            previous: epochs.values().next_back().map(|previous| previous.status.clone()),
            key: key.clone(),
            nonce: *nonce,
            outbox: outbox.clone(),
            inbox: inbox.clone(),
            peers: table.clone(),
            door: self.shared.door.clone(),
            threads: threads.count(),
            lost_attestations: is_first && log.is_known_to_be_lost(),
            lacks_attestation: lacks_attestation(committee, epochs.is_empty(), &mark, attested),
            mark,
            is_log_copied,
            outlived: self.outlived,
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
        let word = self.shared.word.subscribe();
        events.add_watch(word, move |word| signer_event(SignerEvent::Word(word)));
        events.add_stream(stream::unfold(inbox, move |inbox| async move {
            inbox.ready(Channel::Attestations).await;
            let waiting = std::iter::from_fn(|| inbox.try_recv(Channel::Attestations));
            let messages = waiting.take(MESSAGES_AT_ONCE).collect();
            Some((signer_event(SignerEvent::Messages(messages)), inbox))
        }));
        let events = self.events.add_group(events);
        epochs.insert(
            epoch,
            OpenEpoch { outbox, table, roll_call: ordering.roll_call, status, events },
        );
    }

    pub(super) fn perform_signing(&mut self, epoch: Epoch, effect: SignerEffect) {
        let Signing { log, epochs, .. } =
            self.signing.as_mut().expect("only `start_signing` gives the replica a signer");
        let OpenEpoch { outbox, roll_call, .. } = &epochs[&epoch];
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
                        mark.handle_attested(newest);
                    }
                    Ok(Event::Signer(epoch, SignerEvent::Synced(attestations)))
                });
            }
            SignerEffect::Remember(attestations) => log.append(&attestations, || ()),
            SignerEffect::Assemble(assembly) => {
                let founding = self.config.founding.clone();
                let sum = blocking(&self.context, move || assembly.run(&founding));
                self.events.add(async move {
                    Ok(Event::Signer(epoch, SignerEvent::Assembled(sum.await?)))
                });
            }
            SignerEffect::AnswerRollCall { to, nonce, attestations } => {
                let outbox = outbox.clone();
                let reply = Box::new(move |votes| {
                    Message::RollCallAnswer { nonce, votes, attestations }
                        .send(&*outbox, To::One(to));
                });
                let _ = roll_call.try_send(RollCall::Asked { peer: to, reply });
            }
            SignerEffect::JudgeVotes(peer, seen) => {
                let _ = roll_call.try_send(RollCall::Answered { peer, seen });
            }
        }
    }
}

/// Whether this epoch's log is old, since the mark names a tick after the newest `attested` on the disk.
fn lacks_attestation(committee: &Committee, is_oldest: bool, mark: &Mark, attested: Tick) -> bool {
    // A later epoch follows the oldest, also in ceasing to count as old. But once it has begun, the
    // oldest may have no log left to say so, or may end before it has read that.
    mark.attested() > attested && (is_oldest || mark.attested() >= committee.first_tick())
}

/// For the time between a disk's failure and the next start. It writes nothing, and never returns.
///
/// In a halted world a witness that lost its log waits to hear from everybody, if only that they
/// vouch for nothing. So one whose disk is full still says what its next start would say first.
pub async fn stand_by(context: impl Runtime, config: &Config, outlived: Tick) {
    if let Role::Witness { key, outbox, inbox } = &config.role
        && let Tenure::Seated(open) = Tenure::of(&key.ed25519().public(), &config.founding, Tick(0))
    {
        inbox.sort(open.iter().map(|committee| committee.epoch()));
        let outlived_in = |epoch| ordering::within_epoch(outlived, epoch, &config.founding);
        let answer = |committee: &Arc<Committee>| {
            let epoch = committee.epoch();
            let outbox = InEpoch(epoch, outbox.clone());
            Message::empty_report(&config.founding).send(&outbox, To::All);
            answer_from_disk(
                context.child("epoch"),
                committee.clone(),
                key,
                (&config.mark, config.is_log_copied, outlived_in(epoch)),
                outbox,
                inbox.of_epoch(epoch),
            )
        };
        join_all(open.iter().map(answer)).await;
    }
    pending().await
}

async fn answer_from_disk(
    mut context: impl Runtime,
    committee: Arc<Committee>,
    key: &WitnessKey,
    (mark, is_log_copied, outlived): (&Mark, bool, Tick),
    outbox: InEpoch,
    inbox: Inbox,
) {
    let (mut on_disk, mut answered_at) = (None, BTreeMap::new());
    loop {
        let (from, message) = inbox.recv(Channel::Attestations).await;
        let Ok(Message::RollCall { nonce, .. }) = decode(&message) else { continue };
        let now = time::instant(&context);
        if answered_at.get(&from).is_some_and(|&at| now < at + ANSWER_INTERVAL) {
            continue;
        }
        answered_at.insert(from, now);
        if on_disk.is_none() {
            let seen = ordering::seen_on_disk(
                &mut context,
                &committee,
                key,
                mark,
                is_log_copied,
                outlived,
            );
            on_disk = Some(seen.await);
        }
        if let Some(Ok(Some(votes))) = &on_disk {
            let (votes, attestations) = (votes.clone(), Vec::new());
            Message::RollCallAnswer { nonce, votes, attestations }.send(&outbox, To::One(from));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;
    use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
    use hollowmere_network::Deliver;
    use hollowmere_protocol::encode;
    use hollowmere_testing::TestCommittee;
    use parking_lot::Mutex;
    use std::time::Duration;

    #[test]
    fn the_epoch_of_a_forgotten_attestation_is_told_of_it_although_an_earlier_one_is_open() {
        let mut world = TestCommittee::of(4);
        world.hand_over(3, Tick(300));
        let told = |marked, attested| {
            let mark = Mark::default();
            mark.handle_attested(Tick(marked));
            let open = world.founding.committees.iter().enumerate();
            Vec::from_iter(
                open.map(|(at, it)| lacks_attestation(it, at == 0, &mark, Tick(attested))),
            )
        };
        assert_eq!([told(310, 310), told(299, 298)], [[false, false], [true, false]]);
        assert_eq!(told(310, 309), [true, true]);
    }

    #[derive(Default)]
    struct Sent(Mutex<Vec<To>>);

    impl Outbox for Sent {
        fn send(&self, to: To, _: Channel, _: Bytes) {
            self.0.lock().push(to);
        }
    }

    #[test]
    fn a_witness_whose_disk_is_full_gives_a_flood_of_roll_calls_ten_answers_a_second() {
        deterministic::Runner::default().start(|context| async move {
            let TestCommittee { founding, keys } = TestCommittee::of(4);
            let (sent, inbox, mark) = (Arc::new(Sent::default()), Inbox::new(4), Mark::default());
            let (committee, outbox) =
                (founding.committees.newest().clone(), InEpoch(Epoch(0), sent.clone()));
            let (child, disk) = (context.child("epoch"), (&mark, false, Tick(0)));
            let call = Message::RollCall { nonce: 1, needs_consent: false, needs_vouch: false };
            let flood = async {
                for from in [1; 100].into_iter().chain([2]) {
                    inbox.deliver(from, Channel::Attestations, encode(&call).into());
                    context.sleep(Duration::from_millis(5)).await;
                }
            };
            commonware_macros::select! {
                () = answer_from_disk(child, committee, &keys[0], disk, outbox, inbox.clone()) => {},
                () = flood => {},
            }
            let count = |peer| sent.0.lock().iter().filter(|&&to| to == To::One(peer)).count();
            assert!((4..=7).contains(&count(1)), "{} answers in half a second", count(1));
            assert_eq!(count(2), 1);
        });
    }
}
