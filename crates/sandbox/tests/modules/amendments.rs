//! A world votes for a module by its hash, and gets the bytes through its own ticks.

use crate::story::{Story, handmade};
use hollowmere_game::{Context, WorldParams};
use hollowmere_governance::{
    admits,
    amendment::{Amendment, Schedule, voter_id},
    chunks::{ModuleName, Search, verbs},
    modules::{MODULES_ID, Shelves},
    proposal::{Proposal, Source},
    upgrades::{UPGRADES_ID, record_with_next},
};
use hollowmere_protocol::{Action, Build, FoundingRecord, Header, Inputs, Tick};
use hollowmere_rules::Hollowmere;
use hollowmere_sandbox::Library;
use hollowmere_state::{
    Execute, ExecuteError, Executed, Executor, Loader, Native, Opened, Store, Threads, World,
};
use hollowmere_testing::{Deed, MemoryDisk, Mob, replica};
use std::sync::Arc;

const NOTICE_TICKS: u64 = 3;
/// So many that the next amendment cuts their migration off.
const ENTITIES: usize = 2_500;

struct Town {
    story: Story,
    first: World,
    history: Vec<(Inputs, Header)>,
    mob: Mob,
}

impl Town {
    /// Of four seats, on version 1 of the native rules.
    fn with_upgrades(count: usize) -> Self {
        Self::of_entities(700, count)
    }

    fn of_entities(entities: u32, count: usize) -> Self {
        let params = WorldParams::derive(11, 100, entities, 0);
        let mut story = Story::new(&Native(&Hollowmere), Context::new(&params), 1);
        let upgrades = (0..count)
            .fold(None, |old: Option<Vec<_>>, _| Some(record_with_next(old.as_deref(), Tick(0))));
        story.world = story.world.with_record(UPGRADES_ID, upgrades.unwrap());
        Self::begun(story, &params)
    }

    fn founded_on(wasm: &[u8]) -> Self {
        let params = WorldParams::derive(11, 100, 700, 0);
        let mut story = Story::new(&Native(&Hollowmere), Context::new(&params), 1);
        let library = Library::of_module(wasm).unwrap();
        story.world = World::first(library, Context::new(&params), &Threads::ONE);
        Self::begun(story, &params)
    }

    fn begun(mut story: Story, params: &WorldParams) -> Self {
        let mut record = FoundingRecord::clone(&story.committee.founding);
        (record.notice_ticks, record.first_state) = (NOTICE_TICKS as u32, story.world.roots());
        story.committee.founding = Arc::new(record.check().unwrap());
        story.header = story.committee.founding.first_header();
        let (first, mob) = (story.world.clone(), Mob::new(params, 1, 10));
        let mut town = Self { story, first, history: Vec::new(), mob };
        town.story.executor = town.newcomer();
        town
    }

    /// An executor that has been given no module.
    fn newcomer(&self) -> Executor {
        let library = Library::new("hollowmere", Some(&Hollowmere));
        Executor::new(self.story.committee.founding.clone(), library, Threads::ONE)
    }

    fn next_tick(&self) -> Tick {
        self.story.header.tick.next()
    }

    fn by_seat(&self, seat: u16, citizen: u32, sequence: u64, verb: Vec<u8>) -> Deed {
        let key = self.story.committee.founding.witnesses[usize::from(seat)].ed25519;
        Deed { citizen, key, sequence, expiry: self.next_tick().0 + 50, verb }
    }

    /// Beside the actions of a mob. Returns how many of these deeds counted.
    fn tick(&mut self, mut deeds: Vec<Deed>) -> usize {
        let tick = self.next_tick().0;
        let played = self.mob.deeds(tick, 20, |id| self.story.world.record(id));
        deeds.extend(played.into_iter().filter(|it| it.citizen < 100));
        let inputs = replica::inputs(deeds);
        let Executed { receipts, header, .. } = self.story.tick(&inputs);
        self.history.push((inputs, header));
        receipts.iter().filter(|it| it.0 >= MODULES_ID).count()
    }

    fn pass_until(&mut self, tick: u64) {
        (self.next_tick().0..=tick).for_each(|_| _ = self.tick(Vec::new()));
    }

    fn votes(&self, seats: u16, verb: &[u8]) -> Vec<Deed> {
        (0..seats)
            .map(|seat| self.by_seat(seat, voter_id(seat), self.next_tick().0, verb.into()))
            .collect()
    }

