//! Rules that are compiled into the program, and the guards that only those need.
//!
//! Nothing confines native code. So its panics are caught and told from the engine's, each running call
//! is shown to a watchdog, and two results of one tick can be traced to an action.
//!
//! Every call that is given a player's or an operator's bytes runs [`in_rules`]. The game's constants, such
//! as [`Game::migrates`], do not. No answer could stand in for one of those, since a fixed build would then
//! replay history differently.

mod instability;
mod ledger;
mod panics;
mod running;

pub use instability::{Instability, UnstableAction, UnstableField, Writes};
pub use panics::is_panic_of_rules;
pub use running::RunningCall;

use crate::{CallLedger, Described, Discipline, Ending, Entry, Hint, Rules, fault::Occasion};
use hollowmere_game::{Applied, Call, Context, Game, Subject};
use ledger::Unwinding;
use panics::in_rules;
use running::Running;

/// A game's own code as [`Rules`]. A thread's instance is its place in the watchdog's table.
#[derive(Clone, Copy, Debug)]
pub struct Native<'a>(pub &'a dyn Game);

impl Native<'_> {
    pub fn has(&self, version: u32) -> bool {
        (1..=self.0.version_newest()).contains(&version)
    }

    #[inline]
    fn enter(&self, context: &Context, entry: &mut Entry, ledger: &mut Unwinding) -> Ending {
        let game = self.0;
        match *entry {
            Entry::Apply(ref call) => return Ending::Done(game.apply(context, call, ledger)),
            Entry::MayJoin(call, name) | Entry::Join(call, name)
                if !game.may_join(context, call.citizen, name, ledger) =>
            {
                return Ending::Refused;
            }
            Entry::MayJoin(..) => {}
            Entry::Join(call, name) => {
                let outcome = game.join(context, call.citizen, name, ledger);
                return Ending::Done(Applied { outcome, ..Applied::default() });
            }
            Entry::First(id) => game.first(context, id, ledger),
            Entry::Settle(id, ref mut waiting) => game.settle(context, id, waiting, ledger),
            Entry::Wake(id) => game.wake(context, id, ledger),
            Entry::Migrate { version, id } => game.migrate(context, version, id, ledger),
        }
        Ending::Done(Applied::default())
    }
}

impl Rules for Native<'_> {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        _: &mut u64,
    ) -> Ending {
        let _running = Running::begin(context.tick, &entry.occasion());
        in_rules(|| self.enter(context, entry, &mut Unwinding(ledger)))
            .unwrap_or_else(Ending::Trapped)
    }

    fn hint(&self, context: &Context, calls: &[Call], hints: &mut [Hint]) {
        for (call, hint) in calls.iter().zip(hints) {
            let _running = Running::begin(context.tick, &Occasion::Action(*call));
            // A panic costs only what was not yet answered.
            let _ = in_rules(|| {
                hint.reads = self.0.reads(context, call);
                hint.may_settle = self.0.may_settle(context, call);
            });
        }
    }

    fn describe(&self, context: &Context, subject: Subject, _: u32) -> Described {
        Ok(in_rules(|| self.0.describe(context, subject)).ok().flatten())
    }

    fn check(&self, context: &Context) -> Result<(), String> {
        let checked = in_rules(|| self.0.check(context));
        Ok(checked.map_err(|how| format!("the game's check of the parameters panicked{how}"))??)
    }

    fn discipline(&self, version: u32) -> Discipline {
        match self.0.strict_since() {
            Some(since) if since <= version => Discipline::Strict,
            _ => Discipline::Lenient,
        }
    }

    fn migrates(&self, version: u32) -> bool {
        self.0.migrates(version)
    }
}
