//! For tests of determinism: one world run in ways that must not matter, and slow, plain second
//! opinions on its roots and on conservation. A witness uses none of this.

use crate::{
    Deed, MemoryDisk, MemoryStorage, TestCommittee, found, memory::InTick, plain_scene_hash, sights,
};
use hollowmere_protocol::{
    Domain, ENTITY_DEPTH, Founding, Header, IDS_MAX, Inputs, Roots, SCENE_DEPTH, SightKey, Tick,
    WorldParams, account::AccountOutcome, entity_leaf, merkle, page_hash, pages_hash,
};
use hollowmere_rules::{self as rules, Audit, Good, Hollowmere, Outcome};
use hollowmere_state::{
    Disk, Execute, Executed, Executor, Note, Opened, Play, Storage, Store, Threads, World,
    last_look,
};
use std::{collections::BTreeMap, sync::Arc};

/// How a replica runs.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub threads: usize,
    /// Keeps pages on a disk, and after this many ticks forgets all else and starts from there.
    pub reload_ticks: Option<u64>,
    /// Warms the cache of pages before each tick.
    pub prefetch: bool,
    /// First executes half of each tick and undoes it, as after a leader's change.
    pub rehearse: bool,
}

impl Setup {
    pub const PLAIN: Self =
        Self { threads: 1, reload_ticks: None, prefetch: false, rehearse: false };
}

pub struct Replica {
    pub world: World,
    pub header: Header,
    setup: Setup,
    committee: Arc<TestCommittee>,
    threads: Threads,
    executor: Executor,
    stored: Option<(Arc<dyn Disk>, Store)>,
}

/// Four witnesses of a world with these parameters and rules.
pub fn committee(params: &WorldParams, rules_version: u32) -> Arc<TestCommittee> {
    let roots = found(params, None, &Threads::ONE).expect("no disk is involved");
    let TestCommittee { founding, keys } = TestCommittee::new(4, 0, *params, roots);
    let mut record = hollowmere_protocol::FoundingRecord::clone(&founding);
    record.rules_version = rules_version;
    Arc::new(TestCommittee {
        founding: Arc::new(record.check().expect("the record is sound")),
        keys,
    })
}

/// Signatures are checked before ordering, so a tick takes these blank ones.
pub fn inputs(deeds: impl IntoIterator<Item = Deed>) -> Inputs {
    Inputs::new(deeds.into_iter().map(|deed| deed.action()).collect())
}

impl Replica {
    pub fn new(committee: Arc<TestCommittee>, setup: Setup) -> Self {
        let (founding, threads) = (committee.founding.clone(), Threads::new(setup.threads));
        let (world, stored) = if setup.reload_ticks.is_some() {
            let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
            found(&founding.world, Some(disk.clone()), &threads).expect("it is memory");
            let (store, opened) = Store::open(disk.clone(), &founding, &threads).expect("likewise");
            (opened.world().clone(), Some((disk, store)))
        } else {
            (World::first(&Hollowmere, founding.first_context(), &threads), None)
        };
        let header = founding.first_header();
        let executor = Executor::new(founding, &Hollowmere, threads.clone());
        Self { world, header, setup, committee, threads, executor, stored }
    }

    pub fn advance(&mut self, inputs: &Inputs) -> Executed {
        if self.setup.reload_ticks.is_some_and(|ticks| self.header.tick.is_multiple_of(ticks)) {
            self.reload();
        }
        let execute = |inputs: &Inputs| {
            self.executor.execute(&self.world, &self.header, inputs).expect("the disk is sound")
        };
        if self.setup.prefetch {
            self.executor.prefetch(&self.world, inputs);
        }
        if self.setup.rehearse {
            drop(execute(&Inputs::new(inputs.iter().step_by(2).cloned().collect())));
        }
        let executed = execute(inputs);
        assert_eq!(executed.faults, []);
        self.world = executed.world.clone();
        self.header = executed.header;
        executed
    }

    fn reload(&mut self) {
        let Some((disk, store)) = self.stored.take_if(|_| self.header.tick > Tick(0)) else {
            return;
        };
        store.checkpoint(&self.world, &self.committee.certify(self.header)).expect("it is memory");
        store.close();
        let founding = &self.committee.founding;
        let Ok((store, Opened::Whole(snapshot))) =
            Store::open(disk.clone(), founding, &self.threads)
        else {
            panic!("the checkpoint of tick {} did not load whole", self.header.tick)
        };
        self.world = snapshot.world().clone();
        self.header = snapshot.certified().header;
        self.executor = Executor::new(founding.clone(), &Hollowmere, self.threads.clone());
        self.stored = Some((disk, store));
    }
}

/// Every record and page, read out of `world`.
pub fn contents(world: &World, params: &rules::Params) -> MemoryStorage {
    let mut storage = MemoryStorage::default();
    let pools = (params.spare_list()..).take_while(|&id| world.record(id).is_some());
    for id in (0..params.id_count()).chain(pools).chain(IDS_MAX..1 << (2 * ENTITY_DEPTH)) {
        let Some(record) = world.record(id) else { continue };
        storage.records.insert(id, record);
        let pages = (0..).map_while(|n| Some(((id, n), world.page(id, n).expect("it is sound")?)));
        storage.pages.extend(pages);
    }
    storage
}