    fn propose(&mut self, seats: u16, wasm: &[u8], (version, first_tick): (u32, u64)) -> usize {
        self.tick(self.votes(seats, &proposal(wasm, (version, first_tick))))
    }

    /// Those of this module, from the place that the upload has reached.
    fn chunks(&self, seat: u16, wasm: &[u8]) -> Vec<Deed> {
        let Some(upload) = Shelves::of(&self.story.world).upload else { return Vec::new() };
        let chunks = verbs(wasm).into_iter().enumerate().skip(upload.place());
        chunks.map(|(at, verb)| self.by_seat(seat, MODULES_ID, upload.sequence(at), verb)).collect()
    }

    fn adopt(&mut self, wasm: &[u8], amendment: (u32, u64)) {
        self.propose(3, wasm, amendment);
        self.tick(self.chunks(0, wasm));
    }

    fn is_admitted(&self, action: &Action) -> bool {
        admits(action, &self.story.world, self.next_tick(), &self.story.committee.founding)
    }

    /// The version of this tick by the newest state, and its module unless it is native.
    fn rules_at(&self, tick: u64) -> (u32, Option<ModuleName>) {
        let (world, tick) = (&self.story.world, Tick(tick));
        let schedule = Schedule::of(world, &self.story.committee.founding);
        (schedule.version_at(tick), Shelves::of(world).module_at(&schedule, tick))
    }

    /// Runs a tick with one action, and says whether its outcome is that of [`marked`].
    fn plays_as(&mut self, mark: u8) -> bool {
        let inputs = self.story.inputs([(7, [0x1f])]);
        let executed = self.story.executor.execute(&self.story.world, &self.story.header, &inputs);
        executed.unwrap().receipts.of(7)[0].outcome[0] == mark
    }

    fn assert_replays(&self) {
        let (mut world, mut header) =
            (self.first.clone(), self.story.committee.founding.first_header());
        let executor = self.newcomer();
        for (inputs, expected) in &self.history {
            Executed { world, header, .. } = executor.execute(&world, &header, inputs).unwrap();
            assert_eq!(header, *expected);
        }
    }
}

fn proposal(wasm: &[u8], amendment: (u32, u64)) -> Vec<u8> {
    vote(Some(Source::Module(ModuleName::of(wasm).unwrap())), amendment)
}

fn vote(source: Option<Source>, (version, first_tick): (u32, u64)) -> Vec<u8> {
    let amendment = Amendment { version, first_tick: Tick(first_tick), tick_work: 0 };
    Proposal { amendment, source }.verb()
}

fn build(number: u8) -> Option<Source> {
    Some(Source::Build(Build([number; 8])))
}

/// Versions up to 9 of Hollowmere, in which every outcome begins with this byte.
fn marked(mark: u8) -> Vec<u8> {
    let about = r#"(data (i32.const 64) "\0ahollowmere")
        (data (i32.const 0) "\40\00\00\00\0b\00\00\00\09")"#;
    handmade(
        about,
        &format!("(i32.store8 (i32.const 48) (i32.const {mark})) {}", "(nop)".repeat(1000)),
    )
}

#[test]
fn a_world_adopts_two_modules_in_turn_and_a_newcomer_needs_only_its_history_or_its_state() {
    let (mut town, first, second) =
        (Town::with_upgrades(2), hollowmere_rules::MODULE.to_vec(), marked(77));
    town.propose(3, &first, (3, 20));
    // Any seat goes on where another has stopped.
    for seat in 0..4 {
        assert_eq!(town.rules_at(20), (1, None));
        town.tick(
            town.chunks(seat, &first)
                .into_iter()
                .take(if seat < 3 { 300 } else { usize::MAX })
                .collect(),
        );
    }
    assert_eq!([19, 20].map(|tick| town.rules_at(tick)), [(1, None), (3, ModuleName::of(&first))]);
    town.pass_until(19);
    // This build has a native version 3, which is not what was voted for.
    let Story { committee, world, header, .. } = &town.story;
    let native = Executor::new(committee.founding.clone(), &Hollowmere, Threads::ONE);
    let stopped = native.execute(world, header, &replica::inputs([])).err();
    assert!(matches!(stopped, Some(ExecuteError::NoModule { tick: Tick(20), .. })));

    town.pass_until(22);
    town.adopt(&second, (4, 30));
    town.pass_until(28);
    assert!(!town.plays_as(77));
    town.pass_until(29);
    assert!(town.plays_as(77));

    // The third takes the shelf of the first, which is longer.
    town.pass_until(30);
    town.adopt(&marked(78), (5, 40));
    town.pass_until(39);
    let (disk, founding) = (Arc::new(MemoryDisk::default()), &town.story.committee.founding);
    let (store, _) = Store::open(disk.clone(), founding, &Threads::ONE).unwrap();
    store.checkpoint(&town.story.world, &town.story.committee.certify(town.story.header)).unwrap();
    store.close();
    let Ok((_store, Opened::Whole(snapshot))) = Store::open(disk, founding, &Threads::ONE) else {
        panic!("it is not whole")
    };
    (town.story.world, town.story.executor) = (snapshot.world().clone(), town.newcomer());
    assert!(town.plays_as(78));
    town.pass_until(42);
    town.assert_replays();
}

