//! Which joins a door lets in. Keys are free and a slot is kept for ever, so joins are counted by
//! the [site](Origin::site) that they come from. `journal/joining.md` has the arithmetic.
//!
//! Doors share nothing, and a site can reach them all. So a site's **share** of each door is small,
//! and all doors together give it twice `site_burst` in a week. A school or a carrier's shared
//! address needs more than its share of one door: up to `site_burst`, the rest comes out of the
//! door's **reserve**, which bounds what any number of sites can gain that way.
//!
//! The door's **pace** is [`EpochFounding::door_joins`], saved up for two ticks. A site must leave as
//! much of it as the site has used lately, up to one tick's worth, so coming first wins nothing.

use crate::Origin;
use hollowmere_host::{Budget, time::Instant};
use hollowmere_protocol::{Action, ActionId, EpochFounding, Tick, api::Reason};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const WEEK: Duration = Duration::from_hours(7 * 24);
const MONTH: Duration = Duration::from_hours(30 * 24);
/// The reserves of all doors hold this part of the slots, and refill in a month.
const RESERVE_DIVISOR: u64 = 8;
/// A site is remembered for weeks, so sites are hashed into a table of bounded size, about 20 MB.
const SITE_BITS: u32 = 18;

#[derive(Clone, Copy)]
pub struct Join {
    pub id: ActionId,
    pub expiry: Tick,
    pub origin: Origin,
}

pub struct Joins {
    doors: u64,
    site_burst: u64,
    share: u64,
    per_tick: u64,
    sites: BTreeMap<u64, Budget>,
    reserve: Budget,
    pace: Budget,
    /// Admitted joins, by expiry. Sending one again, as every client does in a halt, is free. The copy
    /// stays out of the lane, where it would count against the voters' bound and hold up all behind it.
    paid: BTreeSet<(Tick, ActionId)>,
}

impl Joins {
    /// With a `site_burst` of 0, every newcomer is sent elsewhere.
    pub fn new(founding: &EpochFounding, site_burst: u32) -> Self {
        let (world, doors) = (founding.world, founding.size() as u64);
        let (site_burst, per_tick) = (u64::from(site_burst), founding.door_joins() as u64);
        let slots = u64::from(world.citizen_slots.saturating_sub(world.citizens));
        // Even in a small world, one greedy site must leave enough for a few honest ones.
        let reserve = (slots / RESERVE_DIVISOR / doors).max(4 * site_burst);
        Self {
            doors,
            site_burst,
            share: (2 * site_burst).div_ceil(doors),
            per_tick,
            sites: BTreeMap::new(),
            reserve: Budget::new(reserve, MONTH, reserve),
            pace: Budget::new(per_tick, founding.tick_length(), 2 * per_tick),
            paid: BTreeSet::new(),
        }
    }

    /// Takes up the shares of another number of doors. What each site has used stays used.
    pub fn follow(&mut self, founding: &EpochFounding) {
        if self.doors != founding.size() as u64 {
            let old = std::mem::replace(self, Self::new(founding, self.site_burst as u32));
            (self.sites, self.paid) = (old.sites, old.paid);
        }
    }

    /// Changes nothing, so it can be asked before the signature is checked.
    pub fn may_enter(&self, join: Join, now: Instant) -> Result<(), Reason> {
        if self.paid.contains(&(join.expiry, join.id)) {
            return Err(Reason::Duplicate);
        }
        let used = self.site_burst - self.site(join).left(now);
        let is_spent = used == self.site_burst || used >= self.share && self.reserve.left(now) == 0;
        let has_room = !is_spent && self.pace.left(now) > used.min(self.per_tick);
        if has_room { Ok(()) } else { Err(Reason::JoinElsewhere) }
    }

    /// Counts a join that went into the lane.
    pub fn count(&mut self, join: Join, now: Instant) {
        // Its life has begun, so whatever expired before that is not sent again.
        let begun = join.expiry.saturating_sub(Action::LIFE_TICKS);
        while self.paid.first().is_some_and(|&(expiry, _)| expiry < begun) {
            self.paid.pop_first();
        }
        self.paid.insert((join.expiry, join.id));
        let mut site = self.site(join);
        if self.site_burst - site.left(now) >= self.share {
            self.reserve.spend(1, now);
        }
        site.spend(1, now);
        self.sites.insert(place_of(join.origin), site);
        self.pace.spend(1, now);
    }

    fn site(&self, join: Join) -> Budget {
        let known = self.sites.get(&place_of(join.origin)).copied();
        known.unwrap_or(Budget::new(self.share, WEEK, self.site_burst))
    }
}

