//! One store through random ticks, undos, pins, spills, mends, downloads and restarts, with
//! checkpoints in the background. Before each change to the disk, a loss of power is tried on a copy.

use hollowmere_game::{Applied, Call, Context, EntityId, Game, Ledger, WorldParams};
use hollowmere_protocol::{
    Founding, FoundingRecord, Header, Inputs, keys::SecretKey, page_hash, time::Instant,
};
use hollowmere_state::{catch_up::*, *};
use hollowmere_testing::{Deed, MemoryDisk, Random, TestCommittee, replica};
use parking_lot::Mutex;
use std::{io, sync::Arc, thread::JoinHandle};

const CITIZENS: u32 = 8;
/// Every 100th id has pages, so that three blocks do.
const BOOKS: u32 = 30;

/// Each call adds a page, replaces one, or changes a little of one.
#[derive(Debug)]
struct Scribes;

fn text(random: &mut Random, length_max: u32) -> Vec<u8> {
    (0..random.below(length_max)).map(|_| random.below(256) as u8).collect()
}

fn any_page(random: &mut Random) -> (EntityId, u32) {
    (100 * (random.below(BOOKS) >> random.below(2)), random.below(5))
}

impl Game for Scribes {
    fn name(&self) -> &'static str {
        "scribes"
    }

    fn first(&self, _: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        for number in (0..id / 100 % 5).filter(|_| id.is_multiple_of(100)) {
            ledger.set_page(id, number, text(&mut Random((id + number).into()), 3_000));
        }
    }

    fn join(&self, _: &Context, _: EntityId, _: &str, _: &mut dyn Ledger) -> Vec<u8> {
        Vec::new()
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let seed = u64::from_le_bytes(context.seed.as_chunks().0[0]);
        let random = &mut Random(seed ^ call.sequence << 8 ^ u64::from(call.citizen));
        let (id, number) = any_page(random);
        let page = match ledger.page(id, number).filter(|_| random.below(8) > 0) {
            Some(old) => {
                let at = random.below(old.len() as u32) as usize;
                [&old[..at], &text(random, 20), &old[old.len().min(at + 10)..]].concat()
            }
            None => text(random, 3_000),
        };
        ledger.set_page(id, number, page);
        Applied { has_earned: true, ..Applied::default() }
    }
}

fn assert_sound(world: &World) {
    assert_eq!(world.scrub(0, usize::MAX).0, []);
}

struct CheckedDisk {
    disk: MemoryDisk,
    founding: Arc<Founding>,
    random: Mutex<Random>,
    /// The tick of the last checkpoint that ended. `None` once a download has replaced that.
    promised: Mutex<Option<u64>>,
}

impl CheckedDisk {
    fn after_power_loss(&self) -> MemoryDisk {
        let mut random = self.random.lock();
        let halves = random.below(3);
        self.disk.after_power_loss(|| random.below(2) < halves)
    }

    fn checked(&self) -> &MemoryDisk {
        let promised = *self.promised.lock();
        let left = Arc::new(self.after_power_loss());
        match Store::open(left, &self.founding, &Threads::ONE).unwrap().1 {
            Opened::Whole(snapshot) => {
                assert!(Some(snapshot.tick().0) >= promised);
                assert_sound(snapshot.world());
            }
            Opened::Scrap(_) => assert_eq!(promised, None, "a checkpoint was lost"),
        }
        &self.disk
    }
}

impl Disk for CheckedDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(name, offset, buffer)
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.checked().write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        self.checked().sync(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.checked().rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.checked().remove(name)
    }
}

/// The other witnesses, whose pages are all in memory.
struct Peers {
    committee: TestCommittee,
    executor: Executor,
    world: World,
    header: Header,
}