#[test]
fn nothing_counts_before_the_upgrade_and_no_chunk_before_a_quorum() {
    for (upgrades, seats, counted) in [(1, 4, 0), (2, 2, 2)] {
        let (mut town, wasm) = (Town::with_upgrades(upgrades), marked(1));
        let vote = town.votes(1, &proposal(&wasm, (2, 20)))[0].action();
        assert_eq!(town.is_admitted(&vote), upgrades == 2);
        assert_eq!(town.propose(seats, &wasm, (2, 20)), counted);
        let chunk = town.by_seat(0, MODULES_ID, 1 << 16, verbs(&wasm).remove(0));
        assert!(!town.is_admitted(&chunk.action()));
        assert_eq!(town.tick(vec![chunk]), 0);
        assert_eq!(town.story.world.record(MODULES_ID), None);
    }
}

#[test]
fn only_the_next_chunk_of_the_named_module_counts_once_and_from_a_seat() {
    let (mut town, wasm) = (Town::with_upgrades(2), marked(1));
    town.propose(3, &wasm, (2, 20));
    let right = town.chunks(0, &wasm);
    assert!(right.len() > 4);
    let stranger = Deed { key: town.story.inputs([(7, [0])])[0].key, ..right[0].clone() };
    let misnumbered = Deed { sequence: right[1].sequence, ..right[0].clone() };
    let expired = Deed { expiry: 1, ..right[0].clone() };
    for wrong in
        [town.chunks(1, &marked(2)), right[1..].to_vec(), vec![stranger, misnumbered, expired]]
    {
        assert_eq!(town.tick(wrong), 0);
    }
    assert_eq!(town.tick(right[..2].to_vec()), 2);
    assert_eq!(town.tick([right.clone(), town.chunks(2, &wasm)].concat()), right.len() - 2);
    assert_eq!(town.rules_at(20), (2, ModuleName::of(&wasm)));

    // Another module takes the shelf, and the first comes again: its old actions stay used.
    town.propose(3, &marked(2), (2, 20));
    assert_eq!(town.rules_at(20), (1, None));
    town.propose(3, &wasm, (2, 20));
    assert_eq!(town.tick(right), 0);
}

#[test]
fn the_notice_runs_from_the_last_chunk_and_a_later_tick_needs_no_second_upload() {
    let (mut town, wasm) = (Town::with_upgrades(2), marked(1));
    town.propose(3, &wasm, (2, 10));
    town.pass_until(10 - NOTICE_TICKS - 1);
    assert!(town.tick(town.chunks(0, &wasm)) > 0);
    assert_eq!(town.rules_at(100), (1, None));
    town.propose(3, &wasm, (2, 20));
    assert_eq!(town.rules_at(20), (2, ModuleName::of(&wasm)));
}

#[test]
fn a_native_version_can_replace_a_coming_module_of_the_same_number() {
    let mut town = Town::with_upgrades(2);
    town.adopt(&marked(77), (2, 10));
    town.tick(town.votes(3, &vote(build(1), (2, 10))));
    town.pass_until(10);
    assert_eq!((town.rules_at(11), town.plays_as(77)), ((2, None), false));
}

#[test]
fn an_adopted_module_that_is_invalid_leaves_the_old_rules_in_force() {
    // No WebAssembly, another game, and one that lacks the version.
    for (wasm, version) in [(vec![7; 500], 3), (handmade("", ""), 3), (marked(78), 10)] {
        let mut town = Town::with_upgrades(2);
        town.adopt(&marked(77), (2, 6));
        town.pass_until(6);
        town.adopt(&wasm, (version, 12));
        assert_eq!(town.rules_at(12), (version, ModuleName::of(&wasm)));
        for tick in 11..=12 {
            town.pass_until(tick);
            assert!(town.plays_as(77));
        }
        assert_eq!(town.rules_at(13), (2, ModuleName::of(&marked(77))));
        assert_eq!(Shelves::of(&town.story.world).refused, ModuleName::of(&wasm));
        town.adopt(&marked(79), (3, 18));
        town.pass_until(17);
        assert!(town.plays_as(79));
        town.assert_replays();
    }
}

