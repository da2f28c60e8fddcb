//! All streams that said hello, and the fair order in which a [round](crate::round) serves them.

use crate::{broadcast::Broadcast, clock::now_us, seat::Seat};
use foldhash::HashMap;
use hollowmere_protocol::{EntityId, api::Follow};
use parking_lot::Mutex;
use slab::Slab;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

/// The head start over idle citizens: more than 200 players of one address have receipts at one witness.
const IDLE_TURNS: u32 = 64;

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
    pub fn begin_round(&self, newest: Option<&Broadcast>, proven: usize) -> (Vec<Arc<Seat>>, u64) {
        self.round_began_us.store(now_us(), SeqCst);
        let mut members = self.members.lock();
        let order = members.next_order.take().unwrap_or_else(|| members.rank(newest, proven));
        (order, self.delivery_us.swap(0, SeqCst))
    }

    /// Works out the order of the next round while its tick waits for the certificate.
    pub fn plan_round(&self, upcoming: &Broadcast, proven: usize) {
        let mut members = self.members.lock();
        members.next_order = Some(members.rank(Some(upcoming), proven));
    }
}

impl Members {
    /// All streams in the order of their turns. A citizen is idle if the tick has not changed it.
    ///
    /// Networks take turns, so that one network's thousands of streams delay only its own. Those who
    /// wait for a receipt start before those who do not, and all come before their own network's idle ones.
    /// Within a turn, neighbours in the trees follow each other,
    /// so that their proofs are in the processor's cache. Which come first changes with the tick.
    /// All that holds for the `proven` oldest streams. The others follow by age.
    fn rank(&self, tick: Option<&Broadcast>, proven: usize) -> Vec<Arc<Seat>> {
        let is_idle = |citizen| tick.is_some_and(|tick| tick.is_idle(citizen));
        let ranked = self.rank_by(tick.map_or(0, Broadcast::salt), proven, is_idle);
        ranked.into_iter().map(|(_, seat)| seat.clone()).collect()
    }

    fn rank_by(
        &self,
        salt: u32,
        proven: usize,
        is_idle: impl Fn(EntityId) -> bool,
    ) -> Vec<(bool, &Arc<Seat>)> {
        let mut members = Vec::from_iter(self.all.iter().map(|(_, member)| member));
        if members.len() > proven {
            members.sort_unstable_by_key(|member| member.number);
        }
        let newest = members.split_off(proven.min(members.len()));
        members.sort_by_cached_key(|member| member.follow.viewer() ^ salt);
        let (idle, waiting): (Vec<_>, _) = members
            .into_iter()
            .partition(|it| matches!(it.follow, Follow::Citizen(id) if is_idle(id)));
        let (mut turns, mut ranked) =
            (HashMap::<_, u32>::default(), Vec::with_capacity(self.all.len()));
        for (is_idle, first_turn, members) in [(false, 0, waiting), (true, IDLE_TURNS, idle)] {
            for member in members {
                let turn = turns.entry(member.network).or_default();
                *turn = first_turn.max(*turn) + 1;
                ranked.push((*turn, (is_idle, &member.seat)));
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        let newest = newest.into_iter().map(|member| (false, &member.seat));
        ranked.into_iter().map(|(_, member)| member).chain(newest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_a_network_who_have_a_receipt_come_before_its_idle_ones_and_delay_no_other_network() {
        let audience = Audience::default();
        for citizen in 0..3_000 {
            audience.join(Follow::Citizen(citizen), [0; 3], Seat::new(0).into());
        }
        let elsewhere = Arc::new(Seat::new(1));
        audience.join(Follow::Citizen(1), [1; 3], elsewhere.clone());
        let members = audience.members.lock();
        let mut ranked = members.rank_by(7, 4_000, |citizen| citizen % 3 != 0);
        let place = ranked.iter().position(|it| Arc::ptr_eq(it.1, &elsewhere)).unwrap();
        assert!(place <= IDLE_TURNS as usize + 1);
        ranked.remove(place);
        assert!(ranked.is_sorted_by_key(|&(is_idle, _)| is_idle));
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
