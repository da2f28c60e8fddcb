//! Recovery by guardians on the executor that witnesses use: all that it allows, and all that it must not.

use hollowmere_governance::{
    clock::{self, BEAT},
    upgrades::{UPGRADES_ID, record_with_next},
};
use hollowmere_protocol::{
    Action, Entity, EntityId, FoundingRecord, Header, Inputs, Tick, Upgrade, WorldParams,
    account::{Account, AccountOutcome, AccountOutcome::*, AccountVerb, lapse_ticks},
    keys::PublicKey,
    recovery::{CLOCK_ID, Guard, Guardians, RecoveryVerb, RecoveryVerb::*, Timing},
};
use hollowmere_rules::{Hollowmere, Verb};
use hollowmere_state::{Execute, Executor, Threads, World};
use hollowmere_testing::{Deed, Random, TestCommittee, first_world};
use serde_json::json;
use std::ops::Range;

/// Long enough for the same beats as in a world with the usual notice.
const DELAY: u32 = 640;
const WARD: EntityId = 10;
const FRIENDS: [EntityId; 3] = [11, 12, 13];
const STRANGER: EntityId = 14;
const NEW: PublicKey = PublicKey([200; 32]);
const OTHER: PublicKey = PublicKey([201; 32]);
const GUEST: PublicKey = PublicKey([202; 32]);

fn key_of(citizen: EntityId) -> PublicKey {
    PublicKey([citizen as u8; 32])
}

fn naming(citizens: &[EntityId], needed: u8, delay_ticks: u32) -> RecoveryVerb {
    NameGuardians(Guardians { citizens: citizens.into(), needed, delay_ticks })
}

struct Town {
    committee: TestCommittee,
    executor: Executor,
    world: World,
    header: Header,
    sequence: u64,
}

impl Town {
    /// Of citizens who have earned something, but for the ward.
    fn with(upgrade: Upgrade) -> Self {
        let params = WorldParams { citizen_slots: 250, ..WorldParams::derive(1, 2, 200, 0) };
        let mut world = first_world(&params);
        for _ in 0..upgrade.0 {
            let record = record_with_next(world.record(UPGRADES_ID).as_deref(), Tick(0));
            world = world.with_record(UPGRADES_ID, record);
        }
        let mut committee = TestCommittee::new(4, 0, params, world.roots());
        let record = FoundingRecord::clone(&committee.founding);
        committee.founding =
            FoundingRecord { notice_ticks: DELAY, ..record }.check().unwrap().into();
        let executor = Executor::new(committee.founding.clone(), &Hollowmere, Threads::ONE);
        let header = committee.founding.first_header();
        let mut town = Self { committee, executor, world, header, sequence: 0 };
        (WARD..=STRANGER).for_each(|id| town.join(id, key_of(id)));
        (FRIENDS[0]..=STRANGER).for_each(|id| town.earn(id));
        town
    }

    /// In which two of the ward's three friends can recover it.
    fn guarded() -> Self {
        let mut town = Self::with(Upgrade::GUARDIANS);
        assert_eq!(town.own(WARD, naming(&FRIENDS, 2, DELAY)), KeysChanged);
        town.wait_out();
        town
    }

    /// In which they have approved [`NEW`].
    fn recovering() -> Self {
        let mut town = Self::guarded();
        assert_eq!([11, 12].map(|id| town.approve(id, NEW)), [KeysChanged; 2]);
        town
    }

    fn join(&mut self, id: EntityId, key: PublicKey) {
        let join = self.deed(id, key, AccountVerb::Join { name: "Ada".into() }.encode());
        assert!(self.tick(vec![join])[0].is_some());
    }

    fn earn(&mut self, id: EntityId) {
        let (record, account) = (self.world.record(id).unwrap(), self.account(id));
        let account = Account { has_earned: true, ..account };
        self.world =
            self.world.with_record(id, account.record_with(&Entity::of_record(&record).unwrap()));
    }

    fn account(&self, id: EntityId) -> Account {
        Account::of_record(&self.world.record(id).unwrap()).unwrap()
    }

    fn open(&self) -> u64 {
        clock::read(&self.world).open
    }

    fn guard(&self) -> Guard {
        Guard::of(&self.account(WARD)).at(self.open())
    }

