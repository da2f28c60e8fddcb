//! A batch as its owner sends it to all: with short numbers, and with each player's id and key
//! replaced by a slot in the lane's *dictionary*. The receiver rebuilds the very bytes that were
//! signed, so nothing else in ordering knows of this. A batch that is sent on request goes whole.
//!
//! A packed batch brings its new entries along, and says how many came before it. A receiver that
//! has missed some asks the owner for the dictionary, and keeps the batch until that comes. If it
//! never does, the batch was lost like any other. An owner that lies here has sent a false batch.

use super::{BATCHES_MAX, Batch};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::{Buf, Bytes};
use commonware_codec::{Copying, ReadExt, Write, varint::UInt};
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{EpochFounding, WitnessId, decode, decode_first, encode};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Begins every message of this module. A whole batch begins with a signature, and nobody can find
/// a valid one that begins so.
const MARK: [u8; 16] = *b"hollowmere/pack1";
/// A slot is given away only after so many batches have not used it.
const KEPT_BATCHES: u64 = 1024;
/// A new player's action with the longest numbers grows by a few bytes.
const PACKED_BYTES_MAX: usize = Batch::BYTES_MAX * 17 / 16;
/// Between two requests for a dictionary: a little over the usual round trip.
const ASK_GAP: Duration = Duration::from_millis(250);

/// An action's first bytes: the world's tag, the citizen and the key.
type Signer = [u8; 40];
const SIGNATURE_BYTES: usize = 64;

/// How far a dictionary has come.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
struct Version {
    /// The nonce of its owner's start.
    start: u64,
    batch_count: u64,
    /// Of all that were ever made.
    entry_count: u64,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Header {
    /// With the version before it. Then come the batch's head, and for each action: its slot, doubled,
    /// plus 1 if the signer follows; its sequence; its expiry, xor the last one; the verb's length; the
    /// verb; and the signature. Numbers are varints. Slot 0 serves signers for whom there is no room.
    Batch(Version),
    WantKeys,
    /// Then comes a list of slots and their signers.
    Keys(Version),
}

impl Header {
    fn begin(self) -> Vec<u8> {
        encode(&(MARK, self))
    }
}

/// Enough for a lane with four times its part of the players that fill the cap.
fn slots_max(founding: &EpochFounding) -> usize {
    (6 * founding.capacity().tick_work() / founding.size()).min(u16::MAX.into())
}

/// For this witness's own lane.
pub struct Packer {
    version: Version,
    /// Each signer's slot, and the batch that last used it.
    entries: BTreeMap<Signer, (u16, u64)>,
    /// The lowest last, since those take fewer bytes.
    free_slots: Vec<u16>,
    /// By peer: what it may have of dictionaries.
    budgets: Vec<Budget>,
    /// Of the recent batches, whole and packed. Older ones count less.
    recent_bytes: [u64; 2],
}

impl Packer {
    pub fn new(founding: &EpochFounding, start: u64) -> Self {
        let bytes_per_s = founding.capacity().served_bytes_per_s() as u64 / 8;
        Self {
            version: Version { start, ..Version::default() },
            entries: BTreeMap::new(),
            free_slots: (1..=slots_max(founding) as u16).rev().collect(),
            budgets: vec![Budget::per_second(bytes_per_s, 4 * bytes_per_s); founding.size()],
            recent_bytes: [1; 2],
        }
    }

    /// For a batch that this witness sealed. Every peer must be sent the result.
    pub fn pack(&mut self, batch: Bytes) -> Bytes {
        if batch.len() == Batch::HEAD_BYTES {
            return batch;
        }
        let packed = self.write(&batch).expect("a sealed batch is well formed");
        for (recent, bytes) in self.recent_bytes.iter_mut().zip([batch.len(), packed.len()]) {
            *recent = *recent * 3 / 4 + bytes as u64;
        }
        self.version.batch_count += 1;
        if self.version.batch_count.is_multiple_of(KEPT_BATCHES / 8) {
            let oldest = self.version.batch_count.saturating_sub(KEPT_BATCHES);
            let unused = self.entries.extract_if(.., |_, (_, used_in)| *used_in < oldest);
            self.free_slots.extend(unused.map(|(_, (slot, _))| slot));
            self.free_slots.sort_by(|one, other| other.cmp(one));
        }
        packed.into()
    }

