//! What a witness keeps of reopenings in its log folder.

use super::statement::{Reopening, Statement};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_ordering::TICKS_AHEAD_MAX;
use hollowmere_protocol::{Domain, Epoch, Generation, Hash, Tick, WitnessId, decode, encode};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Record {
    pub is_stopped: bool,
    /// Whether a later record is known to be lost. The witness is then lost too, until it rejoins or enters.
    pub is_old: bool,
    /// Of the last statement that the witness signed.
    pub round: u64,
    /// That statement's base, which counts as attested.
    pub base: Option<(Tick, Hash)>,
    /// Those whose generations the witness has run, oldest first.
    pub reopenings: Vec<Reopening>,
}

impl Record {
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(self.checksum(), self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (checksum, record): (Hash, Self) = decode(bytes).ok()?;
        (checksum == record.checksum()).then_some(record)
    }

    fn checksum(&self) -> Hash {
        Domain::named("hollowmere/reopening/record/1").hash_encoded(self)
    }

    /// The statement of the generation that the witness runs.
    pub fn running(&self) -> Option<&Statement> {
        self.reopenings.last().map(|it| &it.statement)
    }

    /// Entering makes a witness sure, but tells it nothing of what its key attested before. So whoever
    /// a reopening did not count stays uncounted until all those ticks have certificates.
    pub fn bars(&self, seat_in: impl Fn(&Statement) -> Option<WitnessId>, certified: Tick) -> bool {
        self.running().is_some_and(|statement| {
            !seat_in(statement)
                .and_then(|seat| statement.member(seat))
                .is_some_and(|it| it.is_counted)
                && certified.since(statement.base) < TICKS_AHEAD_MAX
        })
    }

    /// The ordering logs that are needed no more. One that a reopening with holes has ended is kept, since
    /// its batches may be the last trace of those ticks.
    pub fn ended_logs(&self) -> Vec<(Epoch, Option<Generation>)> {
        let (mut ended, mut last) = (Vec::new(), None);
        for Reopening { statement, .. } in &self.reopenings {
            if statement.holes.is_empty() {
                ended.extend(last);
                if last.is_none_or(|(epoch, _)| epoch != statement.epoch) {
                    ended.push((statement.epoch, None));
                }
            }
            last = Some((statement.epoch, Some(statement.generation())));
        }
        ended
    }
}
