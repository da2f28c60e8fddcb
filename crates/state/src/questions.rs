//! Calls of the game that have no ledger, and on which no hash depends. A panic in one costs only its answer.
//!
//! Every call that is given a player's or an operator's bytes runs [`in_rules`]: here, or in [`Play::run`].
//! The game's constants, such as [`Game::migrates`], do not. No answer could stand in for one of those, since a
//! fixed build would then replay history differently.

use crate::{
    Play, call,
    fault::{Occasion, in_rules},
    running::Running,
};
use hollowmere_game::{Call, Context, Game, IDS_MAX, Json, Reads, Subject};
use hollowmere_protocol::{ActionBody, account::AccountVerb};

impl Play<'_> {
    pub(crate) fn reads(&self, action: &ActionBody) -> Reads {
        self.hint(action, Reads::default(), |context, call| self.game.reads(context, call))
    }

    pub(crate) fn may_settle(&self, action: &ActionBody) -> bool {
        self.hint(action, true, |context, call| self.game.may_settle(context, call))
    }

    /// Gives the default for the engine's own actions, which never reach [`Game::apply`].
    #[inline]
    fn hint<T: Default>(
        &self,
        action: &ActionBody,
        after_panic: T,
        ask: impl FnOnce(&Context, &Call) -> T,
    ) -> T {
        if action.citizen >= IDS_MAX || AccountVerb::claims(&action.verb) {
            return T::default();
        }
        let (context, call) = (Context { seed: [0; 32], ..self.context }, call(action));
        let _running = Running::begin(context.tick, &Occasion::Action(call));
        in_rules(|| ask(&context, &call)).unwrap_or(after_panic)
    }
}

pub(crate) fn describe(game: &dyn Game, context: &Context, subject: Subject) -> Option<Json> {
    in_rules(|| game.describe(context, subject)).ok()?
}

/// Says what the game finds wrong with a world's parameters.
pub fn check_params(game: &dyn Game, context: &Context) -> Result<(), String> {
    let checked = in_rules(|| game.check(context));
    Ok(checked.map_err(|cause| format!("the game's check of the parameters {cause}"))??)
}
