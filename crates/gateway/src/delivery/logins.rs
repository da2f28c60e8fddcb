//! Newcomers who have a place and still wait for their first update, which has whole scenes.
//!
//! They are admitted by those bytes. One who would wait too long is told so before anything is made for it, which costs
//! the gateway one short reply.

use hollowmere_host::time::Instant;
use std::{collections::BTreeMap, time::Duration};

/// Clients try another witness if a login has brought no tick in 2 s.
const WAIT_MAX: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Logins {
    bytes: u64,
    /// How many each network has.
    networks: BTreeMap<u64, u32>,
    /// When none waited last.
    empty_at: Instant,
}

impl Logins {
    /// Networks share the rate evenly, so a login waits for about as many bytes of each other network as it has itself.
    /// Hence neither a crowd from a few networks nor dear logins keep a usual one out.
    ///
    /// Nobody is put off before logins have really had to wait. The rate of a link that was idle is not known yet.
    pub fn admit(&mut self, network: u64, price: u64, bytes_per_s: u64, now: Instant) -> bool {
        if self.is_empty() {
            self.empty_at = now;
        }
        let ahead = self.bytes.min(self.networks.len() as u64 * price);
        let is_admitted = now < self.empty_at + WAIT_MAX
            || ahead as f64 <= bytes_per_s as f64 * WAIT_MAX.as_secs_f64();
        if is_admitted {
            self.bytes += price;
            *self.networks.entry(network).or_default() += 1;
        }
        is_admitted
    }

    pub fn is_empty(&self) -> bool {
        self.networks.is_empty()
    }

    pub fn remove(&mut self, network: u64, price: u64) {
        self.bytes -= price;
        let count = self.networks.get_mut(&network).expect("the login was admitted");
        *count -= 1;
        if *count == 0 {
            self.networks.remove(&network);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit(logins: &mut Logins, network: u64, price: u64, now_ms: u64) -> bool {
        logins.admit(network, price, 1_000_000, Instant::from_ms(now_ms))
    }

    /// One login has waited for 2 s, and then 5,000 come.
    fn rush(networks: u64, price: u64) -> Logins {
        let mut logins = Logins::default();
        admit(&mut logins, 0, price, 0);
        (0..5_000).for_each(|number| _ = admit(&mut logins, number % networks, price, 2_000));
        logins
    }

    #[test]
    fn a_rush_is_admitted_by_its_bytes_once_logins_have_had_to_wait() {
        let mut logins = rush(5_000, 30_000);
        assert_eq!(logins.bytes, 52 * 30_000);
        (1..3).for_each(|network| logins.remove(network, 30_000));
        assert_eq!([1, 2].map(|network| admit(&mut logins, network, 30_000, 2_000)), [true; 2]);
        let mut idle = Logins::default();
        assert!((0..5_000).all(|network| admit(&mut idle, network, 30_000, 9_000)));
    }

    #[test]
    fn neither_few_networks_nor_dear_logins_keep_a_usual_one_out() {
        for mut logins in [rush(20, 30_000), rush(5_000, 500_000)] {
            assert!(admit(&mut logins, 9_000, 30_000, 2_000));
        }
    }
}