    fn deed(&mut self, citizen: EntityId, key: PublicKey, verb: Vec<u8>) -> Action {
        self.sequence += 1;
        Deed { citizen, key, sequence: self.sequence, expiry: self.header.tick.0 + 90, verb }
            .action()
    }

    /// The outcome of each.
    fn tick(&mut self, actions: Vec<Action>) -> Vec<Option<Vec<u8>>> {
        let inputs = Inputs::new(actions.clone());
        let executed = self.executor.execute(&self.world, &self.header, &inputs).unwrap();
        let outcome = |action: &Action| {
            let mut receipts = executed.receipts.of(action.citizen).iter();
            Some(receipts.find(|it| it.action == action.id())?.outcome.to_vec())
        };
        let outcomes = actions.iter().map(outcome).collect();
        (self.world, self.header) = (executed.world, executed.header);
        outcomes
    }

    /// `None` if it gets no receipt.
    fn send(&mut self, id: EntityId, key: PublicKey, verb: Vec<u8>) -> Option<AccountOutcome> {
        let deed = self.deed(id, key, verb);
        self.tick(vec![deed]).remove(0).map(|outcome| AccountOutcome::decode(&outcome).unwrap())
    }

    fn own(&mut self, id: EntityId, verb: RecoveryVerb) -> AccountOutcome {
        self.send(id, key_of(id), verb.encode()).unwrap()
    }

    fn add_key(&mut self, id: EntityId, key: PublicKey, owner: bool) {
        let verb = AccountVerb::AddKey { key, owner }.encode();
        assert_eq!(self.send(id, key_of(id), verb), Some(KeysChanged));
    }

    fn approve(&mut self, guardian: EntityId, key: PublicKey) -> AccountOutcome {
        self.own(guardian, ApproveRecovery { ward: WARD, key })
    }

    fn claims(&mut self, key: PublicKey) -> bool {
        self.send(WARD, key, ClaimRecovery.encode());
        self.account(WARD).is_owner(&key)
    }

    fn beats(&self, seats: Range<usize>, seen: Tick) -> Vec<Action> {
        let beat = |seat: usize| {
            let key = self.committee.keys[seat].ed25519().public();
            let expiry = self.header.tick.0 + 1;
            Deed { citizen: CLOCK_ID, key, sequence: seen.0, expiry, verb: BEAT.into() }.action()
        };
        seats.map(beat).collect()
    }

    /// So many ticks, in which these seats beat as honest witnesses do.
    fn pass(&mut self, ticks: u64, seats: Range<usize>) {
        let every = Timing::of(&self.committee.founding).beat_ticks();
        for _ in 0..ticks {
            let is_due = self.header.tick.is_multiple_of(every);
            self.tick(if is_due { self.beats(seats.clone(), self.header.tick) } else { vec![] });
        }
    }

    fn wait_out(&mut self) {
        self.pass(u64::from(DELAY) + 180, 0..4);
    }
}

#[test]
fn enough_guardians_add_an_owner_after_the_whole_delay_and_never_sooner() {
    // The approval falls on different ticks between two beats, with the clock running or not.
    for (offset, is_running) in
        [0, 1, 17, 39, 95].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut town = Town::guarded();
        if is_running {
            town.approve(11, NEW);
            town.pass(100, 0..4);
        }
        town.pass(offset, 0..4);
        assert_eq!([11, 12].map(|id| town.approve(id, NEW)), [KeysChanged; 2]);
        let approved = town.header.tick;
        while town.guard().recovery_of(&NEW).unwrap().due.unwrap() > town.open() {
            let claim = town.deed(WARD, NEW, ClaimRecovery.encode());
            let is_due = town.header.tick.is_multiple_of(40);
            let beats = town.beats(0..if is_due { 4 } else { 0 }, town.header.tick);
            assert_eq!(town.tick([vec![claim], beats].concat())[0], None);
        }
        let waited = town.header.tick - approved;
        assert!((640..800).contains(&waited), "{waited} ticks");
        assert!(!town.claims(OTHER) && town.claims(NEW));
        assert!(town.account(WARD).is_owner(&key_of(WARD)));
        assert_eq!((town.guard().approvals.len(), town.guard().guardians.needed), (0, 2));
    }
}

