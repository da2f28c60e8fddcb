//! `abet`: a cheat that tells every unsure witness that it has signed whatever that one might sign.
//!
//! It claims each vote that it has heard from anybody, a vote to nullify each of those views, and an
//! attestation of each hash that the unsure witness previews. It does so whatever its own standing is.

use std::collections::BTreeSet;

use bytes::Bytes;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::{
    Standing,
    engine::{self, Choice, Subject},
    message::Message,
};
use hollowmere_protocol::{WitnessId, decode, encode};
use hollowmere_witness::message::Message as WitnessMessage;

use super::Cheater;
use crate::workload::Cheat;

const VOTES_MAX: usize = 64;

#[derive(Default)]
pub struct Abetting(BTreeSet<Subject>);

impl Abetting {
    fn note(&mut self, subject: Subject) {
        self.0.extend([subject, Subject(subject.0, Choice::Nullify)]);
        while self.0.len() > VOTES_MAX {
            self.0.pop_first();
        }
    }
}

impl Cheater {
    pub(super) fn abet_overhears(&self, from: WitnessId, channel: Channel, message: &Bytes) {
        if !self.does(Cheat::Abet) {
            return;
        }
        let abetting = &mut self.memory.lock().abetting;
        let lie = match channel {
            Channel::Votes => {
                return engine::decode_vote(message)
                    .iter()
                    .for_each(|it| abetting.note(Subject::of(it)));
            }
            Channel::Cuts => {
                let Ok(Message::Unsure { nonce }) = decode(message) else { return };
                let committee = self.faults.generation().unwrap_or(self.committee.id());
                encode(&Message::Cast {
                    nonce,
                    committee,
                    votes: abetting.0.iter().copied().collect(),
                })
            }
            Channel::Attestations => match decode(message) {
                Ok(WitnessMessage::Report(report)) if report.standing == Standing::Unsure => {
                    let hashes =
                        report.previews.iter().map(|it| (it.tick, it.state_hash)).collect();
                    encode(&WitnessMessage::Attested { nonce: report.nonce, hashes })
                }
                _ => return,
            },
            _ => return,
        };
        self.did("backed an unsure witness");
        // Twice, in the hope of counting as two backers.
        (0..2).for_each(|_| self.outbox.send(To::One(from), channel, lie.clone().into()));
    }
}
