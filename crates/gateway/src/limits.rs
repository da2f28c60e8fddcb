//! What one address or one connection may take.

use crate::Millis;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

const ASKS_PER_ADDRESS: u32 = 24;
const DEBT_MS_MAX: Millis = 3_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// In all. Keep it well below the limit on open files, which peers and disks share.
    pub connections: u32,
    pub connections_per_address: u32,
    /// HTTP requests, new streams and ticks read from history. Four seconds' worth may come at once.
    pub requests_per_address_per_s: u32,
    /// Five seconds' worth may come at once.
    pub frames_per_connection_per_s: u32,
    /// History and snapshots, for followers and replays. Following the peak takes 4 MB a second.
    pub follower_mb_per_address_per_s: u32,
    /// The same for all addresses together. Keep it well below the uplink, which votes need.
    pub follower_mb_per_s: u32,
    /// Take the last address in `X-Forwarded-For`. Only for a port that nobody but a proxy can reach.
    pub trust_forwarded_for: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 18_000,
            connections_per_address: 256,
            requests_per_address_per_s: 100,
            frames_per_connection_per_s: 200,
            follower_mb_per_address_per_s: 24,
            follower_mb_per_s: 48,
            trust_forwarded_for: false,
        }
    }
}

impl Limits {
    /// For bots, thousands of which come from one address, some with one link for many citizens.
    pub fn for_bots() -> Self {
        Self {
            connections: 19_000,
            connections_per_address: u32::MAX,
            requests_per_address_per_s: u32::MAX,
            frames_per_connection_per_s: u32::MAX,
            follower_mb_per_address_per_s: u32::MAX,
            follower_mb_per_s: u32::MAX,
            trust_forwarded_for: false,
        }
    }
}

/// `count` in every `period_ms`, and up to `burst` at once.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    cost_us: u64,
    burst_us: u64,
}

impl Rate {
    pub fn new(count: u32, period_ms: u32, burst: u32) -> Self {
        let cost_us = u64::from(period_ms) * 1000 / u64::from(count.max(1));
        Self { cost_us, burst_us: cost_us * u64::from(burst.max(1)) }
    }
}

/// A token bucket, kept as the moment at which it will be full again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bucket {
    full_at_us: u64,
}

impl Bucket {
    pub fn take(&mut self, rate: Rate, now: Millis) -> bool {
        let full_at_us = self.full_at_us.max(now * 1000) + rate.cost_us;
        let is_taken = full_at_us <= now * 1000 + rate.burst_us;
        if is_taken {
            self.full_at_us = full_at_us;
        }
        is_taken
    }

    /// Takes these bytes whatever it owes already, and says when they may be sent.
    pub fn queue(&mut self, bytes: usize, mb_per_s: u32, now: Millis) -> Millis {
        let turn_us = self.full_at_us.max(now * 1000);
        self.full_at_us = turn_us + bytes as u64 / u64::from(mb_per_s.max(1));
        turn_us / 1000
    }

    pub fn is_full(&self, now: Millis) -> bool {
        self.full_at_us <= now * 1000
    }
}

pub(crate) struct Addresses {
    limits: Limits,
    usage: Mutex<BTreeMap<IpAddr, Usage>>,
    answers: Mutex<Bucket>,
}

#[derive(Default)]
struct Usage {
    connections: u32,
    requests: Bucket,
    asks: u32,
    answers: Bucket,
}

/// One of an address's requests for history or a snapshot, until it is dropped.
pub(crate) struct Ask {
    addresses: Arc<Addresses>,
    owner: IpAddr,
}

/// One of an address's connections, until it is dropped.
pub(crate) struct Lease {
    addresses: Arc<Addresses>,
    owner: IpAddr,
}

impl Addresses {
    pub fn new(limits: Limits) -> Arc<Self> {
        Arc::new(Self { limits, usage: Mutex::default(), answers: Mutex::default() })
    }

    pub fn connect(self: &Arc<Self>, address: IpAddr) -> Option<Lease> {
        let owner = owner(address);
        let mut usage = self.usage.lock();
        let connections = &mut usage.entry(owner).or_default().connections;
        (*connections < self.limits.connections_per_address).then(|| {
            *connections += 1;
            Lease { addresses: self.clone(), owner }
        })
    }

    pub fn request(&self, address: IpAddr, now: Millis) -> bool {
        let per_s = self.limits.requests_per_address_per_s;
        let rate = Rate::new(per_s, 1000, per_s.saturating_mul(4));
        self.usage.lock().entry(owner(address)).or_default().requests.take(rate, now)
    }

    /// An address that hangs up on its answers still pays for them, and is refused until it has.
    pub fn ask(self: &Arc<Self>, address: IpAddr, now: Millis) -> Option<Ask> {
        let owner = owner(address);
        let mut usage = self.usage.lock();
        let usage = usage.entry(owner).or_default();
        (usage.asks < ASKS_PER_ADDRESS && usage.answers.is_full(now + DEBT_MS_MAX)).then(|| {
            usage.asks += 1;
            Ask { addresses: self.clone(), owner }
        })
    }

    pub fn forget_idle(&self, now: Millis) {
        self.usage.lock().retain(|_, usage| {
            usage.connections + usage.asks > 0
                || !usage.requests.is_full(now)
                || !usage.answers.is_full(now)
        });
    }
}

impl Ask {
    /// When an answer of this size is within the address's own share.
    pub fn own_turn(&self, bytes: usize, now: Millis) -> Millis {
        let mb_per_s = self.addresses.limits.follower_mb_per_address_per_s;
        let mut usage = self.addresses.usage.lock();
        usage.entry(self.owner).or_default().answers.queue(bytes, mb_per_s, now)
    }

    /// When it is within the share of all followers. Only after its own turn, or one address could
    /// book all of that.
    pub fn shared_turn(&self, bytes: usize, now: Millis) -> Millis {
        self.addresses.answers.lock().queue(bytes, self.addresses.limits.follower_mb_per_s, now)
    }
}

impl Drop for Ask {
    fn drop(&mut self) {
        self.addresses.usage.lock().entry(self.owner).and_modify(|usage| usage.asks -= 1);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.addresses.usage.lock().entry(self.owner).and_modify(|usage| usage.connections -= 1);
    }
}

/// Whoever has one IPv6 address has its whole /64.
fn owner(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_follower_gets_its_share_and_leaves_the_rest() {
        let addresses = Addresses::new(Limits::default());
        let (greedy, modest) = ([10, 0, 0, 1].into(), [10, 0, 0, 2].into());
        // It hangs up at once, so that it never has many requests open.
        let turns =
            (0..1_000).map_while(|_| Some(addresses.ask(greedy, 0)?.own_turn(3_000_000, 0)));
        assert_eq!(Vec::from_iter(turns), Vec::from_iter((0..=3_000).step_by(125)));

        let ask = addresses.ask(modest, 0).unwrap();
        assert_eq!((ask.own_turn(2_400_000, 0), ask.shared_turn(2_400_000, 0)), (0, 0));
        assert_eq!(ask.shared_turn(1, 0), 50);
        let open: Vec<_> = (0..1_000).map_while(|_| addresses.ask(modest, 0)).collect();
        assert_eq!(open.len() + 1, ASKS_PER_ADDRESS as usize);
    }
}
