//! Checks that no key signs against a certificate on one of its own disks, or one that it was shown.
//!
//! A machine's folders are searched byte by byte at each start and at each stop for a reopening, with
//! none of the witness's own readers. This rule holds even where operators accept the risk of a fork.
//!
//! | Signature | Goes against a certificate if |
//! | --- | --- |
//! | a vote | its cut was proposed later, and orders that tick or an earlier one anew |
//! | an attestation | its state is on another branch |
//! | a reopening's statement | its base is earlier, or on another branch |

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use hollowmere_ordering::cuts::Cut;
use hollowmere_protocol::{Certificate, Founding, Hash, Header, Tick, decode_first};
use hollowmere_witness::reopening::{Draft, Source};

use super::drive::Drive;
use crate::tap::{Kind, Signed};

/// Of each folder. The newest may be torn, and signatures are verified only when the run is over.
const CANDIDATES_MAX: usize = 4;

#[derive(Default)]
pub struct Holdings {
    holdings: Vec<Holding>,
    /// The parent of each certified state, of any branch.
    parents: BTreeMap<(Tick, Hash), Hash>,
    newest: Option<Certificate>,
    cuts: BTreeMap<Hash, Proposed>,
    /// By machine and hash: when it was signed, and its base.
    statements: BTreeMap<(usize, Hash), (u64, Tick, Hash)>,
}

struct Holding {
    machine: usize,
    source: Source,
    /// Newest first.
    candidates: Vec<Certificate>,
    span_ms: Range<u64>,
}

struct Proposed {
    at_ms: u64,
    parent: Hash,
    closed: Tick,
}

impl Holdings {
    pub fn search(&mut self, machine: usize, drive: &Drive, world: Hash, at_ms: u64) {
        self.release(machine, |source| source != Source::Shown, at_ms);
        for (source, files) in drive.contents() {
            let mut candidates =
                Vec::from_iter(files.iter().flat_map(|it| certificates(it, world)));
            candidates.sort_by_key(|it| std::cmp::Reverse(it.header.tick));
            candidates.truncate(CANDIDATES_MAX);
            self.holdings.push(Holding { machine, source, candidates, span_ms: at_ms..u64::MAX });
        }
    }

    /// The witness has confirmed to its operator that it keeps this certificate.
    pub fn handle_shown(&mut self, machine: usize, certificate: Certificate, at_ms: u64) {
        let (source, candidates) = (Source::Shown, vec![certificate]);
        self.holdings.push(Holding { machine, source, candidates, span_ms: at_ms..u64::MAX });
    }

    /// From now on a shown certificate binds only if a search finds it.
    pub fn handle_lost_folder(&mut self, machine: usize, at_ms: u64) {
        self.release(machine, |_| true, at_ms);
    }

    fn release(&mut self, machine: usize, is_released: fn(Source) -> bool, at_ms: u64) {
        for it in &mut self.holdings {
            if it.machine == machine && is_released(it.source) {
                it.span_ms.end = it.span_ms.end.min(at_ms);
            }
        }
    }

    pub fn handle_certified(&mut self, certificate: &Certificate) {
        let header = certificate.header;
        self.parents.insert((header.tick, header.state_hash()), header.previous);
        if self.newest.as_ref().is_none_or(|it| it.header.tick < header.tick) {
            self.newest = Some(certificate.clone());
        }
    }

    /// Every state that a witness has shown, by tick.
    pub fn certified(&self) -> Vec<(Tick, Hash)> {
        self.parents.keys().copied().collect()
    }

    /// The newest that any player may have.
    pub fn newest(&self) -> Option<Certificate> {
        self.newest.clone()
    }

    pub fn handle_proposal(&mut self, cut: &Cut, at_ms: u64) {
        let proposed = Proposed { at_ms, parent: cut.parent, closed: cut.closed };
        self.cuts.entry(cut.digest()).or_insert(proposed);
    }

