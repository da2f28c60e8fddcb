//! Certified states in the archive, from which a replay can start. This crate takes their parts for opaque.
//!
//! A state can be computed again from the ticks. So none is scrubbed or mended, and its reader checks it.

use crate::archive::{Archive, ArchiveError};
use crate::segment::MAGIC_BYTES;
use crate::serve::{ANSWER_BYTES_MAX, Answer, Form, Request};
use crate::{ARCHIVE_TIME_MAX, History, Shared};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_host::{Budget, Tasks};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{
    Certificate, Certified, Founding, Hash, Tick, WitnessId, decode, encode,
};
use std::{fs::File, time::Duration};

const FOLDER: &str = "states";
/// The file that is written last.
const HEAD: &str = "head";
const MAGIC: [u8; MAGIC_BYTES] = *b"HMSTATE1";
/// Far more than a part with the largest entity takes.
const PART_BYTES_MAX: usize = 256 << 20;
/// The witness keeps old entities in memory while it writes a state, so that goes faster than mending.
const MENDING_PACES: u64 = 4;
/// A public port refuses a caller who is over its budget.
const TRIES_MAX: usize = 10;
const TRY_PAUSE: Duration = Duration::from_secs(1);
const TRY_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct Head {
    magic: [u8; MAGIC_BYTES],
    certificate: Certificate,
    part_count: u32,
}

impl Head {
    /// Gives the count of parts too.
    fn verify(bytes: &[u8], founding: &Founding) -> Option<(Certified, u32)> {
        let head = decode::<Self>(bytes).ok().filter(|head| head.magic == MAGIC)?;
        Some((head.certificate.verify(founding).ok()?, head.part_count))
    }
}

/// A question about the state of some tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) enum Question {
    /// The head of the newest whole state that is no later than the tick.
    Head,
    /// As many bytes of a part as fit an answer.
    Part { number: u32, offset: u32 },
}

fn folder(world: &Hash, tick: Tick) -> String {
    format!("{FOLDER}/{tick:012}.{world:.8}")
}

fn part_name(world: &Hash, tick: Tick, number: u32) -> String {
    format!("{}/{number:08}.part", folder(world, tick))
}

impl Archive {
    /// The ticks of this world's states, whole or not, the newest first.
    pub(crate) async fn state_ticks(&self, world: &Hash) -> Result<Vec<Tick>, ArchiveError> {
        let tick = |name: String| {
            let tick = name.split_once('.')?.0.parse().ok()?;
            (folder(world, tick) == format!("{FOLDER}/{name}")).then_some(tick)
        };
        Ok(self.list_folders(FOLDER).await?.into_iter().rev().filter_map(tick).collect())
    }

    /// Removes from a folder the unfinished states that nobody is writing. One that stays is logged.
    pub async fn remove_abandoned_states(&self, world: &Hash) {
        if !self.is_folder() {
            return;
        }
        let warn = |error| tracing::warn!(%error, "an unfinished state may be left in the archive");
        for tick in self.state_ticks(world).await.map_err(warn).unwrap_or_default() {
            self.remove_if_abandoned(folder(world, tick), HEAD).await.unwrap_or_else(warn);
        }
    }

    async fn state_head(&self, world: &Hash, tick: Tick) -> Result<Option<Bytes>, ArchiveError> {
        self.get_file(&format!("{}/{HEAD}", folder(world, tick))).await
    }

    /// Unchecked. `None` if the state's head is absent or damaged.
    pub(crate) async fn state_certificate(
        &self,
        world: &Hash,
        tick: Tick,
    ) -> Result<Option<Certificate>, ArchiveError> {
        let head = self.state_head(world, tick).await?.and_then(|it| decode::<Head>(&it).ok());
        Ok(head.map(|head| head.certificate))
    }

    /// Empty if there is no such thing.
    async fn answer_on_state(
        &self,
        founding: &Founding,
        tick: Tick,
        question: Question,
    ) -> Result<Bytes, ArchiveError> {
        let world = &founding.id();
        if let Question::Part { number, offset } = question {
            let range = u64::from(offset)..u64::from(offset) + ANSWER_BYTES_MAX as u64;
            return self.get_file_range(&part_name(world, tick, number), range).await;
        }
        for tick in self.state_ticks(world).await?.into_iter().filter(|&it| it <= tick) {
            let Some(head) = self.state_head(world, tick).await? else { continue };
            // The asker could not tell which state is damaged, and so could ask for no earlier one.
            if Head::verify(&head, founding).is_some_and(|(certified, _)| certified.tick() == tick)
            {
                return Ok(head);
            }
            tracing::warn!(tick = tick.0, "an archived state's head is damaged; passing over it");
        }
        Ok(Bytes::new())
    }
}

impl Shared {
    /// The answer, and what it cost. A listing counts as a full answer, since a bucket charges for it.
    pub(crate) async fn answer_on_state(&self, tick: Tick, question: Question) -> (Answer, usize) {
        let (archive, founding) = (self.config.archive.clone(), self.config.founding.clone());
        let read =
            self.in_turn(async move { archive.answer_on_state(&founding, tick, question).await });
        let read = self.tasks.timeout(ARCHIVE_TIME_MAX, read).await.flatten().and_then(Result::ok);
        let cost = read
            .as_ref()
            .filter(|_| question != Question::Head)
            .map_or(ANSWER_BYTES_MAX, Bytes::len);
        (Answer { newest: Tick(0), pieces: 1, records: Vec::from_iter(read) }, cost)
    }
}

