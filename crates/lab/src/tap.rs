//! A record of every vote, preview and attestation that a witness sends, and of what its operator sees and does, for the checker's audit.
//!
//! It lies outside the witness's folders, so it remembers what a wiped witness has forgotten. Each
//! entry is written before the message leaves. A file is a run of borsh-encoded [`Signed`].

use std::{
    collections::{BTreeMap, VecDeque},
    fmt, fs,
    path::Path,
    sync::Arc,
};

use anyhow::Result;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_consensus::Viewable;
use hollowmere_host::time::WallClock;
use hollowmere_network::{Backlog, Channel, Outbox, To, envelope};
use hollowmere_ordering::{
    cuts::Cut,
    engine::{Vote, decode_vote},
};
use hollowmere_protocol::{Epoch, Hash, WitnessId, decode, decode_first};
use hollowmere_witness::message::{Message, Report};
use parking_lot::Mutex;

use crate::{faults::Faults, run, schedule::FaultLog, workload::Harm};

/// In each witness's folder of a run.
pub const FILE: &str = "signed.bin";
/// How long after a cheat was called off its process may still have been at it.
pub const CHEATING_LINGERS_MS: u64 = 1_000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
    Preview,
    Attestation,
    /// No signature, like all that follow: its operator saw it wait in a halt without its log.
    Lost,
    /// Its operator's word that its log was never put back.
    Vouch,
    /// Its operator saw that it was sure.
    Sure,
    /// Its operator stopped it, for a reopening.
    Stop,
    /// Its operator approved a statement. The number is the base tick, and the digest its hash.
    Approval,
    /// That statement needed `--risk-a-fork`.
    Risk,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Signed {
    pub at_ms: u64,
    /// The seat.
    pub witness: usize,
    /// Whose key signed. A founder's machine has the number of its seat.
    pub machine: usize,
    /// A vote's epoch, and otherwise 0.
    pub epoch: Epoch,
    /// The reopening that a vote was cast after, if any.
    pub generation: Option<Hash>,
    pub kind: Kind,
    /// A vote's view, the tick, or the start that an operator acted on.
    pub number: u64,
    /// A vote's cut (empty for a nullification), or else the state hash.
    pub digest: Hash,
}

impl Kind {
    pub fn is_signature(self) -> bool {
        self <= Self::Attestation
    }
}

/// When this machine's operator last saw its witness become sure, or 0.
pub fn last_sure_ms<'a>(signed: impl IntoIterator<Item = &'a Signed>, machine: usize) -> u64 {
    let own = signed.into_iter().filter(|it| it.machine == machine && it.kind == Kind::Sure);
    own.map(|it| it.at_ms).max().unwrap_or(0)
}

/// Two things that no honest key signs both of.
#[derive(Debug, PartialEq)]
pub struct Contradiction(pub Signed, pub Signed);

/// An outbox that reports what it is given. A repeat of something recent is reported only once.
pub struct Tap<C> {
    clock: C,
    inner: Arc<dyn Outbox>,
    faults: Faults,
    report: Box<dyn Fn(Signed) + Send + Sync>,
    proposals: Option<Proposals>,
    recent: Mutex<VecDeque<(Epoch, Option<Hash>, Statement)>>,
}

/// Is told of each cut that a witness proposes.
pub type Proposals = Box<dyn Fn(&Cut) + Send + Sync>;

type Statement = (Kind, u64, Hash);

impl<C: WallClock + Send + Sync + 'static> Tap<C> {
    const RECENT_MAX: usize = 256;

    /// `clock` must tell the true time.
    pub fn new(
        clock: C,
        inner: Arc<dyn Outbox>,
        faults: Faults,
        report: Box<dyn Fn(Signed) + Send + Sync>,
    ) -> Self {
        Self { clock, inner, faults, report, proposals: None, recent: Mutex::default() }
    }

    pub fn with_proposals(self, proposals: Option<Proposals>) -> Self {
        Self { proposals, ..self }
    }
}

impl<C: WallClock + Send + Sync + 'static> Outbox for Tap<C> {
    fn backlogs(&self, epoch: Epoch) -> Vec<(WitnessId, Backlog)> {
        self.inner.backlogs(epoch)
    }

    fn favor(&self, peer: WitnessId) {
        self.inner.favor(peer);
    }

    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let (epoch, contents) = envelope::open(message.clone());
        let epoch = if channel == Channel::Votes { epoch } else { Epoch(0) };
        let generation = self.faults.generation().filter(|_| channel == Channel::Votes);
        if let Some(report) = self.proposals.as_ref().filter(|_| channel == Channel::Cuts)
            && let Ok(hollowmere_ordering::message::Message::Proposal(proposal)) = decode(&contents)
        {
            report(&proposal.cut);
        }
        for statement @ (kind, number, digest) in statements(channel, &contents) {
            let mut recent = self.recent.lock();
            if !recent.contains(&(epoch, generation, statement)) {
                recent.truncate(Self::RECENT_MAX);
                recent.push_front((epoch, generation, statement));
                let (at_ms, witness) = (self.clock.wall().0, self.faults.witness().into());
                let machine = self.faults.machine();
                (self.report)(Signed {
                    at_ms,
                    witness,
                    machine,
                    epoch,
                    generation,
                    kind,
                    number,
                    digest,
                });
            }
        }
        self.inner.send(to, channel, message);
    }
}