    pub fn handle_statement(&mut self, machine: usize, draft: &Draft, at_ms: u64) {
        let signed = (at_ms, draft.base, draft.base_hash);
        self.statements.entry((machine, draft.hash)).or_insert(signed);
    }

    /// The first signature of each kind against each certificate that an honest machine held.
    pub fn breaches(
        &self,
        founding: &Founding,
        signed: &[Signed],
        is_honest: impl Fn(usize) -> bool,
    ) -> Vec<String> {
        let mut breaches = Vec::new();
        for holding in self.holdings.iter().filter(|it| is_honest(it.machine)) {
            let Holding { machine, source, candidates, .. } = holding;
            let Some(held) = candidates.iter().find_map(|it| it.clone().verify(founding).ok())
            else {
                continue;
            };
            let tick = held.tick();
            breaches.extend(self.against(holding, held.header, signed).map(|what| {
                format!("witness {machine} signed {what} against tick {tick} in its {source}")
            }));
        }
        breaches
    }

    fn against(
        &self,
        holding: &Holding,
        held: Header,
        signed: &[Signed],
    ) -> impl Iterator<Item = String> {
        let binds = |machine, at_ms| machine == holding.machine && holding.span_ms.contains(&at_ms);
        let branch = Branch::new(held, &self.parents);
        let statement = self.statements.iter().find_map(|(&(machine, _), &(at_ms, base, hash))| {
            (binds(machine, at_ms) && (base < held.tick || branch.excludes(base, hash)))
                .then(|| format!("a statement with the base {base}"))
        });
        let own = || signed.iter().filter(|it| binds(it.machine, it.at_ms));
        let orders_anew = |cut: &Proposed| {
            cut.at_ms >= holding.span_ms.start
                && self
                    .cuts
                    .get(&cut.parent)
                    .is_some_and(|it| it.closed < cut.closed.min(held.tick))
        };
        let vote = own()
            .filter(|it| matches!(it.kind, Kind::Notarize | Kind::Finalize))
            .find(|it| self.cuts.get(&it.digest).is_some_and(orders_anew))
            .map(|it| format!("a vote ({:?}) in view {}", it.kind, it.number));
        let attestation = own()
            .find(|it| it.kind == Kind::Attestation && branch.excludes(Tick(it.number), it.digest))
            .map(|it| format!("an attestation of tick {}", it.number));
        [statement, vote, attestation].into_iter().flatten()
    }
}

/// The states that lead to a certificate, and those that are known to have left that line.
struct Branch {
    line: BTreeMap<Tick, Hash>,
    foreign: BTreeSet<Hash>,
}

impl Branch {
    fn new(held: Header, parents: &BTreeMap<(Tick, Hash), Hash>) -> Self {
        let parent = |state: &(Tick, Hash)| parents.get(state).map(|&it| (state.0 - 1, it));
        let line = std::iter::successors(Some((held.tick - 1, held.previous)), parent);
        let line = line.chain([(held.tick, held.state_hash())]).collect();
        let mut branch = Self { line, foreign: BTreeSet::new() };
        for (&(tick, hash), &parent) in parents {
            if branch.excludes(tick - 1, parent) {
                branch.foreign.insert(hash);
            }
        }
        branch
    }

    fn excludes(&self, tick: Tick, hash: Hash) -> bool {
        self.line.get(&tick).is_some_and(|&own| own != hash) || self.foreign.contains(&hash)
    }
}

/// A certificate begins with the world's id, unless it is a whole file of JSON.
fn certificates(file: &[u8], world: Hash) -> impl Iterator<Item = Certificate> {
    let starts = memchr::memmem::find_iter(file, &world.0).into_owned();
    let found = starts.filter_map(|at| decode_first::<Certificate>(&mut &file[at..]).ok());
    // Other things begin with that id too, and have random bytes in the place of the tick.
    let is_plausible = |it: &Certificate| (1..1 << 32).contains(&it.header.tick.0);
    found.chain(serde_json::from_slice(file).ok()).filter(is_plausible)
}