    fn write(&mut self, mut batch: &[u8]) -> Option<Vec<u8>> {
        let mut packed = Header::Batch(self.version).begin();
        packed.reserve(batch.len());
        packed.extend_from_slice(batch.split_off(..Batch::HEAD_BYTES)?);
        let mut last_expiry = 0;
        while let Some((signer, rest)) = batch.split_first_chunk() {
            batch = rest;
            let (slot, is_new) = self.slot_of(signer);
            UInt(u32::from(slot) << 1 | u32::from(is_new)).write(&mut packed);
            if is_new {
                packed.extend_from_slice(signer);
            }
            UInt(batch.try_get_u64_le().ok()?).write(&mut packed);
            let expiry = batch.try_get_u64_le().ok()?;
            UInt(std::mem::replace(&mut last_expiry, expiry) ^ expiry).write(&mut packed);
            let verb_bytes = batch.try_get_u32_le().ok()?;
            UInt(verb_bytes).write(&mut packed);
            packed.extend_from_slice(batch.split_off(..verb_bytes as usize + SIGNATURE_BYTES)?);
        }
        Some(packed)
    }

    /// Also returns whether peers have yet to learn it.
    fn slot_of(&mut self, signer: &Signer) -> (u16, bool) {
        if let Some((slot, used_in)) = self.entries.get_mut(signer) {
            *used_in = self.version.batch_count;
            return (*slot, false);
        }
        let Some(slot) = self.free_slots.pop() else { return (0, true) };
        self.entries.insert(*signer, (slot, self.version.batch_count));
        self.version.entry_count += 1;
        (slot, true)
    }

    /// How many bytes of batches have lately been packed into so many.
    pub fn unpacked(&self, packed_bytes: usize) -> usize {
        let [whole, packed] = self.recent_bytes;
        (packed_bytes as u64 * whole.max(packed) / packed) as usize
    }

    /// The answer to [`Received::WantsKeys`], unless the peer has had too many.
    pub fn keys_for(&mut self, peer: WitnessId, now: Instant) -> Option<Bytes> {
        let budget = self.budgets.get_mut(usize::from(peer)).filter(|it| it.debt(now).is_zero())?;
        let entries = Vec::from_iter(self.entries.iter().map(|(signer, (slot, _))| (slot, signer)));
        let message = [Header::Keys(self.version).begin(), encode(&entries)].concat();
        budget.spend(message.len() as u64, now);
        Some(message.into())
    }
}

/// What a message on [`Channel::Batches`](hollowmere_network::Channel::Batches) amounts to.
#[derive(Debug, PartialEq, Eq)]
pub enum Received {
    /// Whole, and not checked in any way. A malformed message is passed on as it is.
    Batches(Vec<Bytes>),
    /// Send this request back.
    LacksKeys(Bytes),
    WantsKeys,
}

/// For all that one peer sends.
#[derive(Clone)]
pub struct Unpacker {
    version: Version,
    /// By slot.
    signers: Vec<Signer>,
    slots_max: usize,
    /// The packed batches that wait for the dictionary, oldest first.
    waiting: VecDeque<(Version, Bytes)>,
    next_ask_at: Instant,
}

impl Unpacker {
    pub fn new(founding: &EpochFounding) -> Self {
        let (version, signers, waiting, next_ask_at) = Default::default();
        Self { version, signers, slots_max: slots_max(founding), waiting, next_ask_at }
    }

    /// Whether the message is no whole batch, and so is about its sender's own lane.
    pub fn is_needed_for(message: &[u8]) -> bool {
        message.starts_with(&MARK)
    }

    /// For when the peer seems to have sent a false batch, in case the dictionary was at fault.
    pub fn forget(&mut self) {
        self.version = Version::default();
    }

    pub fn handle(&mut self, message: Bytes, now: Instant) -> Received {
        let mut rest = &message[..];
        let Ok((MARK, header)) = decode_first::<([u8; 16], Header)>(&mut rest) else {
            return Received::Batches(vec![message]);
        };
        let rest = message.slice_ref(rest);
        let batches = match header {
            Header::WantKeys => return Received::WantsKeys,
            Header::Keys(version) => self.handle_keys(version, &rest),
            Header::Batch(_) if rest.len() > PACKED_BYTES_MAX => None,
            Header::Batch(version) => {
                if version.entry_count == 0 && version.start != self.version.start {
                    self.version = version;
                }
                if !self.covers(version) {
                    return self.keep(version, rest, now);
                }
                self.unpack(version, &rest).map(|batch| vec![batch])
            }
        };
        Received::Batches(batches.unwrap_or_else(|| vec![message]))
    }

    /// Whether every slot that a batch of this version uses is known, and has not been given away since.
    fn covers(&self, version: Version) -> bool {
        version.start == self.version.start
            && version.entry_count <= self.version.entry_count
            && self.version.batch_count.saturating_sub(version.batch_count) < KEPT_BATCHES
    }