/// The roots as `docs/reference/protocol.md` defines them, from contents alone and with none of our trees.
pub fn roots_from_nothing(storage: &MemoryStorage, tick: u64) -> Roots {
    let mut entities = Vec::new();
    let mut scenes: BTreeMap<u32, BTreeMap<SightKey, Vec<u8>>> = BTreeMap::new();
    let ids = storage.records.keys().chain(storage.pages.keys().map(|(id, _)| id));
    for &id in std::collections::BTreeSet::from_iter(ids) {
        let record = storage.record(id).unwrap_or_default();
        let pages = storage.pages.range((id, 0)..(id + 1, 0)).map(|(_, page)| page_hash(page));
        entities.push((id, entity_leaf(record, &pages_hash(pages))));
        for (area, part, sight) in sights(record, last_look(id, Tick(tick))) {
            scenes.entry(area.leaf()).or_default().insert(SightKey::new(id, part), sight);
        }
    }
    let scenes = scenes.into_iter().map(|(leaf, sights)| (leaf, plain_scene_hash(&sights)));
    Roots {
        entities: merkle::Tree::build(ENTITY_DEPTH, entities).root(),
        scenes: merkle::Tree::build(SCENE_DEPTH, scenes.collect()).root(),
    }
}

/// The places of the game's actions among the inputs, in the order that defines a tick.
pub fn in_turn(inputs: &Inputs, header: &Header) -> Vec<usize> {
    const TURN: Domain = Domain::named("hollowmere/turn");
    let chance = inputs.chance(header.world, header.tick);
    let mut places = Vec::from_iter((0..inputs.len()).filter(|&at| inputs[at].citizen < IDS_MAX));
    places.sort_by_cached_key(|&at| {
        let lot = TURN.hash_encoded(&(chance, inputs[at].citizen));
        u64::from_le_bytes(*lot.0.first_chunk().expect("a hash is longer"))
    });
    places
}

/// Plays the tick on `storage`, one action after another and with no guessing. Says whether the
/// executor gave the same outcomes and records.
pub fn serial_agrees(
    storage: &mut MemoryStorage,
    (play, founding): (Play, &Founding),
    inputs: &Inputs,
    executed: &Executed,
) -> bool {
    let play = play.seeded(executed.header.world, inputs);
    let (tick, old, notes) = (executed.header.tick, BTreeMap::new(), Vec::new());
    let storage = &mut InTick { now: storage, tick, old, notes };
    let mut outcomes = vec![None; inputs.len()];
    let order = in_turn(inputs, &executed.header);
    for &at in &order {
        outcomes[at] = play.apply(storage, &inputs[at]).expect("it is memory");
    }
    let order = order.into_iter().map(|at| (at, &inputs[at].body));
    play.settle(storage, order, &mut outcomes).expect("it is memory");
    let set = storage.notes.iter().filter_map(Note::timer).collect();
    let has_actions = inputs.iter().any(|action| action.citizen < IDS_MAX);
    play.keep_up(storage, founding, set, has_actions).expect("it is memory");
    let mut faults = Vec::from_iter(storage.notes.iter().filter_map(Note::fault));
    faults.sort();
    let ours = inputs.iter().zip(&outcomes);
    let ours = ours.filter_map(|(it, outcome)| {
        Some((it.citizen, it.sequence, &outcome.as_ref()?.outcome[..]))
    });
    let theirs = executed.receipts.iter().filter(|&(id, _)| id < IDS_MAX);
    let mut changed = executed.changed.iter().filter(|&&id| id < IDS_MAX);
    ours.eq(theirs.map(|(id, receipt)| (id, receipt.sequence, &receipt.outcome[..])))
        && faults.into_iter().take(16).eq(&executed.faults)
        && changed.all(|&id| {
            storage.record(id).unwrap_or_default() == executed.world.record(id).unwrap_or_default()
        })
}

/// Checks that the tick's receipts explain every change in what is held. Returns their flows.
pub fn audit(parent: &World, executed: &Executed) -> Result<Audit, Good> {
    let (mut before, mut after) = (Audit::default(), Audit::default());
    for &id in &executed.changed {
        let (old, new) = (parent.page_hashes(id), executed.world.page_hashes(id));
        for (world, audit) in [(parent, &mut before), (&executed.world, &mut after)] {
            audit.count_record(&world.record(id).unwrap_or_default());
            for number in (0..new.len()).filter(|&number| old.get(number) != new.get(number)) {
                let page = world.page(id, number as u32).expect("the disk is sound");
                audit.count_page(&page.unwrap_or_default());
            }
        }
    }
    for (_, receipt) in executed.receipts.iter().filter(|&(id, _)| id < IDS_MAX) {
        if AccountOutcome::decode(&receipt.outcome).is_none() {
            before.count_outcome(&Outcome::decode(&receipt.outcome).expect("the rules wrote it"));
        }
    }
    before.explains(&after).map(|()| before)
}
