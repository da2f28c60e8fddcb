//! Every byte of the game, as borsh. web/game.ts and bot/marches.py say the same.

use hollowmere_game::{Area, EntityId};

crate::tools::layouts! {
    /// A tag's top three bits, plus one, are the verb's price.
    #[borsh(use_discriminant = true)]
    #[repr(u8)]
    pub enum Verb {
        Go { to: Area } = 0x00,
        Work = 0x01,
        Found { name: String } = 0x22,
        Enlist { guild: EntityId } = 0x23,
        Chat { text: String } = 0x24,
        Send { to: Area, gold: u32 } = 0x65,
        Seal { hash: [u8; 32] } = 0x26,
        Reveal { at: Area, gold: u32, salt: [u8; 16] } = 0x27,
        /// A bug, left in on purpose.
        Crash = 0x1f,
    }

    pub enum Outcome {
        Done,
        Made { id: EntityId },
        Refused { why: String },
    }

    pub enum Body {
        /// A player under version 1 of the rules.
        OldPlayer { name: String, guild: Option<EntityId>, gold: u64 },
        Player(Player),
        Fort(Fort),
        Caravan { owner: EntityId, to: Area, gold: u32 },
        Raider { loot: u64 },
        Guild(Guild),
        Board { best: Vec<Score> },
    }

    pub struct Player {
        pub name: String,
        pub guild: Option<EntityId>,
        pub gold: u64,
        pub renown: u64,
    }

    #[derive(Default)]
    pub struct Fort {
        pub holder: Option<EntityId>,
        pub siege_ends: Option<u64>,
        pub best_bid: u32,
        pub best_guild: Option<EntityId>,
        pub seals: Vec<[u8; 32]>,
    }

    pub struct Guild {
        pub name: String,
        pub members: u32,
        pub gold: u64,
        pub chat: Vec<Line>,
    }

    pub struct Line {
        pub from: EntityId,
        pub text: String,
    }

    pub struct Score {
        pub points: u64,
        pub citizen: EntityId,
        pub name: String,
    }
}
