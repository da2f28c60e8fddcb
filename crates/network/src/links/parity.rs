//! Redundancy below QUIC, so that a lost datagram costs milliseconds and not a round trip.
//!
//! The sender groups the encrypted datagrams of 5 ms, and follows them with Reed-Solomon parity. A
//! group of one is simply repeated. QUIC checks a restored datagram like any other, so false parity
//! can restore nothing false. A parity datagram is
//!
//! `0 || connection id || count (u8) || parity count (u8) || count x tag || index (u8) || shard`
//!
//! A tag is a datagram's last four bytes, and its shard is `length (u16) || datagram || zeros`.

use super::{link::DATAGRAMS_AT_ONCE, loss::parity_count, quic::CONNECTION_ID_BYTES};
use crate::moment;
use bytes::{Buf, Bytes};
use hollowmere_host::Budget;
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

const MARK: u8 = 0;
/// With as many tags, a parity datagram and its IPv6 header stay below 1,400 bytes.
pub const GROUP_MAX: usize = 32;
pub const GROUP_TIME: Duration = Duration::from_millis(5);
/// After the original. They are spread out so that one short outage does not take them all.
pub const REPEATS: [Duration; 3] =
    [GROUP_TIME, Duration::from_millis(25), Duration::from_millis(60)];
/// QUIC takes no datagram that is further behind.
const DATAGRAMS_KEPT: usize = 128;
/// Parity waits for its time only until so many datagrams have followed the first of its group.
const WAIT_DATAGRAMS_MAX: u64 = (DATAGRAMS_KEPT - DATAGRAMS_AT_ONCE) as u64 / 2;
const SHARDS_KEPT: usize = 16;
/// Each takes about 0.2 ms. The busiest lane needs 12 at a loss of 5%.
const DECODES_PER_S: u64 = 30;

pub type ConnectionId = [u8; CONNECTION_ID_BYTES];
type Tag = [u8; 4];

