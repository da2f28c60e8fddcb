//! All streams that said hello, and the fair order in which a [round](crate::round) serves them.

use crate::{clock::now_us, seat::Seat};
use foldhash::HashMap;
use hollowmere_protocol::{Receipts, api::Follow};
use hollowmere_state::Executed;
use parking_lot::Mutex;
use slab::Slab;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

/// So many of a network's streams can go first: more than 200 players of one address have receipts at one witness.
const FIRST_TURNS: u32 = 64;
/// Actions that came within one such span count as equally old.
const SPAN_MS: u64 = 16;

#[derive(Default)]
pub(crate) struct Audience {
    members: Mutex<Members>,
    round_began_us: AtomicU64,
    delivery_us: AtomicU64,
}

#[derive(Default)]
struct Members {
    all: Slab<Member>,
    /// The order of the next round, if that was worked out ahead. Whoever joins since comes last.
    next_order: Option<Vec<Arc<Seat>>>,
}

struct Member {
    follow: Follow,
    network: u64,
    /// Its connection's, which rises with time.
    number: u64,
    seat: Arc<Seat>,
}

impl Audience {
    /// Returns the key to leave with.
    pub fn join(&self, follow: Follow, [network, _, number]: [u64; 3], seat: Arc<Seat>) -> usize {
        let mut members = self.members.lock();
        if let Some(order) = &mut members.next_order {
            order.push(seat.clone());
        }
        members.all.insert(Member { follow, network, number, seat })
    }

    pub fn leave(&self, key: usize) {
        self.members.lock().all.remove(key);
    }

    /// A stream has written what this round asked of it.
    pub fn note_delivery(&self) {
        let delay_us = now_us().saturating_sub(self.round_began_us.load(SeqCst));
        self.delivery_us.fetch_max(delay_us, SeqCst);
    }

    /// Returns the round's order, and how long the round before it took until its last write.
    pub fn begin_round(&self, newest: Option<&Executed>, proven: usize) -> (Vec<Arc<Seat>>, u64) {
        self.round_began_us.store(now_us(), SeqCst);
        let mut members = self.members.lock();
        let order = members.next_order.take().unwrap_or_else(|| members.rank(newest, proven));
        (order, self.delivery_us.swap(0, SeqCst))
    }

    /// Works out the order of the next round while its tick waits for the certificate.
    pub fn plan_round(&self, upcoming: &Executed, proven: usize) {
        let mut members = self.members.lock();
        members.next_order = Some(members.rank(Some(upcoming), proven));
    }
}

impl Members {
    fn rank(&self, tick: Option<&Executed>, proven: usize) -> Vec<Arc<Seat>> {
        let salt = tick.and_then(|tick| tick.header.previous.0.first_chunk().copied());
        self.rank_by(salt.map_or(0, u32::from_le_bytes), proven, tick.map(|tick| &tick.receipts))
    }

    /// All streams in the order of their turns.
    ///
    /// Those whose actions have receipts go first, from the oldest action on. Their actions came over a whole
    /// tick, so a round that is shorter than that adds nothing to the longest wait. Among the others, networks
    /// take turns, so that one network's thousands of streams delay only its own.
    ///
    /// Among equals, neighbours in the trees follow each other, so that their proofs are in the processor's
    /// cache. The `salt` decides which come first. All that holds for the `proven` oldest streams, and the others
    /// follow by age.
    fn rank_by(&self, salt: u32, proven: usize, receipts: Option<&Receipts>) -> Vec<Arc<Seat>> {
        let mut members = Vec::from_iter(self.all.iter().map(|(_, member)| member));
        if members.len() > proven {
            members.sort_unstable_by_key(|member| member.number);
        }
        let newest = members.split_off(proven.min(members.len()));
        members.sort_by_cached_key(|member| member.follow.viewer() ^ salt);
        let span = |member: &Member| receipts.and_then(|it| member.oldest_span(it));
        let mut members = Vec::from_iter(members.into_iter().map(|it| (span(it), it)));
        members.sort_by_key(|&(span, _)| span.unwrap_or(u64::MAX));

        let mut turns = HashMap::<_, u32>::default();
        let mut ranked = Vec::from_iter(members.into_iter().map(|(span, member)| {
            let turn = turns.entry(member.network).or_default();
            *turn = (*turn).max(if span.is_some() { 0 } else { FIRST_TURNS }) + 1;
            (FIRST_TURNS.max(*turn), member)
        }));
        ranked.sort_by_key(|&(turn, _)| turn);
        let ranked = ranked.into_iter().map(|(_, member)| member).chain(newest);
        ranked.map(|member| member.seat.clone()).collect()
    }
}

