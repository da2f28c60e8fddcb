//! The I/O that a witness has and a follower lacks: ordering, links to the other witnesses, and the
//! log of attestations.

use super::{Driver, Error, attestation_log::AttestationLog, blocking, feeds};
use crate::{
    Config, Role,
    attester::Attester,
    message::Message,
    replica::{Event, Signer, SignerEffect, SignerEvent},
};
use futures::stream;
use hollowmere_host::Runtime;
use hollowmere_network::{Channel, Inbox, Outbox, To};
use hollowmere_ordering::{self as ordering, RollCall};
use hollowmere_protocol::{Tick, decode, keys::WitnessKey};
use std::{future::pending, sync::Arc};
use tokio::sync::{mpsc, oneshot};

/// So many messages are handled before any other event gets its turn.
const MESSAGES_AT_ONCE: usize = 64;

pub struct Signing {
    pub log: AttestationLog,
    outbox: Arc<dyn Outbox>,
    /// If it is full, the roll call is repeated.
    roll_call: mpsc::Sender<RollCall>,
}

impl<E: Runtime> Driver<E> {
    /// Starts ordering, and makes the replica a witness.
    pub(super) async fn start_signing(
        &mut self,
        key: WitnessKey,
        outbox: Arc<dyn Outbox>,
        inbox: Inbox,
    ) -> Result<(), Error> {
        let Config { founding, executor, threads, .. } = self.config.clone();
        let committee = founding.committees.newest().clone();
        let me = committee.witness_with(&key.ed25519().public()).expect("the key is a witness's");
        let (log, logged, log_writer) =
            AttestationLog::open(self.context.child("attestations")).await?;
        let mut attester = Attester::new(founding.clone(), me, key.clone(), Tick(0));
        for attestation in logged {
            attester.remember(attestation);
        }
        let nonce = self.context.next_u64();
        let table = self.peers.table().clone();
        let signer = Signer::new(founding.clone(), attester, table.clone(), nonce, threads.count());
        self.replica.start_signing(signer);

        let config = ordering::Config {
            founding,
            committee,
            key,
            nonce,
            outbox: outbox.clone(),
            inbox: inbox.clone(),
            peers: table,
            door: self.shared.door.clone(),
            threads: threads.count(),
            lost_attestations: log.is_known_to_be_lost(),
            progress: self.progress.subscribe(),
        };
        let ordering = ordering::start(self.context.child("ordering"), config);
        let recent = self.shared.recent.subscribe();
        let prefetch = |context| feeds::prefetch(context, executor, recent, ordering.held);
        self.context.child("prefetch").spawn(prefetch);

        let events = &mut self.events;
        events.add(async { Err(Error::Log(log_writer.await?)) });
        events.add(async { Err(ordering.task.await?.into()) });
        events.add_watch(ordering.agenda, Event::Agenda);
        events.add_watch(ordering.status, |status| Event::Signer(SignerEvent::Ordering(status)));
        let consent = self.shared.consent.subscribe();
        events.add_watch(consent, |nonce| Event::Signer(SignerEvent::Consent(nonce)));
        events.add_stream(stream::unfold(inbox, async |inbox| {
            inbox.ready(Channel::Attestations).await;
            let waiting = std::iter::from_fn(|| inbox.try_recv(Channel::Attestations));
            let messages = waiting.take(MESSAGES_AT_ONCE).collect();
            Some((Event::Signer(SignerEvent::Messages(messages)), inbox))
        }));
        self.signing = Some(Signing { log, outbox, roll_call: ordering.roll_call });
        Ok(())
    }

    pub(super) fn perform_signing(&mut self, effect: SignerEffect) {
        let Signing { log, outbox, roll_call } =
            self.signing.as_mut().expect("only `start_signing` gives the replica a signer");
        match effect {
            SignerEffect::Broadcast(message) => message.send(&**outbox, To::All),
            SignerEffect::Sync(attestations) => {
                let (sender, synced) = oneshot::channel();
                log.append(&attestations, move || _ = sender.send(()));
                self.events.add(async {
                    // If the log has failed, its writer reports why.
                    let Ok(()) = synced.await else { return pending().await };
                    Ok(Event::Signer(SignerEvent::Synced(attestations)))
                });
            }
            SignerEffect::Remember(attestations) => log.append(&attestations, || ()),
            SignerEffect::Assemble(assembly) => {
                let founding = self.config.founding.clone();
                let sum = blocking(&self.context, move || assembly.run(&founding));
                self.events.add(async { Ok(Event::Signer(SignerEvent::Assembled(sum.await?))) });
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

/// For the time between a disk's failure and the next start. It writes nothing, and never returns.
///
/// In a halted world a witness that lost its log waits to hear from everybody, if only that they
/// vouch for nothing. So one whose disk is full still says what its next start would say first.
pub async fn stand_by(mut context: impl Runtime, config: &Config) {
    let Role::Witness { key, outbox, inbox } = &config.role else { return pending().await };
    let founding = &config.founding;
    Message::empty_report(founding).send(&**outbox, To::All);
    let mut on_disk = None;
    loop {
        let (from, message) = inbox.recv(Channel::Attestations).await;
        let Ok(Message::RollCall { nonce, .. }) = decode(&message) else { continue };
        if on_disk.is_none() {
            on_disk =
                Some(ordering::seen_on_disk(&mut context, founding.committees.newest(), key).await);
        }
        if let Some(Ok(votes)) = &on_disk {
            let (votes, attestations) = (votes.clone(), Vec::new());
            Message::RollCallAnswer { nonce, votes, attestations }.send(&**outbox, To::One(from));
        }
    }
}