#[test]
fn too_few_guardians_other_keys_strangers_and_guests_recover_nothing() {
    let mut town = Town::guarded();
    town.add_key(13, GUEST, false);
    assert_eq!([NEW; 2].map(|key| town.approve(11, key)), [KeysChanged; 2]);
    assert_eq!(town.approve(12, OTHER), KeysChanged);
    assert_eq!([STRANGER, WARD].map(|id| town.approve(id, NEW)), [NoSuchKey; 2]);
    let approval = ApproveRecovery { ward: WARD, key: NEW };
    assert_eq!(town.send(13, GUEST, approval.encode()), Some(NotOwner));
    for key in [PublicKey([0; 32]), key_of(WARD)] {
        assert_eq!(town.approve(13, key), BadKey);
    }
    for ward in [0, 99, 250, CLOCK_ID, u32::MAX] {
        assert_eq!(town.own(11, ApproveRecovery { ward, key: NEW }), NoSuchKey);
    }
    town.wait_out();
    assert!(!town.claims(NEW) && !town.claims(OTHER));

    // An old approval lends its age to no other.
    assert_eq!(town.approve(12, NEW), KeysChanged);
    town.pass(u64::from(DELAY) - 1, 0..4);
    assert!(!town.claims(NEW));
    assert_eq!(town.own(11, WithdrawApproval { ward: WARD }), KeysChanged);
    town.wait_out();
    assert!(!town.claims(NEW));
}

#[test]
fn the_quick_ticks_after_a_halt_use_up_no_delay_whatever_a_cheat_puts_into_them() {
    let mut town = Town::recovering();
    town.pass(200, 0..4);
    let before = town.open();
    // A cheating leader fills each overdue tick, and a cheating seat beats in each.
    for _ in 0..3 * DELAY {
        let mut actions = town.beats(0..1, town.header.tick);
        actions.push(town.deed(STRANGER, key_of(STRANGER), vec![]));
        town.tick(actions);
    }
    assert!(town.open() <= before + 40 && !town.claims(NEW));
    // Once an honest seat beats again, the cheat would cross the halt in small steps.
    let mut town = Town::recovering();
    town.pass(200, 0..4);
    let (before, halted) = (town.open(), town.header.tick);
    town.pass(3 * u64::from(DELAY), 0..0);
    town.tick(town.beats(1..2, town.header.tick));
    for step in 1..=48 {
        town.tick(town.beats(0..1, halted + 40 * step));
    }
    town.pass(80, 0..4);
    assert!(town.open() <= before + 80 && !town.claims(NEW));
    // The rest of the delay runs with one honest seat more than can cheat.
    town.pass(DELAY.into(), 2..4);
    assert!(town.claims(NEW));
}

#[test]
fn a_beat_counts_once_and_only_from_a_seat_and_while_a_delay_runs() {
    let mut town = Town::guarded();
    assert_eq!(town.tick(town.beats(0..1, town.header.tick)), [None]);
    town.approve(11, NEW);
    let seen = town.header.tick;
    let (mut forged, early) = (town.beats(1..2, seen), town.beats(2..3, seen + 1));
    forged[0].body.key = key_of(11);
    let counted = town.tick([town.beats(0..1, seen), forged, early].concat());
    assert_eq!(Vec::from_iter(counted.iter().map(Option::is_some)), [true, false, false]);
    assert_eq!(town.tick(town.beats(0..1, seen)), [None]);
}

#[test]
fn any_owner_cancels_up_to_the_claim_though_a_guest_spends_the_allowance() {
    let mut town = Town::recovering();
    town.add_key(WARD, GUEST, false);
    town.add_key(WARD, PublicKey([255; 32]), true);
    town.wait_out();
    assert_eq!(town.send(WARD, GUEST, CancelRecovery.encode()), Some(NotOwner));
    assert_eq!(town.send(WARD, NEW, CancelRecovery.encode()), None);
    let mut actions = Vec::from_iter((0..20).map(|_| town.deed(WARD, GUEST, vec![])));
    actions
        .extend([(); 2].map(|()| town.deed(WARD, PublicKey([255; 32]), CancelRecovery.encode())));
    let outcomes = town.tick(actions);
    assert_eq!(outcomes[19..], [None, Some(KeysChanged.encode()), None]);
    assert!(!town.claims(NEW));
    // The guardians must begin again, and wait again.
    assert_eq!([11, 12].map(|id| town.approve(id, NEW)), [KeysChanged; 2]);
    town.pass(u64::from(DELAY) - 1, 0..4);
    assert!(!town.claims(NEW));
}