impl Member {
    /// When the oldest of its actions came that have a receipt among these.
    fn oldest_span(&self, receipts: &Receipts) -> Option<u64> {
        let Follow::Citizen(citizen) = self.follow else { return None };
        Some(self.seat.arrivals.earliest(receipts.of(citizen))?.as_ms() / SPAN_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_host::time::Instant;
    use hollowmere_protocol::{Hash, Receipt, keys::SecretKey};

    /// Each stream has its network, and the time of its action if that has a receipt. Returns their order.
    fn order(streams: &[(u64, Option<u64>)]) -> Vec<usize> {
        let (audience, mut seats, mut receipts) = (Audience::default(), Vec::new(), Vec::new());
        let key = SecretKey::of_founding_citizen(0, 0).public();
        let receipt =
            Receipt { action: Hash::EMPTY, key, sequence: 5, outcome: [].as_slice().into() };
        for (citizen, &(network, acted_ms)) in (0..).zip(streams) {
            let seat = Arc::new(Seat::new(0));
            // One that was settled long ago.
            seat.arrivals.record(4, Instant::default());
            if let Some(ms) = acted_ms {
                seat.arrivals.record(5, Instant::from_ms(ms));
                seat.arrivals.record(5, Instant::MAX);
                receipts.push((citizen, receipt.clone()));
            }
            audience.join(Follow::Citizen(citizen), [network; 3], seat.clone());
            seats.push(seat);
        }
        let ranked = audience.members.lock().rank_by(7, usize::MAX, Some(&Receipts::new(receipts)));
        let number = |seat| seats.iter().position(|it| Arc::ptr_eq(it, seat)).unwrap();
        ranked.iter().map(number).collect()
    }

    #[test]
    fn the_longest_wait_is_served_first_also_where_players_share_a_network() {
        let streams = [(0, None), (1, Some(500)), (2, Some(200)), (2, Some(100)), (3, Some(300))];
        assert_eq!(order(&streams), [3, 2, 4, 1, 0]);
    }

    #[test]
    fn all_of_a_network_who_have_a_receipt_come_before_its_idle_ones_and_delay_no_other_network() {
        let mut streams = Vec::from_iter((0..3_000).map(|at| (0, (at % 3 == 0).then_some(100))));
        streams.extend([(1, None), (2, Some(500))]);
        let mut order = order(&streams);
        let place = order.iter().rposition(|&at| at >= 3_000).unwrap();
        assert!(place <= FIRST_TURNS as usize + 2);
        order.retain(|&at| at < 3_000);
        assert!(order.is_sorted_by_key(|&at| streams[at].1.is_none()));
    }

    #[test]
    fn streams_beyond_the_proven_come_last_by_age() {
        let (audience, seats) = (Audience::default(), [(); 9].map(|()| Arc::new(Seat::new(0))));
        for (number, seat) in (0..9u32).zip(&seats).rev() {
            audience.join(Follow::Citizen(9 - number), [number.into(); 3], seat.clone());
        }
        let (order, _) = audience.begin_round(None, 4);
        assert!((4..9).all(|at| Arc::ptr_eq(&order[at], &seats[at])));
    }
}