impl Peers {
    fn new(seed: u64) -> Self {
        let params = WorldParams::derive(seed, CITIZENS, 100 * BOOKS, 0);
        let params = WorldParams { citizen_slots: CITIZENS, ..params };
        let world = World::first(&Scribes, Context::new(&params), &Threads::ONE);
        let mut committee = TestCommittee::new(4, 0, params, world.roots());
        let mut record = FoundingRecord::clone(&committee.founding);
        record.game = Scribes.name().into();
        committee.founding = Arc::new(record.check().unwrap());
        let executor = Executor::new(committee.founding.clone(), &Scribes, Threads::ONE);
        Self { header: committee.founding.first_header(), committee, executor, world }
    }

    fn inputs(&self, random: &mut Random) -> Inputs {
        let (seed, tick) = (self.committee.founding.world.seed, self.header.tick.0 + 1);
        replica::inputs((0..CITIZENS).map(|citizen| {
            let key = SecretKey::of_founding_citizen(seed, citizen).public();
            let sequence = 4 * tick + u64::from(random.below(4));
            Deed { citizen, key, sequence, expiry: tick, verb: vec![0] }
        }))
    }

    fn tick(&mut self, random: &mut Random) -> Inputs {
        let inputs = self.inputs(random);
        let executed = self.executor.execute(&self.world, &self.header, &inputs).unwrap();
        (self.world, self.header) = (executed.world, executed.header);
        inputs
    }
}

struct Node {
    disk: Arc<CheckedDisk>,
    store: Arc<Store>,
    world: World,
    pins: Vec<World>,
    unspilled: Vec<NewPages>,
    checkpoint: Option<JoinHandle<()>>,
}

impl Node {
    fn start(disk: MemoryDisk, peers: &Peers, random: &mut Random) -> Self {
        let founding = &peers.committee.founding;
        let patch_bytes = 2_000 << random.below(3);
        let random = Random(random.below(u32::MAX).into()).into();
        let disk = CheckedDisk { disk, founding: founding.clone(), random, promised: None.into() };
        let (disk, budget) = (Arc::new(disk), Budget { patch_bytes, ..Budget::of(founding) });
        let (store, opened) =
            Store::open_within(budget, disk.clone(), founding, &Threads::ONE).unwrap();
        if let Opened::Whole(snapshot) = &opened {
            *disk.promised.lock() = Some(snapshot.tick().0);
        }
        let (world, (pins, unspilled, checkpoint)) = (opened.world().clone(), Default::default());
        Self { disk, store: Arc::new(store), world, pins, unspilled, checkpoint }
    }

    fn tick(&mut self, peers: &mut Peers, random: &mut Random) {
        // A new one, so that no page stays warm and hides what the disk has.
        let executor = Executor::new(peers.committee.founding.clone(), &Scribes, Threads::ONE);
        let parent = peers.header;
        if random.below(4) == 0 {
            let undone = executor.execute(&self.world, &parent, &peers.inputs(random)).unwrap();
            self.pins.push(undone.world);
            self.unspilled.push(undone.new_pages);
        }
        let executed = executor.execute(&self.world, &parent, &peers.tick(random)).unwrap();
        assert_eq!(executed.header, peers.header);
        self.pins.push(std::mem::replace(&mut self.world, executed.world));
        self.unspilled.push(executed.new_pages);
    }

    /// Of sound pages, as after a read that failed once. So no damage is ever excused.
    fn mend(&self, random: &mut Random) {
        let world = self.pins.get(random.below(4) as usize).unwrap_or(&self.world);
        let copies = (0..1 << random.below(9)).filter_map(|_| {
            let (entity, number) = any_page(random);
            let bytes = world.page(entity, number).unwrap()?;
            Some((PageName { entity, number, hash: page_hash(&bytes) }, bytes))
        });
        let copies = Vec::from_iter(copies);
        let copies = Vec::from_iter(copies.iter().map(|(name, bytes)| (*name, &bytes[..])));
        assert_eq!(self.store.mend(world, &copies).unwrap().len(), copies.len());
    }