/// Versions up to 9 of Hollowmere, with these migrations. Each writes `mark` into the first page of an entity.
fn migrating(mark: u8, versions: &[u8]) -> Vec<u8> {
    let length = 11 + 4 * versions.len();
    let versions = String::from_iter(versions.iter().map(|it| format!(r"\{it:02x}\00\00\00")));
    let id_at = 1024 + std::mem::offset_of!(hollowmere_guest::abi::Head, id);
    let text = format!(
        r#"(module
            (import "hollowmere1" "set_page" (func $set_page (param i32 i32 i32 i32)))
            (memory 1)
            (data (i32.const 0) "\40\00\00\00\{length:02x}\00\00\00\09")
            (data (i32.const 63) "\{mark:02x}\0ahollowmere{versions}")
            (global (export "inbox") i32 (i32.const 1024))
            (func (export "run") (param $entry i32) (result i32)
                (if (i32.eq (local.get $entry) (i32.const 8)) (then (call $set_page
                    (i32.load (i32.const {id_at})) (i32.const 0) (i32.const 63) (i32.const 1))))
                (select (i32.const 32) (i32.const 0) (local.get $entry))))"#
    );
    wat::parse_str(text).unwrap()
}

/// Adopts each module as its version for a few ticks, and the last until its migrations are over. Returns how many
/// of the entities that one has marked.
fn migrated_after(upgrade_count: usize, steps: &[(u32, &[u8])]) -> usize {
    let mut town = Town::of_entities(ENTITIES as u32, upgrade_count);
    let params = *town.story.params();
    // A sixteenth of this cap is less than an empty tick's share.
    town.story.amend(&Native(&Hollowmere), 1, 1_000);
    (town.story.executor, town.first) = (town.newcomer(), town.story.world.clone());
    let last = steps.len() as u8;
    for (mark, &(version, migrations)) in (1..).zip(steps) {
        let first_tick = town.next_tick().0 + 2 + NOTICE_TICKS;
        town.adopt(&migrating(mark, migrations), (version, first_tick));
        town.pass_until(first_tick);
    }
    town.pass_until(town.next_tick().0 + 12);
    town.assert_replays();
    let ids = params.first_ids().into_iter().flatten();
    ids.filter(|&id| town.story.world.page(id, 0).unwrap() == Some(vec![last])).count()
}

#[test]
fn from_upgrade_4_a_migration_visits_every_entity_whatever_was_cut_off_before_it() {
    let rolled_back: [(u32, &[u8]); 3] = [(2, &[2]), (2, &[]), (3, &[3])];
    let shipped_again: [(u32, &[u8]); 3] = [(2, &[2]), (2, &[]), (2, &[2])];
    for steps in [&rolled_back[..], &shipped_again, &[(2, &[2]), (3, &[3])]] {
        let [before, after] = [3, 4].map(|count| migrated_after(count, steps));
        assert_eq!(after, ENTITIES, "{steps:?}");
        assert!(before < ENTITIES, "history replays as it ran");
    }
    // A patch that keeps the migration goes on with it, and visits nothing twice.
    let [before, after] = [3, 4].map(|count| migrated_after(count, &[(2, &[2]), (2, &[2])]));
    assert!(before == after && (1..ENTITIES).contains(&after));
}

#[test]
fn from_upgrade_4_a_module_that_refuses_the_worlds_parameters_does_not_begin() {
    // Every answer has the word 1, which from `check` is a complaint.
    let about = r#"(data (i32.const 64) "\0ahollowmere") (data (i32.const 40) "\01")
        (data (i32.const 0) "\40\00\00\00\0b\00\00\00\09")"#;
    let wasm = handmade(about, "");
    for (upgrade_count, is_refused) in [(3, false), (4, true)] {
        let mut town = Town::with_upgrades(upgrade_count);
        town.adopt(&wasm, (2, 6));
        town.pass_until(7);
        assert_eq!(town.rules_at(8) == (1, None), is_refused);
        assert_eq!(Shelves::of(&town.story.world).refused.is_some(), is_refused);
        town.assert_replays();
    }
}