pub fn is_parity(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

/// Of parity, or of a datagram that QUIC sends after its handshake.
pub fn connection_id(datagram: &[u8]) -> Option<ConnectionId> {
    let (first, rest) = datagram.split_first()?;
    rest.first_chunk().copied().filter(|_| first & 0x80 == 0)
}

fn shard(datagram: &[u8], shard_bytes: usize) -> Vec<u8> {
    let mut shard = Vec::with_capacity(shard_bytes);
    shard.extend((datagram.len() as u16).to_le_bytes());
    shard.extend(datagram);
    shard.resize(shard_bytes, 0);
    shard
}

fn datagram_in(mut shard: &[u8]) -> Option<Vec<u8>> {
    let length = shard.try_get_u16_le().ok()?;
    Some(shard.get(..length.into())?.to_vec())
}

#[derive(Default)]
pub struct Protector {
    open: Option<Group>,
    /// Each entry's datagrams have one length, and leave together.
    waiting: Vec<(Due, Vec<Vec<u8>>)>,
    /// All that the link has sent, with parity or without.
    sent_count: u64,
}

/// At this time, or before a download leaves the group so far behind that QUIC would refuse it.
#[derive(Clone, Copy)]
struct Due {
    at: Instant,
    sent_count: u64,
}

struct Group {
    began_at: Instant,
    sent_before_count: u64,
    id: ConnectionId,
    loss: f64,
    datagrams: Vec<Vec<u8>>,
}

impl Group {
    fn due_after(&self, wait: Duration) -> Due {
        Due { at: self.began_at + wait, sent_count: self.sent_before_count + WAIT_DATAGRAMS_MAX }
    }
}

impl Protector {
    /// So many datagrams have left at once. Those that need parity were handed in before.
    pub fn count_sent(&mut self, count: usize) {
        self.sent_count += count as u64;
    }

    pub fn handle_sent(&mut self, datagram: &[u8], loss: f64, now: Instant) {
        let Some(id) = connection_id(datagram) else { return };
        let sent_before_count = self.sent_count;
        let new = Group { began_at: now, sent_before_count, id, loss, datagrams: Vec::new() };
        let group = self.open.get_or_insert(new);
        group.datagrams.push(datagram.to_vec());
        if let Some(full) = self.open.take_if(|group| group.datagrams.len() == GROUP_MAX) {
            self.close(full, now);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        let closing = self.open.as_ref().map(|group| group.began_at + GROUP_TIME);
        self.waiting.iter().map(|(due, _)| due.at).chain(closing).min()
    }

    /// Parity datagrams of one length.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<Vec<u8>>> {
        let sent_count = self.sent_count;
        let has_come = |due: Due| due.at <= now || due.sent_count <= sent_count;
        if let Some(group) = self.open.take_if(|group| has_come(group.due_after(GROUP_TIME))) {
            self.close(group, now);
        }
        let due = self.waiting.iter().position(|(due, _)| has_come(*due))?;
        Some(self.waiting.swap_remove(due).1)
    }

    fn close(&mut self, group: Group, now: Instant) {
        let Group { id, loss, ref datagrams, .. } = group;
        let (count, parity) = (datagrams.len(), parity_count(datagrams.len(), loss).max(1));
        let mut head = [&[MARK][..], &id, &[count as u8, parity as u8]].concat();
        head.extend(datagrams.iter().filter_map(|it| it.last_chunk()).flat_map(|tag: &Tag| tag));
        let wrap = |index: usize, shard: &[u8]| [&head[..], &[index as u8], shard].concat();
        let longest = datagrams.iter().map(Vec::len).max().expect("a group has a datagram");
        let shard_bytes = (size_of::<u16>() + longest).next_multiple_of(2);
        if let [only] = &datagrams[..] {
            let repeat = wrap(0, &shard(only, shard_bytes));
            let times = REPEATS.iter().take(parity);
            self.waiting.extend(times.map(|&later| (group.due_after(later), vec![repeat.clone()])));
        } else {
            let shards = datagrams.iter().map(|datagram| shard(datagram, shard_bytes));
            let shards = reed_solomon_simd::encode(count, parity, shards).expect("they are even");
            let wrapped = shards.iter().enumerate().map(|(index, shard)| wrap(index, shard));
            self.waiting.push((group.due_after(now - group.began_at), wrapped.collect()));
        }
    }
}

struct Parity {
    parity_count: usize,
    tags: Bytes,
    index: usize,
    shard: Bytes,
}

impl Parity {
    fn parse(mut bytes: Bytes) -> Option<Self> {
        bytes.try_copy_to_slice(&mut [0; 1 + CONNECTION_ID_BYTES]).ok()?;
        let count = usize::from(bytes.try_get_u8().ok()?);
        let parity_count = usize::from(bytes.try_get_u8().ok()?);
        let tag_bytes = count * size_of::<Tag>();
        if count.max(parity_count) > GROUP_MAX || bytes.len() <= tag_bytes {
            return None;
        }
        let (tags, index) = (bytes.split_to(tag_bytes), bytes.get_u8().into());
        Some(Self { parity_count, tags, index, shard: bytes })
    }
}

pub struct Restorer {
    /// Newest first, as are the shards.
    datagrams: VecDeque<(Tag, Vec<u8>)>,
    /// Of groups that still lack something.
    shards: VecDeque<Parity>,
    decodes: Budget,
    pub restored_count: u64,
}

impl Default for Restorer {
    fn default() -> Self {
        let decodes = Budget::per_second(DECODES_PER_S, DECODES_PER_S / 3);
        Self { datagrams: VecDeque::new(), shards: VecDeque::new(), decodes, restored_count: 0 }
    }
}

impl Restorer {
    pub fn handle_datagram(&mut self, datagram: &[u8]) {
        if let Some(&tag) = datagram.last_chunk() {
            self.datagrams.truncate(DATAGRAMS_KEPT - 1);
            self.datagrams.push_front((tag, datagram.to_vec()));
        }
    }

    /// Returns the datagrams that can now be restored.
    pub fn handle_parity(&mut self, bytes: Bytes, now: Instant) -> Vec<Vec<u8>> {
        let restored = Parity::parse(bytes).and_then(|parity| self.restore(parity, now));
        let restored = restored.unwrap_or_default();
        self.restored_count += restored.len() as u64;
        restored
    }

    fn restore(&mut self, parity: Parity, now: Instant) -> Option<Vec<Vec<u8>>> {
        let find = |tag: &Tag| self.datagrams.iter().find(|held| held.0 == *tag);
        let members = Vec::from_iter(parity.tags.as_chunks().0.iter().map(find));
        let missing_count = members.iter().filter(|held| held.is_none()).count();
        match (missing_count, members.len()) {
            (0, _) => return None,
            (_, 1) => return Some(vec![datagram_in(&parity.shard)?]),
            _ => {}
        }
        self.shards.truncate(SHARDS_KEPT - 1);
        self.shards.push_front(parity);
        let newest = &self.shards[0];
        let of_group = self.shards.iter().filter(|parity| parity.tags == newest.tags);
        let shards = BTreeMap::from_iter(of_group.map(|parity| (parity.index, &parity.shard)));
        if shards.len() < missing_count || !self.decodes.try_spend(1, moment(now)) {
            return None;
        }
        let held = (0..).zip(&members).filter_map(|(index, held)| {
            held.map(|(_, datagram)| (index, shard(datagram, newest.shard.len())))
        });
        let restored = reed_solomon_simd::decode(members.len(), newest.parity_count, held, shards);
        Some(restored.ok()?.values().filter_map(|shard| datagram_in(shard)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    /// Datagrams of uneven lengths, and their parity.
    fn group(count: usize, rng: &mut StdRng) -> [Vec<Vec<u8>>; 2] {
        let (mut protector, now) = (Protector::default(), Instant::now());
        let datagrams = Vec::from_iter((0..count).map(|_| {
            let mut datagram = vec![0x40; rng.random_range(30..=1200)];
            rng.fill(&mut datagram[9..]);
            protector.handle_sent(&datagram, 0.01, now);
            datagram
        }));
        let parity = std::iter::from_fn(|| protector.poll(now + Duration::from_secs(1)));
        [datagrams, parity.flatten().collect()]
    }

    #[test]
    fn any_losses_up_to_the_count_of_parity_are_restored() {
        let rng = &mut StdRng::seed_from_u64(1);
        for count in (1..=GROUP_MAX).cycle().take(200) {
            let ([mut datagrams, parity], mut restorer) = (group(count, rng), Restorer::default());
            datagrams.shuffle(rng);
            let (lost, came) =
                datagrams.split_at_mut(rng.random_range(0..=parity.len().min(count)));
            came.iter().for_each(|datagram| restorer.handle_datagram(datagram));
            let last = parity.into_iter().rev().take(lost.len().max(1));
            let mut restored = Vec::from_iter(
                last.flat_map(|parity| restorer.handle_parity(parity.into(), Instant::now())),
            );
            restored.sort();
            lost.sort();
            assert_eq!(restored, lost);
        }
    }

    #[test]
    fn damaged_parity_panics_nowhere_and_fills_no_queue() {
        let (rng, mut restorer) = (&mut StdRng::seed_from_u64(2), Restorer::default());
        let mut now = Instant::now();
        for _ in 0..2_000 {
            let [datagrams, parity] = group(rng.random_range(1..6), rng);
            datagrams[1..].iter().for_each(|datagram| restorer.handle_datagram(datagram));
            for mut bytes in parity {
                bytes[rng.random_range(0..36)] = rng.random_range(0..40);
                bytes.truncate(rng.random_range(0..2 * bytes.len()));
                now += Duration::from_secs(1);
                assert!(restorer.handle_parity(bytes.into(), now).len() <= SHARDS_KEPT);
            }
        }
        assert_eq!(restorer.datagrams.len(), DATAGRAMS_KEPT);
        assert_eq!(restorer.shards.len(), SHARDS_KEPT);
    }
}
