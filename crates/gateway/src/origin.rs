//! Where a player connects from, as far as that is evidence of who it is.

use std::net::IpAddr;

/// Keeps the keys of IPv4 apart from those of IPv6, in whose multicast range no sender lives.
const IPV4: u64 = 0xff << 56;

/// Whatever is scarce is shared among networks first, and then among the addresses of each.
/// Keys are free and addresses are cheap, but each further network costs an attacker something.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    borsh::BorshSerialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Origin {
    network: u64,
    address: u64,
}

impl Origin {
    /// The IPv4 /24 or the IPv6 /48, which is what one customer can easily rent.
    pub fn network(self) -> u64 {
        self.network
    }

    /// The IPv4 address or the IPv6 /64, all of which belongs to whoever has a part of it.
    pub fn address(self) -> u64 {
        self.address
    }

    /// The IPv4 address or the IPv6 /48: the most that one subscriber is usually given.
    pub fn site(self) -> u64 {
        if self.address & IPV4 == IPV4 { self.address } else { self.network }
    }
}

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        let (address, host_bits) = match address.to_canonical() {
            IpAddr::V4(address) => (IPV4 | u64::from(address.to_bits()), 8),
            IpAddr::V6(address) => ((address.to_bits() >> 64) as u64, 16),
        };
        Self { network: address >> host_bits << host_bits, address }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_grouped_by_their_prefixes() {
        let shared = |a: &str, b: &str| {
            let [a, b] = [a, b].map(|text| Origin::from(text.parse::<IpAddr>().unwrap()));
            (a.network() == b.network(), a.address() == b.address())
        };
        assert_eq!(shared("192.0.2.1", "::ffff:192.0.2.1"), (true, true));
        assert_eq!(shared("192.0.2.1", "192.0.2.255"), (true, false));
        assert_eq!(shared("192.0.2.1", "192.0.3.1"), (false, false));
        assert_eq!(shared("2001:db8:1:2::1", "2001:db8:1:2:ffff::"), (true, true));
        assert_eq!(shared("2001:db8:1:2::1", "2001:db8:1:ffff::1"), (true, false));
        assert_eq!(shared("2001:db8:1::1", "2001:db8:2::1"), (false, false));
        assert_eq!(shared("192.0.2.1", "0:0:c000:201::"), (false, false));
    }
}