#[test]
fn a_module_may_keep_the_version_and_an_earlier_one_may_return() {
    let mut town = Town::with_upgrades(2);
    for (mark, first_tick) in [(77, 6), (78, 12), (77, 18), (79, 24)] {
        town.propose(3, &marked(mark), (1, first_tick));
        let chunks = town.chunks(0, &marked(mark));
        assert_eq!(chunks.is_empty(), first_tick == 18, "the other shelf still holds that one");
        town.tick(chunks);
        town.pass_until(first_tick - 2);
        assert!(!town.plays_as(mark));
        town.pass_until(first_tick);
        assert!(town.plays_as(mark));
    }
    let before = Schedule::of(&town.story.world, &town.story.committee.founding);
    town.propose(3, &marked(79), (1, 40));
    assert_eq!(Schedule::of(&town.story.world, &town.story.committee.founding), before);
    town.assert_replays();
}

#[test]
fn a_new_cap_and_a_calling_off_keep_the_module_in_force() {
    let mut town = Town::with_upgrades(2);
    town.adopt(&marked(77), (2, 6));
    town.pass_until(6);
    let cap = Amendment { version: 0, first_tick: Tick(16), tick_work: 52_000 };
    for (choice, end) in [(cap, 16), (Amendment::NONE, 26)] {
        town.adopt(&marked(78), (3, end - 2));
        assert_eq!(town.rules_at(end), (3, ModuleName::of(&marked(78))));
        town.tick(town.votes(3, &choice.verb()));
        town.pass_until(end);
        assert!(town.plays_as(77));
    }
}

#[test]
fn votes_for_native_rules_add_up_only_if_they_name_one_build() {
    let mut town = Town::with_upgrades(2);
    assert_eq!(town.tick(town.votes(4, &vote(None, (2, 20)))), 0);
    assert_eq!(town.tick(town.votes(4, &vote(build(1), (2, 0)))), 4);
    let mut votes = town.votes(2, &vote(build(1), (2, 20)));
    votes.extend(town.votes(4, &vote(build(2), (2, 20))).split_off(2));
    assert_eq!((town.tick(votes), town.rules_at(20)), (4, (1, None)));
    town.tick(town.votes(1, &vote(build(2), (2, 20))));
    assert_eq!(town.rules_at(20), (2, None));

    let mut older = Town::with_upgrades(1);
    assert_eq!(older.tick(older.votes(4, &vote(build(1), (2, 20)))), 0);
    assert_eq!(older.tick(older.votes(4, &vote(None, (2, 20)))), 4);
    assert_eq!((older.rules_at(20), older.story.world.record(MODULES_ID)), ((2, None), None));
}

#[test]
fn a_vote_for_an_empty_or_a_huge_module_does_not_count() {
    let mut town = Town::with_upgrades(2);
    for (length, counted) in [(0, 0), ((1 << 20) + 1, 0), (u32::MAX, 0), (1 << 20, 4)] {
        let module = ModuleName { length, ..ModuleName::of(&marked(1)).unwrap() };
        let votes = town.votes(4, &vote(Some(Source::Module(module)), (2, 20)));
        assert_eq!(town.tick(votes), counted);
    }
    // No bytes have that hash and that length, so the upload never ends.
    town.tick(town.chunks(0, &marked(1)));
    assert_eq!(town.rules_at(20), (1, None));
    town.adopt(&marked(1), (2, 20));
    assert_eq!(town.rules_at(20), (2, ModuleName::of(&marked(1))));
}

#[test]
fn a_founding_module_is_in_history_before_another_can_follow_it() {
    let (first, second) = (marked(77), marked(78));
    let mut town = Town::founded_on(&first);
    assert!(town.plays_as(77));
    town.adopt(&second, (2, 12));
    assert_eq!(town.rules_at(12), (1, ModuleName::of(&first)));
    // Chunks of another module, and early ones, lie among the true ones.
    town.tick([town.chunks(1, &first).split_off(1), town.chunks(2, &second)].concat());
    assert_eq!(town.tick(town.chunks(3, &first)), verbs(&first).len());
    town.tick(town.chunks(0, &second));
    town.pass_until(12);
    assert!(town.plays_as(78));

    let mut search = Search::new(ModuleName::of(&first).unwrap().hash);
    let found = town.history.iter().find_map(|(inputs, _)| search.read(inputs).map(Vec::from));
    let library = Library::new("hollowmere", None);
    library.take_founding_module(&found.unwrap());
    let context = town.story.committee.founding.first_context();
    assert_eq!(World::first(library, context, &Threads::ONE).roots(), town.first.roots());
    town.assert_replays();
}
