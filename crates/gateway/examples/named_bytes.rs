//! What naming entities adds to each tick of a stream, in a world that is really played but has no network.
//!
//! `named_bytes ONLINE CITIZENS ENTITIES`

use hollowmere_protocol::{
    Tick, WorldParams, encode,
    named::{Name, NamedEntity, NamedState, Siblings},
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executor, Threads, World};
use hollowmere_testing::{Load, TestCommittee, Traffic};
use std::{collections::BTreeMap, sync::Arc, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FIRST: u64 = 10;
const LAST: u64 = 30;

fn main() {
    let [online, citizens, entities] =
        [1, 2, 3].map(|at| std::env::args().nth(at).unwrap().parse::<u32>().unwrap());
    let (params, threads) = (WorldParams::derive(1, citizens, entities, 4), Threads::new(3));
    let mut world = World::first(&Hollowmere, hollowmere_game::Context::new(&params), &threads);
    let founding = TestCommittee::new(4, 0, params, world.roots()).founding;
    let executor = Executor::new(founding.clone(), &Hollowmere, threads);
    let load = Load::uneven(online, online as usize * 45 / 100);
    let (mut traffic, mut header) =
        (Traffic::new(&world, &params, load, 5), founding.first_header());
    let books = params.first_ids()[1].end + 1;
    let scattered = |count| Vec::from_iter((0..count).map(|at| at * (books / count) + 7));
    let lists = [
        ("1 book", vec![books]),
        ("35 books", Vec::from_iter(books..books + 35)),
        ("3 scattered", scattered(3)),
        ("64 scattered", scattered(64)),
    ];
    let mut lists = lists.map(|(name, ids)| (name, ids, NamedState::default()));
    let mut sums = BTreeMap::<_, usize>::new();
    for tick in 1..=LAST {
        let executed =
            executor.execute(&world, &header, &traffic.inputs(&world, Tick(tick))).unwrap();
        traffic.handle_executed(&executed);
        (world, header) = (executed.world, executed.header);
        for (list, ids, held) in &mut lists {
            let mut add = |what, amount| {
                *sums.entry((*list, what)).or_default() += amount * usize::from(tick > FIRST)
            };
            let began = Instant::now();
            let shared = Vec::from_iter(ids.iter().map(|&id| {
                let it = world.prove_entity(id);
                (
                    Arc::new(NamedEntity::new(it.record, it.pages, None)),
                    Siblings::new(id, &it.proof),
                )
            }));
            add("ns: once for all streams", began.elapsed().as_nanos() as usize);

            let began = Instant::now();
            let state = NamedState {
                names: ids.iter().copied().map(Name::entity).collect(),
                entities: ids.iter().zip(&shared).map(|(&id, it)| (id, it.0.clone())).collect(),
                pages: BTreeMap::new(),
                proof: Siblings::join(ids, |at| &shared[at].1),
            };
            let named = state.changes_since(held);
            let length = encode(&named).len();
            add("ns: for each stream", began.elapsed().as_nanos() as usize);
            add("bytes: as sent", length);
            add("bytes: of that, records", encode(&named.entities).len());
            add(
                "bytes: all of it anew",
                encode(&state.changes_since(&NamedState::default())).len(),
            );
            add(
                "bytes: a proof for each",
                ids.iter().map(|&id| encode(&world.prove_entity(id)).len()).sum(),
            );

            let began = Instant::now();
            *held = held.after(named).unwrap();
            held.verify(&header).unwrap();
            add("ns: client", began.elapsed().as_nanos() as usize);
        }
    }
    for ((list, what), sum) in sums {
        println!("{list}, {what}: {}", sum / (LAST - FIRST) as usize);
    }
}