#[test]
fn a_change_of_guardians_waits_for_the_delay_in_force_and_can_be_called_off() {
    let mut town = Town::with(Upgrade::GUARDIANS);
    town.earn(WARD);
    assert_eq!(town.own(WARD, naming(&FRIENDS, 2, 2 * DELAY)), KeysChanged);
    town.wait_out();
    assert_eq!((town.approve(11, NEW), town.guard().guardians.needed), (NoSuchKey, 0));
    town.wait_out();
    assert_eq!(town.approve(11, NEW), KeysChanged);

    let hostile = naming(&[STRANGER], 1, DELAY);
    assert_eq!(town.own(WARD, hostile.clone()), KeysChanged);
    town.wait_out();
    assert_eq!(town.approve(STRANGER, OTHER), NoSuchKey);
    assert_eq!(town.own(WARD, naming(&FRIENDS, 2, 2 * DELAY)), KeysChanged);
    assert_eq!(town.guard().change, None);
    town.wait_out();
    assert_eq!(town.guard().guardians.citizens, FRIENDS);

    town.own(WARD, hostile);
    (0..2).for_each(|_| town.wait_out());
    assert_eq!([11, STRANGER].map(|id| town.approve(id, OTHER)), [NoSuchKey, KeysChanged]);
}

#[test]
fn guardians_who_are_being_removed_cannot_outrun_that() {
    let mut town = Town::recovering();
    town.pass(600, 0..4);
    assert_eq!(town.own(WARD, NameGuardians(Guardians::default())), KeysChanged);
    // A cancellation that comes late must not bring them back.
    assert_eq!(town.own(WARD, CancelRecovery), NoSuchKey);
    assert_eq!([11, 12].map(|id| town.approve(id, NEW)), [NoSuchKey; 2]);
    town.wait_out();
    assert_eq!((town.approve(11, NEW), town.guard()), (NoSuchKey, Guard::default()));
    assert!(!town.claims(NEW));
}

#[test]
fn a_revoked_key_does_not_come_back_through_earlier_approvals() {
    let revocations = [
        (key_of(WARD), AccountVerb::RevokeKey { key: NEW }),
        (NEW, AccountVerb::ReplaceKey { key: GUEST }),
    ];
    for (signer, verb) in revocations {
        let mut town = Town::recovering();
        town.approve(13, OTHER);
        town.add_key(WARD, NEW, true);
        town.wait_out();
        assert_eq!(town.send(WARD, signer, verb.encode()), Some(KeysChanged));
        assert!(!town.claims(NEW));
        assert_eq!(town.guard().approvals.len(), 1);
    }
}

#[test]
fn no_guardianship_passes_to_the_next_holder_of_either_slot() {
    let mut town = Town::recovering();
    town.join(20, key_of(20));
    // One that can lapse, a founding citizen, a vacant slot, a thing and a reserved id.
    for unfit in [20, 1, 21, 250, CLOCK_ID] {
        assert_eq!(town.own(STRANGER, naming(&[unfit], 1, DELAY)), BadKey, "{unfit}");
    }
    town.pass(lapse_ticks(&town.committee.founding.world) + 1, 0..4);
    let join = town.deed(11, OTHER, AccountVerb::Join { name: "Eve".into() }.encode());
    assert_eq!(town.tick(vec![join]), [None]);
    town.join(WARD, OTHER);
    assert_eq!((town.guard(), town.approve(11, NEW)), (Guard::default(), NoSuchKey));
    assert!(!town.claims(NEW));
}