    fn keep(&mut self, version: Version, packed: Bytes, now: Instant) -> Received {
        if self.waiting.len() == BATCHES_MAX {
            self.waiting.pop_front();
        }
        self.waiting.push_back((version, packed));
        if now < self.next_ask_at {
            return Received::Batches(Vec::new());
        }
        self.next_ask_at = now + ASK_GAP;
        Received::LacksKeys(Header::WantKeys.begin().into())
    }

    fn handle_keys(&mut self, version: Version, entries: &[u8]) -> Option<Vec<Bytes>> {
        let mut batches = Vec::new();
        if self.waiting.is_empty() {
            return Some(batches);
        }
        for (slot, signer) in decode::<Vec<(u16, Signer)>>(entries).ok()? {
            *self.slot(slot.into())? = signer;
        }
        self.version = version;
        for (version, packed) in std::mem::take(&mut self.waiting) {
            if self.covers(version) {
                batches.push(self.unpack(version, &packed)?);
            }
        }
        Some(batches)
    }

    fn slot(&mut self, slot: usize) -> Option<&mut Signer> {
        if (self.signers.len()..=self.slots_max).contains(&slot) {
            self.signers.resize(slot + 1, [0; _]);
        }
        self.signers.get_mut(slot)
    }

    fn unpack(&mut self, version: Version, mut packed: &[u8]) -> Option<Bytes> {
        /// Nearly all have one or two bytes, for which the library's reader is several times slower.
        #[inline(always)]
        fn number(packed: &mut &[u8]) -> Option<u64> {
            let (number, rest) = match *packed {
                [low @ ..0x80, rest @ ..] => (u64::from(*low), rest),
                [low, high @ 1..0x80, rest @ ..] => {
                    (u64::from(low & 0x7f) | u64::from(*high) << 7, rest)
                }
                _ => {
                    let mut rest = Copying(packed);
                    (UInt::<u64>::read(&mut rest).ok()?.0, rest.0)
                }
            };
            *packed = rest;
            Some(number)
        }
        #[inline(always)]
        fn copy(packed: &mut &[u8], byte_count: usize, batch: &mut Vec<u8>) -> Option<()> {
            packed.split_off(..byte_count).map(|bytes| batch.extend_from_slice(bytes))
        }
        // The dictionary may be newer than the batch, and then has its entries already.
        let is_next = version.entry_count == self.version.entry_count;
        self.version.batch_count = self.version.batch_count.max(version.batch_count);
        let mut batch = Vec::with_capacity(Batch::BYTES_MAX.min(packed.len() * 15 / 8));
        copy(&mut packed, Batch::HEAD_BYTES, &mut batch)?;
        let mut expiry = 0;
        while !packed.is_empty() {
            let named = usize::try_from(number(&mut packed)?).ok()?;
            let (slot, is_new) = (named >> 1, named & 1 == 1);
            if is_new && is_next && slot > 0 {
                *self.slot(slot)? = *packed.first_chunk()?;
                self.version.entry_count = self.version.entry_count.checked_add(1)?;
            }
            if is_new {
                copy(&mut packed, size_of::<Signer>(), &mut batch)?;
            } else {
                batch.extend_from_slice(self.signers.get(slot)?);
            }
            batch.extend_from_slice(&number(&mut packed)?.to_le_bytes());
            expiry ^= number(&mut packed)?;
            batch.extend_from_slice(&expiry.to_le_bytes());
            let verb_bytes = u16::try_from(number(&mut packed)?).ok()?;
            batch.extend_from_slice(&u32::from(verb_bytes).to_le_bytes());
            copy(&mut packed, usize::from(verb_bytes) + SIGNATURE_BYTES, &mut batch)?;
        }
        Some(batch.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        lanes::{BatchBody, Head},
        testing::Scene,
    };
    use hollowmere_protocol::{Action, Tick};
    use std::ops::Range;

    struct Link {
        scene: Scene,
        packer: Packer,
        unpacker: Unpacker,
        now: Instant,
    }

    impl Link {
        fn new() -> Self {
            let scene = Scene::of(64);
            let (packer, unpacker) =
                (Packer::new(&scene.founding, 7), Unpacker::new(&scene.founding));
            Self { scene, packer, unpacker, now: Instant::default() }
        }

        /// A batch with one action of each citizen, whole and packed.
        fn seal(&mut self, citizens: Range<u32>) -> (Bytes, Bytes) {
            self.seal_as(citizens, |action| action.body.verb = vec![0; 7].into())
        }

        fn seal_as(&mut self, citizens: Range<u32>, change: fn(&mut Action)) -> (Bytes, Bytes) {
            let one = self.scene.batch(0, Head::default(), 1);
            let actions = citizens.map(|citizen| {
                let mut action = one.actions[0].clone();
                action.body.citizen = citizen;
                change(&mut action);
                action
            });
            let body = BatchBody { actions: actions.collect(), ..BatchBody::clone(&one) };
            let whole = Bytes::from([&one.bytes[..SIGNATURE_BYTES], &encode(&body)].concat());
            (whole.clone(), self.packer.pack(whole))
        }

        /// What the receiver makes of it, and whether it had to ask for the dictionary.
        fn deliver(&mut self, message: Bytes) -> (Vec<Bytes>, bool) {
            self.now = self.now + ASK_GAP;
            match self.unpacker.handle(message, self.now) {
                Received::Batches(batches) => (batches, false),
                Received::LacksKeys(request) => self.deliver(request),
                Received::WantsKeys => {
                    let keys = self.packer.keys_for(1, self.now).unwrap();
                    (self.deliver(keys).0, true)
                }
            }
        }

        fn pass(&mut self, citizens: Range<u32>) -> bool {
            let (whole, packed) = self.seal(citizens);
            let (batches, has_asked) = self.deliver(packed);
            assert_eq!(batches, [whole]);
            has_asked
        }
    }

    #[test]
    fn a_known_player_s_action_takes_under_77_of_its_131_bytes() {
        let mut link = Link::new();
        assert!(!link.pass(0..900) && !link.pass(0..900));
        let (whole, packed) = link.seal(0..900);
        assert_eq!([whole.len() / 900, packed.len() / 900], [131, 76]);
    }

    #[test]
    fn one_request_mends_a_loss_or_a_restart_of_either_end() {
        let mut link = Link::new();
        link.pass(0..5);
        link.seal(0..5);
        assert!(!link.pass(0..5), "the lost batch had no new player");
        link.seal(5..9);
        assert_eq!([link.pass(0..12), link.pass(0..15)], [true, false]);
        link.unpacker = Unpacker::new(&link.scene.founding);
        assert_eq!([link.pass(0..12), link.pass(0..20)], [true, false]);
        link.packer = Packer::new(&link.scene.founding, 8);
        assert_eq!([link.pass(7..12), link.pass(0..20)], [false, false]);
    }

    #[test]
    fn a_full_dictionary_gives_old_slots_away_and_no_late_batch_is_rebuilt_with_them() {
        let mut link = Link::new();
        link.pass(0..9);
        let (whole, late) = link.seal(0..9);
        for turn in 1..KEPT_BATCHES as u32 * 5 / 4 {
            assert!(!link.pass(10 * turn..10 * turn + 20));
            if turn % 100 == 0 {
                assert!(link.deliver(late.clone()).0.iter().all(|batch| *batch == whole));
            }
        }
        assert!(link.packer.version.entry_count > link.unpacker.slots_max as u64);
        assert_eq!(link.unpacker.signers.len(), link.unpacker.slots_max + 1);
    }

    #[test]
    fn a_full_batch_of_the_longest_numbers_is_rebuilt() {
        let mut link = Link::new();
        let count = (Batch::BYTES_MAX - Batch::HEAD_BYTES) / (Action::HEAD_BYTES + 1);
        let (whole, packed) = link.seal_as(0..count as u32, |action| {
            action.body.sequence = u64::MAX;
            action.body.expiry = Tick(u64::from(action.citizen % 2) << 63);
        });
        assert_eq!(link.deliver(packed).0, [whole]);
    }

    #[test]
    fn numbers_of_every_length_are_rebuilt() {
        let mut link = Link::new();
        let (whole, packed) = link.seal_as(0..128, |action| {
            let number = (1 << (action.citizen / 2)) - u64::from(action.citizen % 2);
            (action.body.sequence, action.body.expiry) = (number, Tick(number));
        });
        assert_eq!(link.deliver(packed).0, [whole]);
    }

    #[test]
    fn no_damage_panics_or_takes_more_than_the_bounds() {
        let mut link = Link::new();
        link.pass(0..2);
        let messages = [link.seal(0..4).1, link.packer.keys_for(1, link.now).unwrap()];
        for at in 0..messages[0].len() {
            for message in messages.iter().filter(|message| at < message.len()) {
                let flipped = [&message[..at], &[!message[at]], &message[at + 1..]].concat();
                link.unpacker.handle(flipped.into(), link.now);
                link.unpacker.handle(message.slice(..at), link.now);
            }
            assert!(link.unpacker.signers.len() <= link.unpacker.slots_max + 1);
            assert!(link.unpacker.waiting.len() <= BATCHES_MAX);
        }
    }

    #[test]
    fn a_peer_that_keeps_asking_for_the_dictionary_gets_little() {
        let mut link = Link::new();
        link.seal(0..900);
        let answers = (0..10_000).filter_map(|ms| link.packer.keys_for(1, Instant::from_ms(ms)));
        assert!((1_000_000..2_000_000).contains(&answers.map(|it| it.len()).sum::<usize>()));
    }
}
