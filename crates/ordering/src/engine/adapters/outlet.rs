//! Where all that the engine says waits for the disk, so that the engine itself never does.
//!
//! An engine that stood still in each sync would need four in a row for a view. On a slow disk its
//! queue would then grow without end, unseen until a quorum needs it. Here it keeps pace with the world,
//! and one sync covers whatever it has written meanwhile.
//!
//! Outputs leave in the engine's order, by three rules:
//!
//! - A vote waits for a sync that began after it was journaled, so no start can forget it.
//! - A finalization is reported after such a sync too, so no log ends before a tick that was attested.
//! - Anything else waits only for what came before it. The engine counts its own vote at once, so a
//!   quorum may hold one that is not synced yet. A quorum that a crash forgets is learned again.

use super::{Links, Report};
use bytes::Bytes;
use hollowmere_network::{Channel, To};
use std::{collections::VecDeque, sync::Arc};

/// Peers can ask for quorums while the disk hangs. The engine repeats what matters, or is asked again.
const MESSAGES_HELD_MAX: usize = 1024;

pub enum Output {
    Vote(Bytes),
    Message(Vec<To>, Channel, Bytes),
    Report(Report),
}

/// For each sync that was asked for, oldest first: the outputs that leave at its end.
#[derive(Default)]
pub struct Held(VecDeque<Vec<Output>>);

impl Held {
    /// The engine repeats a vote to nullify for as long as its view lasts.
    fn has_vote(&self, vote: &Bytes) -> bool {
        self.0.iter().flatten().any(|it| matches!(it, Output::Vote(held) if held == vote))
    }

    fn is_full(&self) -> bool {
        self.0.iter().map(Vec::len).sum::<usize>() >= MESSAGES_HELD_MAX
    }
}

impl Links {
    /// For the engine's start: a quorum may hold a vote that was read from the log, and not yet from the disk.
    pub fn hold_until_synced(&self) {
        self.after_new_sync(&mut self.0.held.lock(), Vec::new());
    }

    pub(super) fn put_out(&self, output: Output) {
        let held = &mut *self.0.held.lock();
        match &output {
            Output::Vote(vote) if held.has_vote(vote) => {}
            Output::Message(..) if held.is_full() => {}
            Output::Vote(_) | Output::Report(Report::Final(_)) => {
                self.after_new_sync(held, vec![output]);
            }
            Output::Message(..) | Output::Report(_) => match held.0.back_mut() {
                Some(last) => last.push(output),
                None => self.release(output),
            },
        }
    }

    fn after_new_sync(&self, held: &mut Held, outputs: Vec<Output>) {
        held.0.push_back(outputs);
        // A log that has failed keeps its waiters, and the links keep the log.
        let links = Arc::downgrade(&self.0);
        self.0.journal.after_sync(move || {
            let Some(links) = links.upgrade().map(Links) else { return };
            // Locked to the end, so that nothing newer can pass.
            let mut held = links.0.held.lock();
            let outputs = held.0.pop_front().expect("the log calls back once for each, in order");
            outputs.into_iter().for_each(|output| links.release(output));
        });
    }

    fn release(&self, output: Output) {
        match output {
            Output::Vote(vote) => {
                if self.gate().handle_own(vote.clone()) {
                    self.echo(self.0.me, &vote);
                }
            }
            Output::Message(to, channel, message) => {
                to.into_iter().for_each(|to| self.0.outbox.send(to, channel, message.clone()));
            }
            Output::Report(report) => _ = self.0.reports.send(report),
        }
    }
}