impl History {
    /// The tick of the newest whole state in the archive. Interrupted ones are removed, and in a
    /// bucket each later one counts as interrupted.
    pub async fn tidy_states(&self) -> Result<Option<Tick>, ArchiveError> {
        let (archive, world) = (&self.shared.config.archive, self.shared.config.founding.id());
        archive.remove_abandoned_states(&world).await;
        for tick in archive.state_ticks(&world).await? {
            if archive.state_head(&world, tick).await?.is_some() {
                return Ok(Some(tick));
            } else if !archive.is_folder() {
                archive.delete_folder(&folder(&world, tick)).await?;
            }
        }
        Ok(None)
    }

    pub fn write_state(&self, certified: &Certified) -> StateWriter<'_> {
        let pace = self.shared.config.mend_bytes_per_s.saturating_mul(MENDING_PACES);
        let head =
            Head { magic: MAGIC, certificate: certified.certificate().clone(), part_count: 0 };
        StateWriter { history: self, head, pace, budget: Budget::per_second(pace, 0), claim: None }
    }
}

/// The state counts only after [`StateWriter::finish`].
pub struct StateWriter<'a> {
    history: &'a History,
    head: Head,
    pace: u64,
    budget: Budget,
    /// Keeps the parts in a folder from being removed.
    claim: Option<File>,
}

impl StateWriter<'_> {
    /// Returns when the pace allows the next part.
    pub async fn push(&mut self, part: Vec<u8>) -> Result<(), ArchiveError> {
        let (header, cost) = (&self.head.certificate.header, part.len());
        let name = part_name(&header.world, header.tick, self.head.part_count);
        let archive = &self.history.shared.config.archive;
        if self.claim.is_none() {
            self.claim = archive.claim_folder(folder(&header.world, header.tick)).await?;
        }
        archive.check_room(cost as u64).await?;
        archive.put_file(&name, part.into()).await?;
        self.head.part_count += 1;
        self.history.shared.pay_at(self.pace, &mut self.budget, cost).await;
        Ok(())
    }

    pub async fn finish(self) -> Result<(), ArchiveError> {
        let header = &self.head.certificate.header;
        self.history.archive_record(header.tick).await;
        self.history.shared.put_chain(header.tick).await?;
        let name = format!("{}/{HEAD}", folder(&header.world, header.tick));
        self.history
            .shared
            .config
            .archive
            .put_file(&name, encode(&self.head).into())
            .await
            .map(drop)
    }
}

/// A place that may keep states. None is trusted.
#[derive(Clone)]
pub enum StateSource {
    Archive(Archive),
    Peer(Tasks, Peers, WitnessId),
}

#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error("the node does not answer")]
    Silent,
    #[error("the node gives a head that is damaged or false")]
    Head,
    #[error("part {0} is missing or too large")]
    Part(u32),
}

/// A state whose certificate is valid. Its parts may still be false.
pub struct ArchivedState {
    pub certified: Certified,
    pub part_count: u32,
    pub source: StateSource,
}

impl StateSource {
    /// The newest state with a valid certificate that is no later than `tick`.
    pub async fn newest_by(
        &self,
        founding: &Founding,
        tick: Tick,
    ) -> Result<Option<ArchivedState>, StateError> {
        let head = self.ask(founding, tick, Question::Head).await?;
        if head.is_empty() {
            return Ok(None);
        }
        let head = Head::verify(&head, founding).filter(|(certified, _)| certified.tick() <= tick);
        let (certified, part_count) = head.ok_or(StateError::Head)?;
        Ok(Some(ArchivedState { certified, part_count, source: self.clone() }))
    }

    async fn ask(
        &self,
        founding: &Founding,
        tick: Tick,
        question: Question,
    ) -> Result<Bytes, StateError> {
        let (tasks, peers, &peer) = match self {
            Self::Archive(archive) => {
                return Ok(archive.answer_on_state(founding, tick, question).await?);
            }
            Self::Peer(tasks, peers, peer) => (tasks, peers, peer),
        };
        let request = Request { from: tick, count: 1, piece: 0, wait: false };
        let request = Bytes::from(encode(&(request, Form::State(question))));
        for _ in 0..if question == Question::Head { 1 } else { TRIES_MAX } {
            let answer =
                tasks.timeout(TRY_TIME_MAX, peers.ask(peer, Topic::History, request.clone()));
            let answer = answer.await.flatten().and_then(|it| decode::<Answer>(&it).ok());
            if let Some(bytes) = answer.and_then(|mut it| it.records.pop()) {
                return Ok(bytes);
            }
            tasks.sleep(TRY_PAUSE).await;
        }
        Err(StateError::Silent)
    }
}

impl ArchivedState {
    pub async fn part(&self, founding: &Founding, number: u32) -> Result<Vec<u8>, StateError> {
        let (header, mut part) = (&self.certified.header, Vec::new());
        loop {
            let question = Question::Part { number, offset: part.len() as u32 };
            let bytes = self.source.ask(founding, header.tick, question).await?;
            part.extend_from_slice(&bytes);
            if !(1..=PART_BYTES_MAX).contains(&part.len()) {
                return Err(StateError::Part(number));
            } else if bytes.len() < ANSWER_BYTES_MAX {
                return Ok(part);
            }
        }
    }
}
