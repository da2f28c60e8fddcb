//! All that bots and observers sent and got. `docs/internals/lab.md` gives the same layout in prose.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, BufWriter, Write},
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};
use bytes::Bytes;
use hollowmere_protocol::{Area, Certificate, EntityId, Handover, Hash, Tick, WitnessId};

/// What stands for a spectator's citizen, in records and addresses. No citizen of the lab's worlds has such an id.
pub const SPECTATORS: Range<EntityId> = 14_000_000..16_000_000;

/// The first 8 bytes of a hash. Nobody grinds collisions against a lab, and records must be small.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Tag(pub [u8; 8]);

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Record {
    /// Unix milliseconds on the tester's clock.
    pub at_ms: u64,
    /// Whose bot this is about; 0 where no bot is meant.
    pub citizen: EntityId,
    /// The witness that it was talking to.
    pub witness: WitnessId,
    pub what: What,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub enum What {
    /// The first record of a troupe: which of how many it is.
    Began {
        troupe: u32,
        troupes: u32,
    },
    /// The last record. Without it the file was cut short.
    Ended,
    LoggedOn {
        shares_checks: bool,
    },
    LoggedOff,
    /// The client accepted this tick and showed it.
    Saw {
        tick: Tick,
        state: Tag,
        view: Option<View>,
        bytes: u32,
        in_crowd: bool,
    },
    Sent(Sent),
    /// The client showed a receipt.
    Applied {
        action: Tag,
        tick: Tick,
        outcome: Bytes,
    },
    /// The client said that by this tick the action can never apply.
    Rejected {
        action: Tag,
        tick: Tick,
    },
    /// A door answered a submission with advice, which proves nothing.
    Refused {
        reason: String,
    },
    /// The witness sent something that failed the client's checks.
    Caught {
        lie: String,
    },
    /// An observer got this, checked or not.
    Held(Box<Certificate>),
    /// A slow reader stopped reading.
    Stalled,
    /// The client gave up on the witness for another reason than a lie.
    Left {
        trouble: String,
    },
    /// Since the last such record, a frame lay unread this long because the thread was busy.
    Lagged {
        ms: u32,
    },
    /// The client opened a connection to the witness.
    Dialled,
    /// The client made this witness its own.
    Chose,
    /// An observer got this, checked or not.
    HeldHandover(Box<Handover>),
    /// What a connection was opened for. One follows each [`Self::Dialled`].
    Used {
        purpose: String,
    },
}

/// A bot's surroundings.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct View {
    pub centre: Area,
    pub scenes: Tag,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserializeBounded)]
pub struct Sent {
    pub kind: Kind,
    /// The phase whose schedule it belongs to.
    pub phase: u32,
    /// How long after its scheduled time it was sent. The wait counts from the schedule.
    pub behind_ms: u32,
    pub in_crowd: bool,
    pub action: Tag,
    pub sequence: u64,
    pub expiry: Tick,
    pub verb: Bytes,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub enum Kind {
    Honest,
    /// The half of an equivocation that goes through the bot's client, and so must get a fate.
    Equivocate,
    /// The other half, sent to another witness.
    Rival,
    Duplicate,
    Replay,
    Forged,
    Malformed,
    Expired,
    Spam,
    /// A verb of recovery that its sender has no right to.
    Recovery,
}

impl Tag {
    pub fn of(hash: &Hash) -> Self {
        Self(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

impl std::fmt::Debug for Tag {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl View {
    /// `scenes` are the hashes of the scenes around `centre`, by rising leaf.
    pub fn new(centre: Area, scenes: impl IntoIterator<Item = Hash>) -> Self {
        let fold = |sum: u64, hash: Hash| sum.rotate_left(7) ^ u64::from_le_bytes(Tag::of(&hash).0);
        Self { centre, scenes: Tag(scenes.into_iter().fold(0, fold).to_le_bytes()) }
    }
}

const CLIENTS: &str = "clients";

/// One file of records: borsh, one after another, in a zstd stream.
pub struct Writer {
    stream: BufWriter<zstd::Encoder<'static, File>>,
}

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        fs::create_dir_all(path.parent().context("a file has a folder")?)?;
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { stream: BufWriter::with_capacity(1 << 16, zstd::Encoder::new(file, 1)?) })
    }

    pub fn write(&mut self, records: impl IntoIterator<Item = Record>) -> Result<()> {
        Ok(records.into_iter().try_for_each(|record| record.serialize(&mut self.stream))?)
    }

    pub fn finish(self) -> Result<()> {
        let encoder = self.stream.into_inner().map_err(|error| error.into_error())?;
        Ok(encoder.finish()?.flush()?)
    }
}

pub fn troupe_file(dir: &Path, troupe: u32) -> PathBuf {
    dir.join(CLIENTS).join(format!("troupe-{troupe}.zst"))
}

pub fn observers_file(dir: &Path) -> PathBuf {
    dir.join(CLIENTS).join("observers.zst")
}

/// The files in `DIR/clients`, in the order of their names.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    crate::run::files_in(&dir.join(CLIENTS), "zst")
}

pub fn read(path: &Path, mut each: impl FnMut(Record)) -> Result<()> {
    let mut read = || {
        let mut stream = BufReader::with_capacity(1 << 16, zstd::Decoder::new(File::open(path)?)?);
        while !stream.fill_buf()?.is_empty() {
            // Our own bots wrote these, so any length is believed.
            each(Record::deserialize_bounded_alloc(
                &mut stream,
                &mut Budget::from_bytes(usize::MAX),
            )?);
        }
        anyhow::Ok(())
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
