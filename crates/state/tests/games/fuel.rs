//! How metered rules share a tick's fuel, shown with rules that burn as much as they are told.

use super::Story;
use hollowmere_game::{Applied, Call, Context, Entity, Subject, WorldParams};
use hollowmere_protocol::{
    FoundingRecord,
    account::{Account, AccountOutcome, AccountVerb},
    keys::SecretKey,
};
use hollowmere_state::{
    CallLedger, Described, Discipline, Ending, Entry, Execute, Executed, Executor, Hint, Loader,
    Rulebook, Rules, Threads, World, fuel::PER_UNIT,
};
use hollowmere_testing::{Deed, TestCommittee, replica};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

const CAP: u32 = 16_000;
/// The units of all second tries, of all bases of settlements, and of all timers.
const SHARE: u32 = CAP / 16;
const CITIZENS: u32 = CAP;
const ENDLESS: u16 = u16::MAX;
const DONE: &[u8] = b"done";

/// An action of price 1. Fuel is in quarters of a unit.
#[derive(Clone, Copy, Default)]
struct Plan {
    quarters: u16,
    /// The entity, and what this action adds to the fuel and to the steps of its settlement.
    settle: Option<(u16, u16, u16)>,
    timer_quarters: u16,
}

impl Plan {
    fn burning(quarters: u16) -> Self {
        Self { quarters, ..Self::default() }
    }

    fn settling(id: u32, quarters: u16, steps: u16) -> Self {
        Self { settle: Some((id as u16, quarters, steps)), ..Self::default() }
    }

    fn verb(self) -> Vec<u8> {
        hollowmere_protocol::encode(&(0_u8, self.quarters, self.settle, self.timer_quarters))
    }

    fn of(verb: &[u8]) -> Self {
        let (quarters, settle, timer_quarters) = hollowmere_protocol::decode(&verb[1..]).unwrap();
        Self { quarters, settle, timer_quarters }
    }
}

/// An action appends its verb to its citizen's body, and a timer empties that.
#[derive(Debug, Default)]
struct Burner {
    burnt: AtomicU64,
}

impl Rules for Burner {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        fuel: &mut u64,
    ) -> Ending {
        let (mut applied, mut quarters) = (Applied::default(), 0);
        match entry {
            Entry::Apply(call) => {
                let (plan, id) = (Plan::of(call.verb), call.citizen);
                let body = [ledger.entity(id).unwrap().body, call.verb].concat();
                ledger.set_entity(id, &Entity::unseen(&body));
                if plan.timer_quarters > 0 {
                    ledger.wake(id, context.tick + 1);
                }
                assert!(ledger.signer().is_some());
                let settle = plan.settle.map(|it| it.0.into());
                applied = Applied { outcome: DONE.into(), has_earned: false, settle };
                quarters = plan.quarters.into();
            }
            Entry::Settle(id, waiting) => {
                for waiting in waiting.iter_mut() {
                    let (_, own, steps) = Plan::of(waiting.call.verb).settle.unwrap();
                    (0..steps).for_each(|_| _ = ledger.entity(*id));
                    (waiting.outcome, quarters) = (b"settled".into(), quarters + u64::from(own));
                }
            }
            Entry::Wake(id) => {
                quarters = Plan::of(ledger.entity(*id).unwrap().body).timer_quarters.into();
                ledger.set_entity(*id, &Entity::default());
            }
            _ => {}
        }
        let wanted = quarters * PER_UNIT / 4;
        self.burnt.fetch_add(wanted.min(*fuel), Relaxed);
        let Some(left) = fuel.checked_sub(wanted) else { return Ending::OutOfFuel };
        *fuel = left;
        Ending::Done(applied)
    }

    fn hint(&self, _: &Context, _: &[Call], hints: &mut [Hint]) {
        hints.fill(Hint::default());
    }

    fn describe(&self, _: &Context, _: Subject, _: u32) -> Described {
        Ok(None)
    }

    fn check(&self, _: &Context) -> Result<(), String> {
        Ok(())
    }

    fn discipline(&self, _: u32) -> Discipline {
        Discipline::Metered
    }

    fn migrates(&self, _: u32) -> bool {
        false
    }
}

