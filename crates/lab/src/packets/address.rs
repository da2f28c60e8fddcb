//! Who has which address. A packet's two addresses are all that the router knows of it.

use std::net::Ipv4Addr;

use hollowmere_protocol::EntityId;

pub const CITIZENS: &str = "10.0.0.0/8";
pub const LAB_AND_ATTACKERS: &str = "172.17.0.0/16";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    /// With any newcomer to its seat.
    Witness(usize),
    /// By its number among the gateways.
    Relay(usize),
    /// An honest bot, which has a line and a region.
    Citizen(EntityId),
    /// Hostile connections fill a witness's link, but have no distance to it.
    Attacker,
    /// Observers, operators and a follower meet no distance and no queue.
    Lab,
}

impl Party {
    pub fn address(self) -> Ipv4Addr {
        match self {
            Self::Witness(id) => Ipv4Addr::new(172, 16, id as u8, 1),
            Self::Relay(number) => Ipv4Addr::new(172, 18, (number >> 8) as u8, number as u8),
            Self::Citizen(id) => Ipv4Addr::from_bits(10 << 24 | id),
            Self::Lab => Ipv4Addr::new(172, 17, 0, 1),
            Self::Attacker => Ipv4Addr::new(172, 17, 0, 2),
        }
    }

    pub(super) fn at(address: [u8; 4]) -> Option<Self> {
        match address {
            [172, 16, id, 1] => Some(Self::Witness(id.into())),
            [172, 18, high, low] => Some(Self::Relay(u16::from_be_bytes([high, low]).into())),
            [10, high, middle, low] => {
                Some(Self::Citizen(u32::from_be_bytes([0, high, middle, low])))
            }
            [172, 17, 0, 1] => Some(Self::Lab),
            [172, 17, 0, 2] => Some(Self::Attacker),
            _ => None,
        }
    }
}
