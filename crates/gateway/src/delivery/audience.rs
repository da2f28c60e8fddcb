//! All streams that said hello, and the fair order in which a [round](super::round) serves them.

use crate::broadcast::Broadcast;
use foldhash::HashMap;
use hollowmere_protocol::{EntityId, api::Follow};
use parking_lot::Mutex;
use slab::Slab;

/// The head start over idle citizens: more than 200 players of one address have receipts at one witness.
const IDLE_TURNS: u32 = 64;

pub(super) struct Audience<S>(Mutex<Members<S>>);

struct Members<S> {
    all: Slab<Member<S>>,
    /// The order of the next round, if that was worked out ahead. Whoever joins since comes last.
    next_order: Option<Vec<S>>,
}

struct Member<S> {
    follow: Follow,
    network: u64,
    /// Its connection's, which rises with time.
    number: u64,
    stream: S,
}

impl<S> Default for Audience<S> {
    fn default() -> Self {
        Self(Members { all: Slab::new(), next_order: None }.into())
    }
}

impl<S: Clone> Audience<S> {
    /// Returns the key to leave with.
    pub fn join(&self, follow: Follow, [network, _, number]: [u64; 3], stream: S) -> usize {
        let mut members = self.0.lock();
        if let Some(order) = &mut members.next_order {
            order.push(stream.clone());
        }
        members.all.insert(Member { follow, network, number, stream })
    }

    pub fn leave(&self, key: usize) {
        self.0.lock().all.remove(key);
    }

    /// For the round that begins now.
    pub fn order(&self, newest: Option<&Broadcast>, proven: usize) -> Vec<S> {
        let mut members = self.0.lock();
        members.next_order.take().unwrap_or_else(|| members.rank(newest, proven))
    }

    /// Works out the order of the next round while its tick waits for the certificate.
    pub fn plan(&self, upcoming: &Broadcast, proven: usize) {
        let mut members = self.0.lock();
        members.next_order = Some(members.rank(Some(upcoming), proven));
    }
}

impl<S: Clone> Members<S> {
    /// All streams in the order of their turns. A citizen is idle if the tick has not changed it.
    ///
    /// Networks take turns, so that one network's thousands of streams delay only its own. Those who
    /// wait for a receipt start before those who do not, and all come before their own network's idle ones.
    /// Within a turn, neighbours in the trees follow each other,
    /// so that their proofs are in the processor's cache. Which come first changes with the tick.
    /// All that holds for the `proven` oldest streams. The others follow by age.
    fn rank(&self, tick: Option<&Broadcast>, proven: usize) -> Vec<S> {
        let is_idle = |citizen| tick.is_some_and(|tick| tick.is_idle(citizen));
        let ranked = self.rank_by(tick.map_or(0, Broadcast::salt), proven, is_idle);
        ranked.into_iter().map(|(_, stream)| stream.clone()).collect()
    }

    fn rank_by(
        &self,
        salt: u32,
        proven: usize,
        is_idle: impl Fn(EntityId) -> bool,
    ) -> Vec<(bool, &S)> {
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
                ranked.push((*turn, (is_idle, &member.stream)));
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        let newest = newest.into_iter().map(|member| (false, &member.stream));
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
            audience.join(Follow::Citizen(citizen), [0; 3], "here");
        }
        audience.join(Follow::Citizen(1), [1; 3], "elsewhere");
        let members = audience.0.lock();
        let mut ranked = members.rank_by(7, 4_000, |citizen| citizen % 3 != 0);
        let place = ranked.iter().position(|it| *it.1 == "elsewhere").unwrap();
        assert!(place <= IDLE_TURNS as usize + 1);
        ranked.remove(place);
        assert!(ranked.is_sorted_by_key(|&(is_idle, _)| is_idle));
    }

    #[test]
    fn streams_beyond_the_proven_come_last_by_age() {
        let audience = Audience::default();
        for number in (0..9u32).rev() {
            audience.join(Follow::Citizen(9 - number), [number.into(); 3], number);
        }
        assert_eq!(audience.order(None, 4)[4..], [4, 5, 6, 7, 8]);
    }
}