impl Loader for Burner {
    fn rules(&self, _: u32, _: Option<&World>) -> Option<&dyn Rules> {
        Some(self)
    }
}

/// One world on one thread and on three.
struct Pair([(Story, &'static Burner); 2]);

impl Pair {
    fn new() -> Self {
        let params = WorldParams::derive(5, CITIZENS, CITIZENS, 0);
        let world = World::first(
            Rulebook::Loader(&Burner::default()),
            Context::new(&params),
            &Threads::new(3),
        );
        Self([1, 3].map(|threads| {
            let mut committee = TestCommittee::new(4, 0, params, world.roots());
            let record =
                FoundingRecord { tick_work: CAP, ..FoundingRecord::clone(&committee.founding) };
            committee.founding = Arc::new(record.check().unwrap());
            let (burner, founding) =
                (&*Box::leak(Box::<Burner>::default()), committee.founding.clone());
            let header = founding.first_header();
            let executor = Executor::new(founding, Rulebook::Loader(burner), Threads::new(threads));
            (Story { committee, executor, world: world.clone(), header }, burner)
        }))
    }

    /// Also returns the units of fuel that one thread burnt.
    fn tick(&mut self, verbs: impl IntoIterator<Item = (u32, Vec<u8>)>) -> (Executed, u32) {
        let Story { world, header, .. } = &self.0[0].0;
        let expiry = header.tick.0 + 1;
        let inputs = replica::inputs((0..).zip(verbs).map(|(at, (citizen, verb))| {
            let key = Account::of_record(&world.record(citizen).unwrap()).unwrap().keys[0].public;
            Deed { citizen, key, sequence: (expiry << 20) + at, expiry, verb }
        }));
        let [one, three] = self.0.each_mut().map(|(story, burner)| {
            let executed = story.executor.execute(&story.world, &story.header, &inputs).unwrap();
            (story.world, story.header) = (executed.world.clone(), executed.header);
            (executed, burner.burnt.swap(0, Relaxed).div_ceil(PER_UNIT) as u32)
        });
        assert_eq!((one.0.header, &one.0.faults), (three.0.header, &three.0.faults));
        one
    }

    /// Each of the first citizens acts once.
    fn tick_of(&mut self, count: u32, plan: impl Fn(u32) -> Plan) -> (Executed, u32) {
        self.tick((0..count).map(|id| (id, plan(id).verb())))
    }
}

fn count(executed: &Executed, outcome: &[u8]) -> u32 {
    executed.receipts.iter().filter(|it| it.1.outcome == *outcome).count() as u32
}

fn body(executed: &Executed, id: u32) -> Vec<u8> {
    Entity::of_record(&executed.world.record(id).unwrap()).unwrap().body.into()
}

#[test]
fn a_heavy_action_runs_once_after_the_turns_with_32_times_its_fuel_and_is_then_settled() {
    let heavy = Plan { quarters: 4 * 32, ..Plan::settling(9, 0, 0) };
    let [light, too_heavy] = [4, 4 * 32 + 1].map(Plan::burning);
    let (executed, _) =
        Pair::new().tick([(1, heavy), (1, light), (2, too_heavy)].map(|it| (it.0, it.1.verb())));
    let outcomes = Vec::from_iter(executed.receipts.iter().map(|it| it.1.outcome.to_vec()));
    assert_eq!(outcomes, [&b"settled"[..], DONE, &AccountOutcome::OverBudget.encode()]);
    assert_eq!(
        [1, 2].map(|id| body(&executed, id)),
        [[light.verb(), heavy.verb()].concat(), vec![]]
    );
    assert_eq!(Vec::from_iter(executed.faults.iter().map(|it| it.entity)), [2]);
    let account = Account::of_record(&executed.world.record(1).unwrap()).unwrap();
    assert_eq!(account.allowance.spent, 2);
}

#[test]
fn an_action_whose_key_was_revoked_later_in_its_turn_gets_no_second_try() {
    let key = SecretKey::from_seed(&[1; 32]).public();
    let verbs = [Plan::burning(5).verb(), AccountVerb::ReplaceKey { key }.encode()];
    let (executed, _) = Pair::new().tick(verbs.map(|verb| (1, verb)));
    let outcomes =
        Vec::from_iter(executed.receipts.iter().map(|it| AccountOutcome::decode(&it.1.outcome)));
    assert_eq!(outcomes, [AccountOutcome::OverBudget, AccountOutcome::KeysChanged].map(Some));
    assert!(body(&executed, 1).is_empty());
}

#[test]
fn a_flood_of_loops_burns_its_own_fuel_and_the_reserve_and_fails_no_action_that_keeps_to_its_own() {
    let plan = |id| Plan::burning(if id % 10 == 0 { 4 } else { ENDLESS });
    let (executed, burnt) = Pair::new().tick_of(CAP, plan);
    assert_eq!(burnt, CAP + SHARE);
    assert_eq!(count(&executed, DONE), CAP / 10);
    assert_eq!(count(&executed, &AccountOutcome::OverBudget.encode()), CAP - CAP / 10);
    assert!((0..CAP).all(|id| body(&executed, id).is_empty() == (id % 10 != 0)));
}

#[test]
fn heavy_actions_get_the_reserve_in_the_order_of_their_lots_and_the_next_tick_has_a_new_one() {
    let mut pair = Pair::new();
    let lucky = [(); 2].map(|()| {
        let (executed, _) = pair.tick_of(2000, |_| Plan::burning(8));
        assert_eq!(count(&executed, DONE), SHARE / 2);
        assert_eq!(executed.faults.len(), 1);
        let done = executed.receipts.iter().filter(|it| it.1.outcome == *DONE);
        Vec::from_iter(done.map(|it| it.0))
    });
    assert_ne!(lucky[0], lucky[1]);
}

#[test]
fn a_settlement_has_a_base_of_steps_and_fuel_for_one_action_also_beside_a_flood() {
    let (steps, quarters) = (32 * (128 + 1), 4 * 128 + 1);
    for (extra, settled) in [((0, 0), 1), ((1, 0), 0), ((0, 1), 0)] {
        let honest = Plan::settling(1, quarters + extra.0, steps + extra.1);
        let plan = |id| if id == 0 { honest } else { Plan::settling(0, ENDLESS, 0) };
        assert_eq!(count(&Pair::new().tick_of(CAP, plan).0, b"settled"), settled);
    }
}

#[test]
fn endless_settlements_burn_a_quarter_of_the_cap_and_their_bases_however_many_they_are() {
    for settlements in [1, 7, SHARE, SHARE + 1, CAP] {
        let plan = |id| Plan::settling(id % settlements, ENDLESS, 0);
        let (executed, burnt) = Pair::new().tick_of(CAP, plan);
        assert!((CAP / 4..=CAP / 4 + SHARE).contains(&burnt), "{settlements} burnt {burnt}");
        assert_eq!(count(&executed, &AccountOutcome::SettlementFailed.encode()), CAP);
    }
}

#[test]
fn timers_are_charged_for_their_fuel_and_those_beyond_their_share_wait() {
    let mut pair = Pair::new();
    pair.tick_of(300, |_| Plan { timer_quarters: 4 * 10, ..Plan::default() });
    for woken in [100, 200, 300] {
        let (executed, burnt) = pair.tick([(CAP - 1, Plan::default().verb())]);
        assert_eq!((0..300).filter(|&id| body(&executed, id).is_empty()).count(), woken);
        assert_eq!(burnt, SHARE);
    }
}
