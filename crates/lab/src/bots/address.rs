//! The addresses that a gateway sees. Most players have their own, and a tenth share one with 199
//! others, as phones do behind a carrier's NAT.

use std::net::{IpAddr, Ipv4Addr};

use hollowmere_protocol::EntityId;

use super::Share;

const SHARING_ONE: u32 = 200;

/// Whose address it is. Each has a range of 2^30 numbers.
#[derive(Clone, Copy)]
enum Owner {
    Citizen,
    Carrier,
    Attacker,
    Observer,
}

/// Sharing goes by the seat, so that 200 are online behind the address whoever logs on and off.
pub fn of_bot(share: Share, seat: usize, citizen: EntityId) -> IpAddr {
    let seat = seat as u32;
    if seat % 10 == 9 {
        scatter(Owner::Carrier, (seat / 10 * share.troupes + share.troupe) / SHARING_ONE)
    } else {
        scatter(Owner::Citizen, citizen)
    }
}

pub fn of_spectator(id: EntityId) -> IpAddr {
    scatter(Owner::Citizen, id)
}

/// Each hostile connection has a fresh address, so that cutting one off ends no attack.
pub fn of_attacker(share: Share, link_number: u32) -> IpAddr {
    scatter(Owner::Attacker, link_number * share.troupes + share.troupe)
}

pub fn of_observers() -> IpAddr {
    scatter(Owner::Observer, 0)
}

/// An odd factor maps no two numbers to one address, and puts neighbours into different networks.
fn scatter(owner: Owner, number: u32) -> IpAddr {
    Ipv4Addr::from_bits(((owner as u32) << 30 | number).wrapping_mul(0x9e37_79b1)).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn of_40_000_bots_36_000_have_their_own_address_and_the_rest_share_20() {
        let mut users = BTreeMap::<_, u32>::new();
        for troupe in 0..80 {
            let share = Share { troupe, troupes: 80 };
            for (seat, citizen) in share.ids(0..40_000).enumerate() {
                *users.entry(of_bot(share, seat, citizen)).or_default() += 1;
            }
        }
        let with = |count| users.values().filter(|&&users| users == count).count();
        assert_eq!((with(1), with(200)), (36_000, 20));
    }
}
