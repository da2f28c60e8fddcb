//! Hollowmere as the engine sees it.

use crate::{
    Citizen, Failure, Outcome, Page, Params, Record, Sight, VERSION_SAFE_STAKES, VERSION_SOCIAL,
    Verb,
    clearing::Clearing,
    fields::Fields,
    first_page, first_record,
    founding::{Chance, first_vaults, house_pages},
    page::{in_turn, journal_page, vault_page},
    society,
    turn::{Turn, newcomer},
    verb::{CANCEL_TAG, MOVE_TAG, SAY_TAG, TRADE_TAG},
};
use alloc::vec::Vec;
use hollowmere_game::{Applied, Call, Context, Game, Json, Ledger, Reads, Subject, Waiting};
use hollowmere_social::{Lists, Mailbox};
use serde_json::{json, to_value};

/// The newest version that is compiled into the program. Versions start at 1, and these stay, for replay.
/// Version 2 adds a good, the woven cloak. Version 3 adds the verbs `finish` and `swap`.
pub const VERSION_NATIVE: u32 = 3;

/// The newest version, which runs only as [`MODULE`]. Version 4 is version 3 with fuel and budgets.
/// Version 5 adds handles, friends, mute lists and letters. In version 6 a failed clearing loses no stake.
pub const VERSION_MODULE: u32 = 6;

/// This crate as WebAssembly. It is committed, so that the program builds with any compiler and
/// without that target. `cargo xtask modules` writes it again, and a test fails until then.
#[cfg(not(target_family = "wasm"))]
pub const MODULE: &[u8] = include_bytes!("../hollowmere.wasm");

#[cfg(target_family = "wasm")]
hollowmere_guest::export!(Hollowmere);

#[derive(Clone, Copy, Debug)]
pub struct Hollowmere;

impl Game for Hollowmere {
    fn name(&self) -> &'static str {
        "hollowmere"
    }

    fn version_newest(&self) -> u32 {
        if cfg!(target_family = "wasm") { VERSION_MODULE } else { VERSION_NATIVE }
    }

    fn check(&self, context: &Context) -> Result<(), &'static str> {
        if !context.params.is_empty() {
            return Err("this game takes no parameters of its own");
        }
        Params(*context.world).check()
    }

    fn first(&self, context: &Context, id: u32, ledger: &mut dyn Ledger) {
        let params = &Params(*context.world);
        let Some(record) = first_record(params, id) else { return };
        record.write(id, ledger);
        let page_count = match record {
            Record::Citizen(citizen) => citizen.vaults.saturating_mul(2),
            _ => house_pages(params, id),
        };
        for number in 0..page_count {
            ledger.set_page(id, number, first_page(params, id, number));
        }
    }

    fn join(&self, context: &Context, id: u32, name: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        let citizen = newcomer(&Params(*context.world), id, name.into(), context.tick);
        let outcome =
            Outcome::Joined { at: citizen.walk.to, inherited: ledger.entity(id).is_some() };
        Record::Citizen(citizen).write(id, ledger);
        outcome.encode()
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let outcome = act(context, call, ledger).unwrap_or_else(Outcome::Failed);
        let settle = outcome.market().and_then(|good| Params(*context.world).book(good));
        Applied { outcome: outcome.encode(), has_earned: outcome.is_earning(), settle }
    }

    fn settle(&self, context: &Context, id: u32, waiting: &mut [Waiting], ledger: &mut dyn Ledger) {
        let seed = u64::from_le_bytes(*context.seed.last_chunk().unwrap_or(&[0; 8]));
        let chance = Chance(Chance(seed ^ context.tick).next() ^ u64::from(id));
        let params = &Params(*context.world);
        Clearing {
            params,
            version: context.version,
            directory: params.directory().filter(|_| context.version >= VERSION_SOCIAL),
            ledger,
            chance,
            added_slots: context.added_slots,
        }
        .run(id, waiting);
    }

    /// No action reads another page than the one named here. A resource's guard and a plot's former owner
    /// are not foretold.
    fn reads(&self, context: &Context, call: &Call) -> Reads {
        let params = &Params(*context.world);
        let own_page = |number| Reads { page: Some((call.citizen, number)), ..Reads::default() };
        if call.verb.first() == Some(&MOVE_TAG) {
            return Reads::default();
        }
        // Decoding the text would allocate.
        if call.verb.first() == Some(&SAY_TAG) {
            return own_page(journal_page(first_vaults(params, call.citizen), call.sequence));
        }
        match Fields(call.verb).common_verb().or_else(|| Verb::decode(call.verb)) {
            Some(
                Verb::Gather { resource: id }
                | Verb::Attack { creature: id }
                | Verb::Offer { to: id, .. }
                | Verb::Accept { from: id, .. }
                | Verb::Visit { citizen: id },
            ) => Reads { entity: Some(id), ..Reads::default() },
            Some(Verb::Deposit { vault, .. } | Verb::Withdraw { vault, .. }) => {
                own_page(vault_page(vault))
            }
            Some(Verb::Build { plot, .. }) => {
                let number = in_turn(house_pages(params, plot), call.sequence);
                Reads { entity: Some(plot), page: Some((plot, number)), is_contended: false }
            }
            Some(verb) if verb.is_social() => society::reads(params, call.citizen, &verb),
            _ => Reads::default(),
        }
    }

    fn may_settle(&self, _: &Context, call: &Call) -> bool {
        matches!(call.verb, [TRADE_TAG | CANCEL_TAG, ..])
    }

    fn describe(&self, _: &Context, subject: Subject) -> Option<Json> {
        match subject {
            Subject::Verb(bytes) => to_value(Verb::decode(bytes)?).ok(),
            Subject::Outcome(bytes) => to_value(Outcome::decode(bytes)?).ok(),
            Subject::Entity(entity) => to_value(Record::of_entity(entity)?).ok(),
            Subject::Sight(bytes) => to_value(Sight::decode(bytes)?).ok(),
            Subject::Page(bytes) => match (Lists::decode(bytes), Mailbox::decode(bytes)) {
                (Some(lists), _) => Some(json!({ "lists": lists })),
                (_, Some(mailbox)) => Some(json!({ "box": mailbox })),
                _ => to_value(Page::decode(bytes)?).ok(),
            },
        }
    }
}

/// A failure changes nothing.
fn act(context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Result<Outcome, Failure> {
    let (params, version, tick) = (&Params(*context.world), context.version, context.tick);
    // A build that lacks a later version's rows cannot decode them, and all builds must agree.
    let known = || Verb::decode(call.verb).filter(|verb| verb.since() <= version);
    let verb = Fields(call.verb).common_verb().or_else(known);
    let verb = verb.ok_or(Failure::Malformed)?;
    if verb.is_social() {
        return society::act(context, call, ledger, verb);
    }
    let uses_goods = !matches!(verb, Verb::Move { .. } | Verb::Travel { .. } | Verb::Say { .. });
    Citizen::update_part(call.citizen, uses_goods, ledger, |citizen, ledger| {
        let seed = &context.seed;
        let outcome = Turn { params, version, tick, seed, call, ledger, citizen }.act(verb)?;
        // The clearing notes a trade, once that has happened.
        if version < VERSION_SAFE_STAKES || outcome.market().is_none() {
            citizen.career.note(&outcome, version);
        }
        Ok(outcome)
    })
}
