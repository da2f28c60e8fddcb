//! What a citizen can ask for, and what comes of it.

use crate::{
    Area, Career, CreatureKind, Good, Quest, Recipe, Side, Slot, Terms, Tile, VERSION_SOCIAL, Walk,
};
use alloc::{string::String, vec::Vec};
use core::fmt;

pub const SPEECH_BYTES_MAX: usize = 100;
pub(crate) const MOVE_TAG: u8 = 0x01;
pub(crate) const GATHER_TAG: u8 = 0x04;
pub(crate) const ATTACK_TAG: u8 = 0x06;
pub(crate) const SAY_TAG: u8 = 0x83;
pub(crate) const TRADE_TAG: u8 = 0x27;
pub(crate) const CANCEL_TAG: u8 = 0x28;

data! {
    /// The top three bits of a tag, plus one, are the verb's price in units of work. To change a price,
    /// a version of the rules gives the verb a new tag. `journal/work.md` has the measured costs.
    /// Joining and changing keys are verbs of the engine.
    #[repr(u8)]
    #[borsh(use_discriminant = true)]
    pub enum Verb {
        /// Walks towards a tile, and stops short of an obstacle or after 24 steps.
        Move { to: Tile } = MOVE_TAG,
        /// A move by waystone: arrives at once, anywhere in that area.
        Travel { area: Area } = 0x22,
        Say { text: String } = SAY_TAG,
        Gather { resource: u32 } = GATHER_TAG,
        /// Makes as many as the bag allows, up to `times`.
        Craft { recipe: Recipe, times: u16 } = 0x05,
        Attack { creature: u32 } = ATTACK_TAG,
        /// Takes part in this tick's auction, at `price` or better. The rest waits as an order.
        Trade { side: Side, good: Good, price: u32, amount: u32 } = TRADE_TAG,
        /// Closes an order, and collects what it has bought or earned while it waited.
        Cancel { order: u32 } = CANCEL_TAG,
        Deposit { vault: u32, good: Good, amount: u64 } = 0x89,
        Withdraw { vault: u32, good: Good, amount: u64 } = 0x8a,
        /// Adds to the citizen's house. The first time, it claims the plot.
        Build { plot: u32, material: Good } = 0x8b,
        /// Puts on a piece of gear from the bag, in place of whatever its slot holds by then.
        Equip { good: Good } = 0x10,
        Mend { slot: Slot } = 0x11,
        /// Finishes whichever quest is the present one by then.
        Claim = 0x12,
        /// Offers a trade or a present to a citizen in reach.
        Offer { to: u32, terms: Terms } = 0x33,
        /// Applies only if `terms` are exactly those on offer.
        Accept { from: u32, terms: Terms } = 0x34,
        Retract = 0x15,
        /// As `Claim`, but only if `quest` is the present one.
        Finish { quest: Quest } = 0x16,
        /// As `Equip`, but only if the slot holds `worn`.
        Swap { good: Good, worn: Option<Good> } = 0x17,
        /// Takes a handle, for ever. The next four verbs need one.
        ClaimHandle { handle: String } = 0xf8,
        /// Adds a friend, or with `is_on` false removes one. Likewise the next two.
        Befriend { citizen: u32, is_on: bool } = 0xf9,
        Mute { citizens: Vec<u32>, is_on: bool } = 0xfa,
        /// To that citizen's mute list.
        Subscribe { citizen: u32, is_on: bool } = 0xfb,
        Letter {
            to: u32,
            #[serde(with = "hex")]
            sealed: Vec<u8>,
        } = 0xfc,
        /// A travel that ends beside a citizen who has a handle.
        Visit { citizen: u32 } = 0x3d,
    }

    /// What a receipt says. Every good that enters or leaves the world is named in one.
    pub enum Outcome {
        /// The action used its number and its allowance, and changed nothing else.
        Failed(Failure),
        /// `inherited` says that the slot was a lapsed citizen's, whose untouched gift passes on.
        Joined { at: Tile, inherited: bool },
        Moved(Walk),
        Said,
        /// `harm` is what the resource's guard did, if it struck.
        Gathered { good: Good, amount: u8, harm: Option<Harm> },
        Crafted { recipe: Recipe, times: u16 },
        /// The loot is this blow's share. There is no `harm` if the blow slew the creature.
        Fought { kind: CreatureKind, dealt: u8, coins_won: u16, drops: u8, harm: Option<Harm> },
        Traded {
            side: Side,
            good: Good,
            price: u32,
            /// How many changed hands in this tick, and for how many coins in all.
            filled: u32,
            coins: u64,
            /// How many wait in the book, under the number `order`.
            resting: u32,
            order: u32,
        },
        /// As `Traded`, for all that happened while the order waited. The rest of its stake is returned.
        Cancelled {
            side: Side,
            good: Good,
            price: u32,
            filled: u32,
            coins: u64,
            returned: u32,
            order: u32,
        },
        /// `holds` is how much of that good the vault has afterwards.
        Deposited { vault: u32, good: Good, amount: u64, holds: u64 },
        Withdrew { vault: u32, good: Good, amount: u64, holds: u64 },
        Built { plot: u32, material: Good, claimed: bool, size: u32 },
        Equipped { good: Good },
        Mended { slot: Slot, coins: u32 },
        Rewarded { quest: Quest },
        Offered { to: u32, until: u32 },
        Accepted { from: u32, terms: Terms },
        Retracted,
    }

    /// What a creature's blow did to a citizen.
    #[derive(Copy)]
    pub struct Harm {
        pub taken: u8,
        /// Afterwards. Zero means that the citizen fainted.
        pub health: u8,
        /// What was used up in place of fainting.
        pub remedy: Option<Good>,
        pub coins_lost: u64,
    }

    #[derive(Copy)]
    pub enum Failure {
        Malformed,
        BadText,
        Blocked,
        NoSuchTarget,
        OutOfReach,
        Exhausted,
        Unskilled,
        NotEnough,
        AlreadySlain,
        Winded,
        BadAmount,
        WrongGood,
        NoSuchOrder,
        NoSuchVault,
        PlotTaken,
        HasOtherPlot,
        TooManyOrders,
        Bound,
        NoSuchOffer,
        TooMuchSaid,
    }
}

