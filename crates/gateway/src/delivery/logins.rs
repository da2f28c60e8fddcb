//! Newcomers who have a place and still wait for their first update, which has whole scenes.
//!
//! They are admitted by those bytes. One who would wait too long is told so before anything is made for it, which costs
//! the gateway one short reply.

use std::{collections::BTreeMap, time::Duration};

/// Clients try another witness if a login has brought no tick in 2 s.
const WAIT_MAX: Duration = Duration::from_millis(1_500);

#[derive(Default)]
pub(super) struct Logins {
    bytes: u64,
    /// How many each network has.
    networks: BTreeMap<u64, u32>,
}

impl Logins {
    /// Networks share the rate evenly, so a login waits for about as many bytes of each other network as it has itself.
    /// Hence neither a crowd from a few networks nor dear logins keep a usual one out.
    pub fn has_room(&self, price: u64, bytes_per_s: u64) -> bool {
        let ahead = self.bytes.min(self.networks.len() as u64 * price);
        ahead as f64 <= bytes_per_s as f64 * WAIT_MAX.as_secs_f64()
    }

    pub fn is_empty(&self) -> bool {
        self.networks.is_empty()
    }

    pub fn add(&mut self, network: u64, price: u64) {
        self.bytes += price;
        *self.networks.entry(network).or_default() += 1;
    }

    pub fn remove(&mut self, network: u64, price: u64) {
        self.bytes -= price;
        let count = self.networks.get_mut(&network).expect("the login was added");
        *count -= 1;
        if *count == 0 {
            self.networks.remove(&network);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rush_is_admitted_by_its_bytes_and_neither_few_networks_nor_dear_logins_keep_others_out() {
        let admit = |logins: &mut Logins, network, price| {
            logins.has_room(price, 1_000_000).then(|| logins.add(network, price)).is_some()
        };
        let (mut rush, mut flood, mut dear) = <(Logins, Logins, Logins)>::default();
        assert_eq!((0..5_000).filter(|&network| admit(&mut rush, network, 30_000)).count(), 51);
        (0..2).for_each(|network| rush.remove(network, 30_000));
        assert!(admit(&mut rush, 9_000, 30_000));

        (0..5_000).for_each(|number| _ = admit(&mut flood, number % 20, 30_000));
        (0..5_000).for_each(|network| _ = admit(&mut dear, network, 500_000));
        assert!(admit(&mut flood, 9_000, 30_000) && admit(&mut dear, 9_000, 30_000));
    }
}
