//! The one interface through which the engine calls a game's rules, and how it finds those of a version.
//!
//! Only numbers and bytes cross it, and nothing unwinds across it but a failure of the engine or the
//! machine. So an implementation may be [compiled in](crate::Native), or run the rules in a sandbox.

use crate::{ExecuteError, Native, Spares, World, fault::Occasion};
use hollowmere_game::{
    Applied, Call, Context, EntityId, Game, Json, Ledger, Reads, Subject, Waiting,
};
use hollowmere_governance::{
    amendment::Schedule, chunks::ModuleName, modules::Shelves, upgrades::Upgrades,
};
use hollowmere_protocol::{Founding, FoundingRecord, Tick, Upgrade};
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

    /// [Metered](Discipline::Metered) rules use so many [units](crate::fuel::PER_UNIT) of fuel at most.
    fn describe(&self, context: &Context, subject: Subject, units: u32) -> Described;

    /// Says what is wrong with a world's parameters.
    fn check(&self, context: &Context) -> Result<(), String>;

    fn discipline(&self, version: u32) -> Discipline;

    fn migrates(&self, version: u32) -> bool;
}

/// `None` also if the call fails in another way.
pub type Described = Result<Option<Json>, OutOfFuel>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutOfFuel;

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

    /// From which an outcome may take its memory, and to which a page that was read may return.
    fn spares(&mut self) -> Option<&mut Spares> {
        None
    }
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

/// Finds rules that need not be compiled in. Each tick asks, so keep what was loaded.
pub trait Loader: Debug + Sync {
    /// The rules of a `version` for which `world` names no module, or `None` if they cannot be had here.
    /// Without a world, they are wanted for the first state.
    fn rules(&self, version: u32, world: Option<&World>) -> Option<&dyn Rules>;

    /// A module on the shelves of `world`, as the rules of `version`. This waits until it is compiled.
    fn module(&self, _: ModuleName, _version: u32, _: &World) -> Result<&dyn Rules, NoModule> {
        Err(NoModule::Here("this program runs no modules".into()))
    }

    /// Whether [`Self::module`] would answer at once. If not, this begins to compile what `wasm` gives,
    /// on another thread.
    fn prepare(&self, _: ModuleName, _wasm: &dyn Fn() -> Option<Vec<u8>>) -> bool {
        true
    }

    /// The module that makes the first state and lies in it, if the world has one and it is at hand.
    fn founding_module(&self) -> Option<&[u8]> {
        None
    }

    /// Takes the module that the founding record names. It is compiled when it is needed.
    fn take_founding_module(&self, _wasm: &[u8]) {}
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoModule {
    /// Every machine says the same.
    #[error("{0}")]
    Invalid(String),
    /// Says nothing about the module, and must not reach any state.
    #[error("{0}")]
    Here(String),
}

/// Where the rules of every version come from. A reference to a [`Game`] converts into one.
#[derive(Clone, Copy, Debug)]
pub enum Rulebook<'a> {
    Native(Native<'a>),
    Loader(&'a dyn Loader),
}

/// The rules of one tick.
pub(crate) struct Chosen<'a> {
    pub rules: InForce<'a>,
    pub version: u32,
    /// Why the module that should have begun with the tick has not.
    pub refusal: Option<String>,
}

impl<'a> Rulebook<'a> {
    /// Native rules have a loader that knows no module.
    pub fn loader(self) -> &'a dyn Loader {
        #[derive(Debug)]
        struct Empty;
        impl Loader for Empty {
            fn rules(&self, _: u32, _: Option<&World>) -> Option<&dyn Rules> {
                None
            }
        }
        if let Self::Loader(loader) = self { loader } else { &Empty }
    }

    /// `tick` is that of `world`, or the next.
    pub(crate) fn at(
        self,
        world: &World,
        tick: Tick,
        founding: &Founding,
    ) -> Result<Chosen<'a>, ExecuteError> {
        let schedule = Schedule::of(world, founding);
        let version = schedule.version_at(tick);
        let chosen = |rules| Chosen { rules, version, refusal: None };
        // A build's native rules never stand in for a module of the same version.
        let Some(module) = Shelves::of(world).module_at(&schedule, tick) else {
            let rules = match self {
                Self::Native(native) => native.has(version).then_some(InForce::Native(native)),
                Self::Loader(loader) => loader.rules(version, Some(world)).map(InForce::Loaded),
            };
            return rules.map(chosen).ok_or(ExecuteError::UnknownRules { tick, version });
        };
        let is_first = tick == schedule.amendment.first_tick && tick > world.tick();
        let loaded = match is_first {
            true => self.coming(module, world, founding),
            false => self.loader().module(module, version, world),
        };
        match loaded {
            Ok(rules) => Ok(chosen(InForce::Loaded(rules))),
            Err(NoModule::Invalid(why)) if is_first => {
                Ok(Chosen { refusal: Some(why), ..self.at(world, tick - 1, founding)? })
            }
            Err(error) => {
                Err(ExecuteError::NoModule { tick, module: module.hash, why: error.to_string() })
            }
        }
    }

    /// The module of the amendment that begins after `world`, if it may begin.
    fn coming(
        self,
        module: ModuleName,
        world: &World,
        founding: &Founding,
    ) -> Result<&'a dyn Rules, NoModule> {
        let schedule = Schedule::of(world, founding);
        let version = schedule.amendment.version;
        let rules = self.loader().module(module, version, world)?;
        let is_change = version != schedule.version_before
            || Shelves::of(world).module_at(&schedule, world.tick()) != Some(module);
        if is_change && Upgrades::of(world).has(Upgrade::WHOLE_MIGRATIONS) {
            let checked = rules.check(&FoundingRecord::context(founding, version, Tick(0)));
            checked.map_err(|why| {
                NoModule::Invalid(format!("the module refuses this world's parameters: {why}"))
            })?;
        }
        Ok(rules)
    }

    /// Why the adopted module will not begin, once it is compiled. This never waits for a compiler.
    pub fn flaw_of_coming(self, world: &World, founding: &Founding) -> Option<String> {
        let coming = Shelves::of(world).coming(&Schedule::of(world, founding), world.tick())?;
        let module = coming.module().filter(|_| self.prepare(world))?;
        match self.coming(module, world, founding) {
            Err(NoModule::Invalid(why)) => Some(why),
            _ => None,
        }
    }

    /// Whether the newest amendment's module is compiled, if it has one. If not, that now begins.
    pub(crate) fn prepare(self, world: &World) -> bool {
        let shelves = Shelves::of(world);
        let prepare = |module| self.loader().prepare(module, &|| shelves.bytes_of(module, world));
        shelves.newest_module().is_none_or(prepare)
    }

    /// Those that make the first state. A native game is asked whatever the version, and one that it
    /// lacks is reported at the first tick.
    pub(crate) fn founding_rules(self, version: u32) -> Option<InForce<'a>> {
        match self {
            Self::Native(native) => Some(InForce::Native(native)),
            Self::Loader(loader) => loader.rules(version, None).map(InForce::Loaded),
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