    fn begin_checkpoint(&mut self, peers: &Peers) {
        self.end_checkpoint();
        let (disk, store, world) = (self.disk.clone(), self.store.clone(), self.world.clone());
        let certified = peers.committee.certify(peers.header);
        self.checkpoint = Some(std::thread::spawn(move || {
            store.checkpoint_at(Pace::Gentle, &world, &certified).unwrap();
            *disk.promised.lock() = Some(certified.tick().0);
        }));
    }

    fn end_checkpoint(&mut self) {
        self.checkpoint.take().into_iter().for_each(|thread| thread.join().unwrap());
    }

    /// The peers go on first. Says whether the download came to its end.
    fn download(&mut self, peers: &mut Peers, random: &mut Random) -> bool {
        (0..=random.below(6)).for_each(|_| drop(peers.tick(random)));
        let (certified, now) = (peers.committee.certify(peers.header), Instant::default());
        let mut shelf = Shelf::default();
        drop(shelf.offer(Snapshot::new(peers.world.clone(), certified.clone()).unwrap(), now));
        let mut copy = LocalCopy::new(self.store.clone(), self.world.clone());
        let mut next = Some(Work::Top);
        while let Some(work) = next {
            let is_true = match (shelf.prepare(copy.request(&work, certified.tick()), now)(), &work)
            {
                (Answer::Top { blocks, .. }, _) => copy.aim(blocks, &peers.header.entities).is_ok(),
                (Answer::Blocks(it), Work::Blocks(asked)) => copy.take_blocks(asked, it).is_ok(),
                (Answer::Pages(it), Work::Pages(asked)) => {
                    copy.take_pages(asked, &it[..it.len().min(20)]).unwrap().is_ok()
                }
                _ => false,
            };
            assert!(is_true);
            copy.requeue(&work, true);
            if random.below(8) == 0 {
                self.end_checkpoint();
                *self.disk.promised.lock() = None;
                copy.unsaved(u64::MAX).unwrap().save().unwrap();
                if random.below(2) == 0 {
                    return false;
                }
            }
            next = copy.next_work(8);
        }
        self.world = copy.finish(certified, &Threads::ONE).into_parts().0;
        true
    }

    /// Until it is time for a restart.
    fn live(&mut self, peers: &mut Peers, random: &mut Random) {
        let mut is_up = self.download(peers, random);
        while is_up {
            match random.below(60) {
                0 => is_up = false,
                1..3 => is_up = self.download(peers, random),
                3..13 => self.begin_checkpoint(peers),
                13..16 => self.end_checkpoint(),
                16..22 => self.mend(random),
                22..32 => self.store.spill(&self.unspilled.drain(..).collect()).unwrap(),
                32..38 => self.pins.drain(..).for_each(|pin| assert_sound(&pin)),
                38..42 => self.pins.retain(|_| random.below(3) == 0),
                _ => self.tick(peers, random),
            }
        }
        self.end_checkpoint();
    }

    /// A slot that no world names must be free.
    fn assert_no_slot_is_lost(self) {
        *self.disk.promised.lock() = None;
        drop((self.world, self.pins));
        // The second checkpoint finds the slots that the first let go.
        for _ in 0..2 {
            let nothing = LocalCopy::new(self.store.clone(), World::default());
            nothing.unsaved(u64::MAX).unwrap().save().unwrap();
        }
        assert_eq!(self.store.page_file_bytes(), 0);
    }
}

fn wander(seed: u64) {
    let (mut peers, random) = (Peers::new(seed), &mut Random(seed));
    let mut disk = MemoryDisk::default();
    while peers.header.tick.0 < 300 {
        let mut node = Node::start(disk, &peers, random);
        node.live(&mut peers, random);
        node.disk.checked();
        disk = node.disk.after_power_loss();
        node.assert_no_slot_is_lost();
    }
}

#[test]
fn no_order_of_events_and_no_loss_of_power_costs_a_page() {
    wander(0);
}

#[test]
#[ignore = "takes minutes"]
fn nor_in_many_more_lifetimes() {
    (1..16).for_each(wander);
}
