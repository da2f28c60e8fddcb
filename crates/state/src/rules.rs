//! The one interface through which the engine calls a game's rules, and how it finds those of a version.
//!
//! Only numbers and bytes cross it, and nothing unwinds across it but a failure of the engine or the
//! machine. So an implementation may be [compiled in](crate::Native), or run the rules in a sandbox.

use crate::{Native, World, fault::Occasion};
use hollowmere_game::{
    Applied, Call, Context, EntityId, Game, Json, Ledger, Reads, Subject, Waiting,
};
use hollowmere_governance::modules::Shelves;
use std::{fmt::Debug, ops::Deref};

/// One or more versions of a game's rules. [`Game`] says what each call means.
///
/// Many threads call at once, and no call may see a trace of another. An implementation that needs
/// memory of its own keeps one instance for each thread: a call never leaves its thread, and none
/// begins inside another. If the machine fails a call, the implementation must panic, since whatever it
/// returns becomes history.
pub trait Rules: Debug + Sync {
    /// Every call that has a ledger. It must end as soon as [`CallLedger::has_failed`].
    /// [Metered](Discipline::Metered) rules take what they use from `fuel`, and others ignore that.
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        fuel: &mut u64,
    ) -> Ending;

    /// Improves the hint of each call, as far as the rules can. They come together, since entering
    /// the rules may cost more than a hint.
    fn hint(&self, context: &Context, calls: &[Call], hints: &mut [Hint]);

    /// `None` also if the call fails.
    fn describe(&self, context: &Context, subject: Subject) -> Option<Json>;

    /// Says what is wrong with a world's parameters.
    fn check(&self, context: &Context) -> Result<(), String>;

    fn discipline(&self, version: u32) -> Discipline;

    fn migrates(&self, version: u32) -> bool;
}

/// To which budgets a version of the rules is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discipline {
    /// A native version from before [`Game::strict_since`].
    Lenient,
    /// The ledger's steps and limits.
    Strict,
    /// Those, and [`crate::fuel`].
    Metered,
}

/// What the rules are asked to do.
pub enum Entry<'a, 'w> {
    First(EntityId),
    /// Only [`Game::may_join`], which must not write. The `&str` is the newcomer's name.
    MayJoin(Call<'a>, &'a str),
    /// [`Game::may_join`] and then [`Game::join`], on one budget.
    Join(Call<'a>, &'a str),
    Apply(Call<'a>),
    /// The rules answer by changing the outcomes.
    Settle(EntityId, &'w mut [Waiting<'a>]),
    Wake(EntityId),
    Migrate {
        version: u32,
        id: EntityId,
    },
}

impl<'a> Entry<'a, '_> {
    #[inline]
    pub(crate) fn occasion(&self) -> Occasion<'a> {
        match *self {
            Self::First(id) => Occasion::First(id),
            Self::MayJoin(call, _) | Self::Join(call, _) | Self::Apply(call) => {
                Occasion::Action(call)
            }
            Self::Settle(id, _) => Occasion::Settlement(id),
            Self::Wake(id) => Occasion::Timer(id),
            Self::Migrate { id, .. } => Occasion::Migration(id),
        }
    }
}

/// How a call ended. Only one that is done keeps its writes, and none whose ledger has failed.
#[derive(Debug)]
pub enum Ending {
    /// With the default where the entry has no answer.
    Done(Applied),
    /// [`Game::may_join`] said no. From any other entry, this counts as a trap.
    Refused,
    /// The text follows the word "panicked" in a [`crate::Fault`], and no hash covers it.
    Trapped(String),
    /// Only from metered rules. The ledger counts its steps by itself.
    OutOfFuel,
}

/// The ledger of one call. It always returns, also once it has failed, and then none of its writes count.
pub trait CallLedger: Ledger {
    /// Whether the call has overspent its steps, or broken a limit of a strict version.
    fn has_failed(&self) -> bool;
}

/// What an action will probably do. A wrong hint costs time, and changes no result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hint {
    pub reads: Reads,
    pub may_settle: bool,
}

impl Hint {
    /// Of an action about which the rules have said nothing.
    pub(crate) fn unknown() -> Self {
        Self { reads: Reads::default(), may_settle: true }
    }
}

/// Finds rules that need not be compiled in.
pub trait Loader: Debug + Sync {
    /// The rules of `version`, which `world` has adopted, or `None` if they cannot be had here. Without a
    /// world, they are wanted for the first state. Each tick asks, so keep what was loaded.
    fn rules(&self, version: u32, world: Option<&World>) -> Option<&dyn Rules>;

    /// Whether the module that `world` has adopted for `version` is invalid, and so on every machine.
    /// The old rules then stay in force. This is asked only for that version's first tick.
    fn rejects(&self, _version: u32, _world: &World) -> bool {
        false
    }
}

/// Where the rules of every version come from. A reference to a [`Game`] converts into one.
#[derive(Clone, Copy, Debug)]
pub enum Rulebook<'a> {
    Native(Native<'a>),
    Loader(&'a dyn Loader),
}

impl<'a> Rulebook<'a> {
    pub(crate) fn rules(self, version: u32, world: Option<&World>) -> Option<InForce<'a>> {
        match self {
            Self::Native(native) => {
                let is_module =
                    world.is_some_and(|it| Shelves::of(it).module_of(version).is_some());
                (native.has(version) && !is_module).then_some(InForce::Native(native))
            }
            Self::Loader(loader) => loader.rules(version, world).map(InForce::Loaded),
        }
    }

    /// Those that make the first state. A native game is asked whatever the version, and one that it
    /// lacks is reported at the first tick.
    pub(crate) fn founding_rules(self, version: u32) -> Option<InForce<'a>> {
        match self {
            Self::Native(native) => Some(InForce::Native(native)),
            Self::Loader(_) => self.rules(version, None),
        }
    }
}

impl<'a> From<&'a dyn Game> for Rulebook<'a> {
    fn from(game: &'a dyn Game) -> Self {
        Self::Native(Native(game))
    }
}

impl<'a, G: Game> From<&'a G> for Rulebook<'a> {
    fn from(game: &'a G) -> Self {
        Self::Native(Native(game))
    }
}

/// The rules of one version.
#[derive(Clone, Copy, Debug)]
pub(crate) enum InForce<'a> {
    Native(Native<'a>),
    Loaded(&'a dyn Rules),
}

impl<'a> Deref for InForce<'a> {
    type Target = dyn Rules + 'a;

    #[inline]
    fn deref(&self) -> &Self::Target {
        match self {
            Self::Native(native) => native,
            Self::Loaded(rules) => *rules,
        }
    }
}
