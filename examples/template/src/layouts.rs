//! Every byte of the game, as borsh. web/game.ts says the same for the page and the bot.

use hollowmere_game::{Area, EntityId};

crate::tools::layouts! {
    /// A tag's top three bits, plus one, are the verb's price. 0x4c, 0x4d, 0x4e and 0xe0 are the engine's.
    #[borsh(use_discriminant = true)]
    #[repr(u8)]
    pub enum Verb {
        Walk { to: Area } = 0x00,
        Plant = 0x01,
        Pick { tree: EntityId } = 0x02,
    }

    /// What a receipt says.
    pub enum Outcome {
        Done,
        Planted { tree: EntityId },
        Picked { apples: u32 },
        Refused { why: String },
    }

    /// An entity's body. Those nearby are shown the same bytes as its sight.
    pub enum Body {
        Player(Player),
        Tree { is_ripe: bool },
        Board { best: Vec<Score> },
    }

    pub struct Player {
        pub name: String,
        pub apples: u32,
    }

    pub struct Score {
        pub citizen: EntityId,
        pub player: Player,
    }
}
