//! What one address or one connection may take.

use crate::Millis;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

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

    pub fn is_full(&self, now: Millis) -> bool {
        self.full_at_us <= now * 1000
    }
}

pub(crate) struct Addresses {
    limits: Limits,
    usage: Mutex<BTreeMap<IpAddr, Usage>>,
}

#[derive(Default)]
struct Usage {
    connections: u32,
    requests: Bucket,
}

/// One of an address's connections, until it is dropped.
pub(crate) struct Lease {
    addresses: Arc<Addresses>,
    owner: IpAddr,
}

impl Addresses {
    pub fn new(limits: Limits) -> Arc<Self> {
        Arc::new(Self { limits, usage: Mutex::default() })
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

    pub fn forget_idle(&self, now: Millis) {
        self.usage.lock().retain(|_, usage| usage.connections > 0 || !usage.requests.is_full(now));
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
