//! Records, outcomes, sights and pages as JSON, for people. Nothing here is evidence.

use crate::{DESCRIPTION_UNITS_MAX, Native, Play, Rulebook, Rules, World, rules::InForce};
use hollowmere_game::{Context, Entity, Game, Json, Subject};
use hollowmere_governance::amendment::Schedule;
use hollowmere_protocol::{
    Founding, Tick,
    account::{Account, AccountOutcome, AccountVerb},
    recovery::{Guard, RecoveryVerb},
};
use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What the game does not describe, or panics on, is shown in hex.
#[derive(Clone, Copy)]
pub struct Describer<'a> {
    rules: Option<InForce<'a>>,
    context: Context<'a>,
    /// The units of fuel for each call, if not the most, and whether one has run out.
    allowance: Option<(u32, &'a AtomicBool)>,
}

impl<'a> Describer<'a> {
    /// By the rules that are in force in `world`.
    pub fn new(
        rulebook: Option<impl Into<Rulebook<'a>>>,
        founding: &'a Founding,
        world: &World,
    ) -> Self {
        let tick = world.scenes.tick;
        let version = Schedule::of(world, founding).version_at(tick);
        let rules = rulebook.and_then(|it| Some(it.into().at(world, tick, founding).ok()?.rules));
        Self { rules, context: founding.context(version, tick), allowance: None }
    }

    /// By the newest rules that this build has, for a client, which holds no state. Another game's bytes stay in hex.
    pub fn newest(game: &'a dyn Game, founding: &'a Founding) -> Self {
        let context = founding.context(game.version_newest(), Tick(0));
        Self {
            rules: (game.name() == founding.game).then_some(InForce::Native(Native(game))),
            context,
            allowance: None,
        }
    }

    /// By rules that a client has fetched.
    pub fn by(rules: &'a dyn Rules, context: Context<'a>) -> Self {
        Self { rules: Some(InForce::Loaded(rules)), context, allowance: None }
    }

    /// By the rules that play a tick.
    pub(crate) fn of(Play { rules, context, .. }: Play<'a>) -> Self {
        Self { rules: Some(rules), context, allowance: None }
    }

    /// Gives each call of the rules so many units of fuel, and tells whether one ran out. See [`crate::Wording`].
    pub fn within<T>(self, units: u32, describe: impl FnOnce(Describer) -> T) -> (T, bool) {
        let ran_out = AtomicBool::new(false);
        let described = describe(Describer { allowance: Some((units, &ran_out)), ..self });
        (described, ran_out.into_inner())
    }

    pub fn verb(&self, verb: &[u8]) -> Json {
        match AccountVerb::decode(verb) {
            Some(verb) => json!({ "account": verb }),
            None if let Some(verb) = RecoveryVerb::decode(verb) => json!({ "account": verb }),
            None if AccountVerb::claims(verb) => hex::encode(verb).into(),
            None => self.describe(Subject::Verb(verb), verb),
        }
    }

    pub fn outcome(&self, outcome: &[u8]) -> Json {
        match AccountOutcome::decode(outcome) {
            Some(outcome) => json!({ "account": outcome }),
            None => self.describe(Subject::Outcome(outcome), outcome),
        }
    }

    /// The game's part of a record. Null if the id is vacant.
    pub fn entity(&self, record: &[u8]) -> Json {
        match Entity::split_record(record) {
            Some((entity, account)) => {
                self.describe(Subject::Entity(&entity), &record[..record.len() - account.len()])
            }
            None if record.is_empty() => Json::Null,
            None => hex::encode(record).into(),
        }
    }

    /// The engine's part of a record. Null unless it is a citizen's.
    pub fn account(&self, record: &[u8]) -> Json {
        let Some(mut account) = Account::of_record(record) else { return Json::Null };
        let guard = Guard::of(&account);
        account.keys.retain(|key| key.stored().is_none());
        let mut described = json!(account);
        if guard != Guard::default() {
            described["guard"] = json!(guard);
        }
        described
    }

    pub fn sight(&self, sight: &[u8]) -> Json {
        self.describe(Subject::Sight(sight), sight)
    }

    pub fn page(&self, page: &[u8]) -> Json {
        self.describe(Subject::Page(page), page)
    }

    fn describe(&self, subject: Subject, bytes: &[u8]) -> Json {
        let (units, ran_out) = self.allowance.unzip();
        let units = units.unwrap_or(DESCRIPTION_UNITS_MAX);
        let described =
            self.rules.map_or(Ok(None), |it| it.describe(&self.context, subject, units));
        if let (Err(_), Some(ran_out)) = (&described, ran_out) {
            ran_out.store(true, Relaxed);
        }
        described.ok().flatten().unwrap_or_else(|| hex::encode(bytes).into())
    }
}
