//! The attacks. Each is defined by its aim, and has the strongest means that we know against this build.

use serde::{Deserialize, Serialize};

use super::addresses::Origin;

#[derive(Clone, Copy)]
pub struct Attack {
    pub number: &'static str,
    pub name: &'static str,
    pub aim: &'static str,
    pub means: Means,
    pub from: Origin,
    /// Founding citizens whose keys the attacker holds.
    pub citizens: u32,
    pub connections: u32,
    /// Frames over all connections. With a crowd, they are the actions that keep it talking.
    pub per_second: u32,
    /// Whether the connections are spread over all witnesses.
    pub is_at_every_door: bool,
    pub has_newcomers: bool,
    /// Honest players who live in the middle of the map, where a crowd gathers.
    pub residents: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Means {
    /// All citizens travel to the middle of the map, and keep talking there.
    Crowd,
    /// Connections follow the crowd's area, do not read, and come back as soon as they are cut off.
    NeverRead,
    /// Connections follow one citizen, who travels into the crowd and out of it in turn.
    FollowTraveller,
    /// Joins under vacant ids, whatever the answer.
    Join,
    /// The dearest actions, all sent at the moment when doors reopen.
    Burst,
    /// Actions in honest citizens' names, which are right in all but the signature.
    Forge,
    /// The cheapest valid actions.
    Flood,
    /// One WebSocket message that never ends, in empty frames.
    Fragments,
    /// Valid actions with as many random bytes as their price allows.
    Junk,
    /// Connections that follow some citizen, and send nothing.
    Idle,
    /// The same for some area.
    Watch,
}

impl Means {
    pub fn has_crowd(self) -> bool {
        matches!(self, Self::Crowd | Self::NeverRead | Self::FollowTraveller)
    }
}

const USUAL: Attack = Attack {
    number: "",
    name: "",
    aim: "",
    means: Means::Idle,
    from: Origin::Network,
    citizens: 0,
    connections: 250,
    per_second: 0,
    is_at_every_door: false,
    has_newcomers: false,
    residents: 12,
};

pub const ATTACKS: &[Attack] = &[
    Attack {
        number: "1",
        name: "crowd",
        aim: "make an area unservable, and keep newcomers out of it",
        means: Means::Crowd,
        citizens: 215_000,
        per_second: 10_000,
        has_newcomers: true,
        residents: 60,
        ..USUAL
    },
    // The largest crowd that is not thinned, in which everyone speaks in every tick.
    Attack {
        number: "1b",
        name: "chatter",
        aim: "make an area too dear to watch",
        means: Means::Crowd,
        citizens: 11_800,
        per_second: 19_000,
        has_newcomers: true,
        residents: 60,
        ..USUAL
    },
    // Thinned to a quarter, this crowd is as large as a player is ever shown.
    Attack {
        number: "2",
        name: "never-read",
        aim: "fill a witness's memory with updates that nobody reads",
        means: Means::NeverRead,
        citizens: 47_000,
        connections: 4_000,
        per_second: 4_000,
        ..USUAL
    },
    Attack {
        number: "2b",
        name: "in-and-out",
        aim: "make a witness send whole scenes without end",
        means: Means::FollowTraveller,
        citizens: 47_000,
        connections: 4_000,
        per_second: 4_000,
        ..USUAL
    },
    Attack {
        number: "3",
        name: "joins",
        aim: "keep newcomers out, and use up the slots",
        means: Means::Join,
        connections: 1_000,
        per_second: 20_000,
        is_at_every_door: true,
        has_newcomers: true,
        ..USUAL
    },
    Attack {
        number: "4",
        name: "burst",
        aim: "fill every door before an honest action comes",
        means: Means::Burst,
        citizens: 50_000,
        connections: 1_000,
        per_second: 45_000,
        is_at_every_door: true,
        ..USUAL
    },
    Attack {
        number: "5",
        name: "forgeries",
        aim: "spend a witness's processor on false signatures",
        means: Means::Forge,
        connections: 4_000,
        per_second: 140_000,
        ..USUAL
    },
    Attack {
        number: "5b",
        name: "flood",
        aim: "overload a gateway with valid actions",
        means: Means::Flood,
        citizens: 50_000,
        connections: 750,
        per_second: 90_000,
        ..USUAL
    },
    Attack {
        number: "5c",
        name: "fragments",
        aim: "spend a witness's processor on frames that no limit counts",
        means: Means::Fragments,
        connections: 2_000,
        per_second: 50_000_000,
        ..USUAL
    },
    Attack {
        number: "10",
        name: "junk",
        aim: "fill every witness's disk with history",
        means: Means::Junk,
        citizens: 50_000,
        connections: 1_000,
        per_second: 80_000,
        is_at_every_door: true,
        ..USUAL
    },
    Attack {
        number: "12",
        name: "idle",
        aim: "hold every place at a gateway",
        means: Means::Idle,
        from: Origin::Scattered,
        connections: 18_000,
        has_newcomers: true,
        ..USUAL
    },
    Attack {
        number: "12b",
        name: "gallery",
        aim: "hold every open file of a gateway",
        means: Means::Watch,
        from: Origin::Scattered,
        connections: 18_000,
        has_newcomers: true,
        ..USUAL
    },
];