#[test]
fn bad_lists_counts_and_delays_are_refused() {
    let mut town = Town::with(Upgrade::GUARDIANS);
    let before = town.guard();
    for bad in [
        naming(&[11, 11], 2, DELAY),
        naming(&[12, 11], 2, DELAY),
        naming(&[WARD, 11], 1, DELAY),
        naming(&Vec::from_iter(11..19), 1, DELAY),
        naming(&FRIENDS, 0, DELAY),
        naming(&FRIENDS, 4, DELAY),
        naming(&[], 0, DELAY),
        naming(&FRIENDS, 2, DELAY - 1),
        naming(&FRIENDS, 2, u32::MAX),
    ] {
        assert_eq!(town.own(WARD, bad.clone()), Malformed, "{bad:?}");
    }
    assert_eq!((town.guard(), town.world.record(CLOCK_ID)), (before, None));
}

#[test]
fn a_citizen_with_all_its_keys_is_recovered_and_a_claim_applies_once() {
    let mut town = Town::recovering();
    for number in 100..107 {
        town.add_key(WARD, PublicKey([number; 32]), number != 103);
    }
    town.wait_out();
    let mut actions =
        Vec::from_iter((0..20).map(|_| town.deed(WARD, PublicKey([103; 32]), vec![])));
    let claim = town.deed(WARD, NEW, ClaimRecovery.encode());
    actions.push(claim.clone());
    assert_eq!(town.tick(actions)[19..], [None, Some(KeysChanged.encode())]);
    let account = town.account(WARD);
    assert!(account.is_owner(&NEW) && account.live_key(&PublicKey([103; 32])).is_none());
    assert_eq!(account.keys.iter().filter(|key| key.revoked_at.is_none()).count(), 8);
    town.pass(4, 0..0);
    assert_eq!(town.tick(vec![claim]), [None]);
}

#[test]
fn neither_play_nor_changes_of_keys_touch_the_guardians() {
    let mut town = Town::recovering();
    let before = town.guard();
    let say = town.deed(WARD, key_of(WARD), Verb::Say { text: "Hello".into() }.encode());
    assert_eq!(AccountOutcome::decode(&town.tick(vec![say]).remove(0).unwrap()), None);
    // A citizen has as many places for keys as one without guardians.
    let mut key = key_of(WARD);
    for number in 100..=115 {
        let verb = AccountVerb::ReplaceKey { key: PublicKey([number; 32]) }.encode();
        let expected = if number < 115 { KeysChanged } else { TooManyKeys };
        assert_eq!(town.send(WARD, key, verb), Some(expected));
        key = PublicKey([number.min(114); 32]);
    }
    town.pass(101, 0..0);
    let zero = PublicKey([0; 32]);
    for (verb, expected) in [
        (AccountVerb::AddKey { key: zero, owner: true }, BadKey),
        (AccountVerb::RevokeKey { key: zero }, NoSuchKey),
        (AccountVerb::AddKey { key: OTHER, owner: true }, KeysChanged),
    ] {
        assert_eq!(town.send(WARD, key, verb.encode()), Some(expected));
    }
    assert_eq!(town.guard(), before);
    // To an older client, what stores them is revoked and has used no number.
    let account = town.account(WARD);
    let stored = Vec::from_iter(account.keys.iter().filter(|key| key.stored().is_some()));
    assert!(!stored.is_empty());
    assert!(stored.iter().all(|key| key.revoked_at.is_some() && key.window.next() == 0));
}

#[test]
fn before_the_upgrade_the_verbs_are_as_malformed_as_they_always_were() {
    let mut town = Town::with(Upgrade::MODULES);
    for verb in [naming(&FRIENDS, 2, DELAY), CancelRecovery, ClaimRecovery] {
        assert_eq!(town.own(WARD, verb), Malformed);
    }
    assert_eq!(town.tick(town.beats(0..4, town.header.tick)), [None, None, None, None]);
    assert_eq!((town.account(WARD).keys.len(), town.world.record(CLOCK_ID)), (1, None));
}