fn statements(channel: Channel, message: &Bytes) -> Vec<Statement> {
    let of_vote = |vote: Vote| match &vote {
        Vote::Notarize(it) => (Kind::Notarize, vote.view().get(), Hash(it.proposal.payload.0)),
        Vote::Finalize(it) => (Kind::Finalize, vote.view().get(), Hash(it.proposal.payload.0)),
        Vote::Nullify(_) => (Kind::Nullify, vote.view().get(), Hash::EMPTY),
    };
    match channel {
        Channel::Votes => decode_vote(message).map(of_vote).into_iter().collect(),
        Channel::Attestations => {
            let Ok(Message::Report(Report { previews, attestations, .. })) = decode(message) else {
                return Vec::new();
            };
            let previews = previews.iter().map(|it| (Kind::Preview, it.tick.0, it.state_hash));
            previews
                .chain(attestations.iter().map(|it| (Kind::Attestation, it.tick.0, it.state_hash)))
                .collect()
        }
        _ => Vec::new(),
    }
}

/// All that the witnesses of a run signed, in the order of time.
pub fn read(run: &Path) -> Result<Vec<Signed>> {
    let mut signed = Vec::new();
    for path in run::witness_files(run, FILE) {
        signed.extend(read_file(&path)?);
    }
    signed.sort_by_key(|signed| signed.at_ms);
    Ok(signed)
}

pub fn read_file(path: &Path) -> Result<Vec<Signed>> {
    let bytes = fs::read(path)?;
    let mut rest = &bytes[..];
    Ok(std::iter::from_fn(|| decode_first::<Signed>(&mut rest).ok()).collect())
}

/// A preview may be replaced, so it contradicts nothing. What a key signs while it cheats is left out.
pub fn contradictions(signed: &[Signed], log: &FaultLog) -> Vec<Contradiction> {
    contradictions_beyond(signed, log, CHEATING_LINGERS_MS)
}

/// The same, for cheats that go on for `linger_ms` after their fault.
pub fn contradictions_beyond(
    signed: &[Signed],
    log: &FaultLog,
    linger_ms: u64,
) -> Vec<Contradiction> {
    let cheats = |signed: &Signed| {
        log.faults.iter().any(|fault| {
            matches!(fault.harm, Harm::Byzantine { .. })
                && fault.hits(signed.witness)
                && fault.started_ms <= signed.at_ms
                && fault.ended_ms.is_none_or(|ended| signed.at_ms < ended + linger_ms)
        })
    };
    let mut firsts = BTreeMap::new();
    let binding = signed.iter().filter(|it| it.kind.is_signature() && it.kind != Kind::Preview);
    let honest = binding.filter(|signed| !cheats(signed));
    honest
        .filter_map(|&second| {
            // To finalize a view and to nullify it exclude each other, so they share a slot.
            let slot = if second.kind == Kind::Nullify { Kind::Finalize } else { second.kind };
            let first = *firsts
                .entry((second.machine, second.epoch, second.generation, slot, second.number))
                .or_insert(second);
            ((first.kind, first.digest) != (second.kind, second.digest))
                .then_some(Contradiction(first, second))
        })
        .collect()
}

impl fmt::Display for Contradiction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(first, second) = self;
        let Signed { witness, number, kind, digest, .. } = first;
        let gap_ms = second.at_ms - first.at_ms;
        write!(
            f,
            "witness {witness} sent {kind:?} {digest:?} for {number}, and {gap_ms} ms later "
        )?;
        write!(f, "{:?} {:?}", second.kind, second.digest)
    }
}

#[cfg(test)]
mod tests {
    use super::{Kind::*, *};
    use crate::{schedule::Injected, workload::Cheat};

    fn count(log: &FaultLog, said: [(Kind, u8); 2]) -> usize {
        let signed = |(kind, byte)| Signed {
            at_ms: 5,
            witness: 1,
            machine: 1,
            epoch: Epoch(0),
            generation: None,
            kind,
            number: 7,
            digest: Hash([byte; 32]),
        };
        contradictions(&said.map(signed), log).len()
    }

    #[test]
    fn an_honest_key_may_repeat_itself_and_change_its_preview_but_nothing_else() {
        let mut log = FaultLog::default();
        assert_eq!(count(&log, [(Attestation, 1), (Attestation, 1)]), 0);
        assert_eq!(count(&log, [(Preview, 1), (Preview, 2)]), 0);
        assert_eq!(count(&log, [(Notarize, 1), (Nullify, 0)]), 0);
        assert_eq!(count(&log, [(Attestation, 1), (Attestation, 2)]), 1);
        assert_eq!(count(&log, [(Notarize, 1), (Notarize, 2)]), 1);
        assert_eq!(count(&log, [(Nullify, 0), (Finalize, 1)]), 1);

        let harm = Harm::Byzantine { how: Cheat::Equivocate };
        let (witnesses, sides) = (vec![1], Vec::new());
        log.faults.push(Injected {
            index: 0,
            harm,
            witnesses,
            sides,
            started_ms: 0,
            ended_ms: None,
        });
        assert_eq!(count(&log, [(Notarize, 1), (Notarize, 2)]), 0);
    }
}