/// Fibonacci hashing, which keeps neighbouring addresses apart.
fn place_of(origin: Origin) -> u64 {
    origin.site().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SITE_BITS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::{Hash, WorldParams};
    use hollowmere_testing::TestCommittee;
    use std::net::{IpAddr, Ipv4Addr};

    const TICK_MS: u64 = 600;
    const HOUR_TICKS: u64 = 6_000;
    const SLOTS: u32 = 1_000_000;

    /// The doors of a world with the default founding and limits.
    struct Doors {
        doors: Vec<Joins>,
        tick: Tick,
        signed: u64,
    }

    impl Doors {
        fn new(count: usize) -> Self {
            let world = WorldParams {
                seed: 1,
                citizens: 0,
                citizen_slots: SLOTS,
                entities: 100,
                state_mb: 0,
                areas_per_side: 1,
                joins_per_tick: 500,
            };
            let founding = TestCommittee::new(count as _, 0, world, Default::default()).founding;
            let doors = (0..count).map(|_| Joins::new(&founding.in_first_epoch(), 256)).collect();
            Self { doors, tick: Tick(1), signed: 0 }
        }

        fn send(&mut self, door: usize, from: Origin, number: u64) -> Result<(), Reason> {
            let mut id = Hash::default();
            id.0[..8].copy_from_slice(&number.to_le_bytes());
            let (expiry, now) =
                (Tick(self.tick.0 / 50 * 50 + 100), Instant::from_ms(self.tick.0 * TICK_MS));
            let join = Join { id, expiry, origin: from };
            self.doors[door].may_enter(join, now).map(|()| self.doors[door].count(join, now))
        }

        fn join(&mut self, door: usize, from: Origin) -> Result<(), Reason> {
            self.signed += 1;
            self.send(door, from, self.signed)
        }

        /// Joins until it is refused, each time from the next address.
        fn flood(&mut self, door: usize, from: impl Fn(u64) -> Origin) -> usize {
            (0..).take_while(|_| self.join(door, from(self.signed)).is_ok()).count()
        }

        fn flood_all(&mut self, from: impl Fn(u64) -> Origin) -> usize {
            (0..self.doors.len()).map(|door| self.flood(door, &from)).sum()
        }
    }

    fn in_the_48(number: u64) -> Origin {
        IpAddr::from([0x2001, 0xdb8, 7, number as u16, 0, 0, 0, 1]).into()
    }

    fn ipv4(number: u32) -> Origin {
        IpAddr::from(Ipv4Addr::from_bits((11 << 24) + number)).into()
    }

    #[test]
    fn a_48_at_all_64_doors_takes_under_two_percent_of_the_slots_in_a_month() {
        let mut world = Doors::new(64);
        let mut joined = 0;
        for tick in (1..100).chain((1..=30 * 24).map(|hour| hour * HOUR_TICKS)) {
            world.tick = Tick(tick);
            joined += world.flood_all(in_the_48);
        }
        assert_eq!(joined, 64 * (256 + 8 * 30 / 7));
    }

    #[test]
    fn two_hundred_phones_on_one_address_join_at_a_door_where_a_48_always_comes_first() {
        let ticks_needed = |count| {
            let (mut world, mut waiting) = (Doors::new(count), 200);
            (1..100).find(|&tick| {
                world.tick = Tick(tick);
                world.flood_all(in_the_48);
                waiting -= (0..waiting).filter(|_| world.join(0, ipv4(1)).is_ok()).count();
                waiting == 0
            })
        };
        assert_eq!([4, 64].map(ticks_needed), [Some(2), Some(15)]);
    }

    /// `journal/bugs/neighbours-kept-from-joining.md`
    #[test]
    #[should_panic(expected = "no door takes the neighbour")]
    fn a_script_keeps_no_neighbour_at_its_address_from_joining() {
        let mut world = Doors::new(4);
        for _ in 0..20 {
            world.flood_all(|_| ipv4(1));
            world.tick += 1;
        }
        assert_eq!(world.join(0, ipv4(2)), Ok(()));
        assert!(
            (0..4).any(|door| world.join(door, ipv4(1)).is_ok()),
            "no door takes the neighbour"
        );
    }

    /// A tenth of them come 200 to an address. Each tries one door after another.
    #[test]
    fn honest_newcomers_join_at_the_full_rate_beside_the_attacker() {
        for count in [4, 64] {
            let (mut world, mut newcomers) = (Doors::new(count), 0..);
            for tick in 1..=200 {
                world.tick = Tick(tick);
                world.flood_all(in_the_48);
                for number in newcomers.by_ref().take(500) {
                    let from = ipv4(if number % 10 == 1 { number / 2000 * 10 + 1 } else { number });
                    let mut doors = (0..2).map(|next| (number as usize / 10 + next) % count);
                    assert!(doors.any(|door| world.join(door, from).is_ok()), "{number}");
                }
            }
        }
    }

    #[test]
    fn a_fresh_site_gets_in_while_many_others_use_up_the_pace() {
        let mut world = Doors::new(4);
        for tick in 1..=20 {
            world.tick = Tick(tick);
            let joined = (0..7200).filter(|turn| world.join(0, ipv4(turn % 72)).is_ok()).count();
            assert!(joined >= 200, "only {joined} in tick {tick}");
            assert_eq!(world.join(0, ipv4(1000 + tick as u32)), Ok(()), "tick {tick}");
        }
    }

    #[test]
    fn the_reserve_bounds_a_botnet_and_its_end_leaves_each_site_its_share() {
        let (mut world, mut joined) = (Doors::new(64), 0);
        for site in 0..100 {
            for _ in 0..20 {
                world.tick += 1;
                joined += world.flood(0, |_| ipv4(site));
            }
        }
        assert_eq!(joined, 100 * 8 + SLOTS as usize / 8 / 64);
        assert_eq!(world.flood(0, |_| ipv4(100)), 8);
        assert_eq!(world.join(0, ipv4(100)), Err(Reason::JoinElsewhere));
    }

    #[test]
    fn sending_a_join_again_is_free_and_nothing_is_kept_of_it_after_its_expiry() {
        let mut world = Doors::new(64);
        assert_eq!(world.send(0, ipv4(1), 0), Ok(()));
        assert!((0..1000).all(|_| world.send(0, ipv4(1), 0) == Err(Reason::Duplicate)));
        world.tick += 250;
        assert_eq!(world.flood(0, |_| ipv4(1)), 32);
        assert_eq!(world.doors[0].paid.len(), 32);
    }
}