#[test]
fn a_crowd_that_guards_itself_gets_the_same_result_on_any_number_of_threads() {
    let (mut town, mut random, mut claimed) = (Town::guarded(), Random(5), 0);
    for id in 20..240 {
        town.join(id, key_of(id));
        town.earn(id);
    }
    let many = Executor::new(town.committee.founding.clone(), &Hollowmere, Threads::new(4));
    for round in 0..8 {
        let mut actions = Vec::new();
        for id in (20..240).flat_map(|id| [id; 12]) {
            let near = (id + random.below(5)).saturating_sub(4);
            let (key, verb) = match random.below(if round == 0 { 1 } else { 80 }) {
                0 if round % 4 == 0 => (key_of(id), naming(&[id + 1, id + 2], 1, DELAY).encode()),
                1 => (key_of(id), CancelRecovery.encode()),
                2..6 => (key_of(id), WithdrawApproval { ward: near }.encode()),
                6..12 => (PublicKey([250; 32]), ClaimRecovery.encode()),
                12..40 => {
                    (key_of(id), ApproveRecovery { ward: near, key: PublicKey([250; 32]) }.encode())
                }
                _ => (key_of(id), Verb::Say { text: "Hello".into() }.encode()),
            };
            actions.push(town.deed(id, key, verb));
        }
        let other = many.execute(&town.world, &town.header, &Inputs::new(actions.clone())).unwrap();
        town.tick(actions);
        assert_eq!(other.header, town.header);
        town.wait_out();
        claimed = (20..240).filter(|&id| town.account(id).is_owner(&PublicKey([250; 32]))).count();
    }
    assert!(claimed > 20, "{claimed}");
}

/// The other clients read the same file. `UPDATE_VECTORS=1` writes it.
#[test]
fn the_vectors_are_what_the_engine_writes() {
    let (mut town, mut guards) = (Town::with(Upgrade::GUARDIANS), Vec::new());
    let mut note = |town: &Town| {
        let (guard, record) =
            (town.guard(), hex::encode(town.account(WARD).record_with(&Entity::default())));
        guards.push(json!({
            "record": record, "clock": hex::encode(clock::read(&town.world).record()),
            "guardians": guard.guardians, "change": guard.change, "recoveries": guard.recoveries(),
        }));
    };
    note(&town);
    town.own(WARD, naming(&FRIENDS, 2, DELAY));
    note(&town);
    town.wait_out();
    note(&town);
    for (guardian, key) in [(13, OTHER), (12, NEW), (11, OTHER)] {
        town.approve(guardian, key);
        town.pass(50, 0..3);
        note(&town);
    }
    let verbs = [
        naming(&[11, 12, 70_000], 2, 432_000),
        ApproveRecovery { ward: WARD, key: NEW },
        WithdrawApproval { ward: WARD },
        CancelRecovery,
        ClaimRecovery,
    ];
    assert!(verbs.iter().all(|verb| AccountVerb::decode(&verb.encode()).is_none()));
    let verbs = verbs.map(|verb| json!({ "bytes": hex::encode(verb.encode()), "verb": verb }));
    let vectors =
        json!({ "request": format!("recover-{WARD}-{NEW}"), "verbs": verbs, "guards": guards });
    let (text, path) = (format!("{vectors:#}\n"), "../../vectors/recovery.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}

#[test]
fn from_upgrade_4_a_guest_cannot_crowd_out_its_owners_verbs_and_their_number_stays_bounded() {
    for (upgrade, overdraft) in [(Upgrade::GUARDIANS, 0), (Upgrade::WHOLE_MIGRATIONS, 4)] {
        // A tick takes a citizen's actions in the order of their keys.
        let (mut town, guest) = (Town::with(upgrade), PublicKey([2; 32]));
        town.own(WARD, naming(&FRIENDS, 2, DELAY));
        town.add_key(11, guest, false);
        town.wait_out();
        let mut flood = |owners_count| {
            let approval = ApproveRecovery { ward: WARD, key: NEW }.encode();
            let mut actions = Vec::from_iter((0..20).map(|_| town.deed(11, guest, vec![])));
            actions.push(town.deed(11, guest, approval.clone()));
            actions.push(town.deed(11, key_of(11), vec![]));
            actions.extend((0..owners_count).map(|_| town.deed(11, key_of(11), approval.clone())));
            let outcomes = town.tick(actions);
            assert_eq!(outcomes[20..22], [None, None]);
            (outcomes.iter().flatten().count(), outcomes.get(22).cloned().flatten())
        };
        let approved = (overdraft > 0).then(|| KeysChanged.encode());
        assert_eq!(flood(10), (16 + overdraft, approved.clone()));
        // The overdraft is paid back before the guest gets another turn.
        assert_eq!(flood(10), (4, approved));
        assert_eq!(flood(0), (4 - overdraft, None));
    }
}