impl Verb {
    /// The first version of the rules that knows the verb and every row that it names.
    pub fn since(&self) -> u32 {
        match *self {
            Verb::Craft { recipe, .. } => recipe.row().since,
            Verb::Trade { good, .. }
            | Verb::Deposit { good, .. }
            | Verb::Withdraw { good, .. }
            | Verb::Build { material: good, .. }
            | Verb::Equip { good } => good.row().since,
            Verb::Offer { ref terms, .. } | Verb::Accept { ref terms, .. } => {
                terms.goods().map(|good| good.row().since).fold(1, u32::max)
            }
            Verb::Move { .. }
            | Verb::Cancel { .. }
            | Verb::Retract
            | Verb::Travel { .. }
            | Verb::Say { .. }
            | Verb::Gather { .. }
            | Verb::Attack { .. }
            | Verb::Mend { .. }
            | Verb::Claim => 1,
            Verb::Finish { quest } => quest.row().since.max(3),
            Verb::Swap { good, worn } => {
                worn.into_iter().chain([good]).map(|good| good.row().since).fold(3, u32::max)
            }
            Verb::ClaimHandle { .. }
            | Verb::Befriend { .. }
            | Verb::Mute { .. }
            | Verb::Subscribe { .. }
            | Verb::Letter { .. }
            | Verb::Visit { .. } => VERSION_SOCIAL,
        }
    }

    /// The same wish, naming the quest or the worn piece that its sender sees in `career`, so that it
    /// fails if another device changes that first. `None` if the verb leaves nothing unnamed.
    pub fn as_seen(&self, career: &Career) -> Option<Verb> {
        match *self {
            Verb::Claim => Some(Verb::Finish { quest: career.quest()? }),
            Verb::Equip { good } => {
                let worn = career.gear.get(good.row().gear?.slot).map(|worn| worn.good);
                Some(Verb::Swap { good, worn })
            }
            _ => None,
        }
    }
}

impl Outcome {
    /// Whether the citizen may now own something beside its gift: goods, an order, a plot or a page.
    pub(crate) fn is_earning(&self) -> bool {
        !matches!(self, Self::Failed(_) | Self::Joined { .. } | Self::Moved(_))
    }

    /// The good whose clearing completes this outcome.
    pub(crate) fn market(&self) -> Option<Good> {
        match *self {
            Self::Traded { good, .. } | Self::Cancelled { good, .. } => Some(good),
            _ => None,
        }
    }

    pub fn changed_state(&self) -> bool {
        !matches!(self, Outcome::Failed(_))
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Malformed => "these bytes are no verb",
            Self::BadText => "the text is empty, too long or holds a control character",
            Self::Blocked => "no step can be taken that way",
            Self::NoSuchTarget => "there is no such thing",
            Self::OutOfReach => "it is too far away",
            Self::Exhausted => "nothing is left until it grows back",
            Self::Unskilled => "that takes a higher level",
            Self::NotEnough => "there is not enough of what it takes",
            Self::AlreadySlain => "the creature is slain already",
            Self::Winded => "out of stamina: rest a moment",
            Self::BadAmount => "an amount or a price is out of range",
            Self::WrongGood => "that good cannot be used for this",
            Self::NoSuchOrder => "the citizen has no such order",
            Self::NoSuchVault => "the citizen has no such vault",
            Self::PlotTaken => "the plot belongs to another citizen",
            Self::HasOtherPlot => "a citizen may claim one plot only",
            Self::TooManyOrders => "a citizen may have eight orders: cancel or collect one",
            Self::Bound => {
                "a newcomer's gift is for its own use: only what was earned can be parted with"
            }
            Self::NoSuchOffer => "no such offer stands",
            Self::TooMuchSaid => "no more can be said in this tick",
        })
    }
}
