//! What an update weighs, plain and packed, and what it costs the Rust client, in a world that is really played but has no network.
//!
//! `update_bytes ONLINE CITIZENS ENTITIES CROWD [FILE]`, where CROWD of those online stand in one area. Each acts 0.75
//! times a second. FILE gets some players' streams, for `web/bench/updates.ts` and `python/bench/updates.py`.

use hollowmere_client::{CertificateCache, Now, Seen};
use hollowmere_gateway::{Next, Recent, SavedTick, Session};
use hollowmere_protocol::{
    Tick, WorldParams,
    api::{self, Follow, Hello, Reply, Request, SceneUpdate, Update},
    decode, encode,
    packed::Packing,
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executor, Threads, World};
use hollowmere_testing::{Load, TestCommittee, Traffic};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Instant,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VIEWERS: usize = 4_000;
const RECORDED_VIEWERS: usize = 40;
const LOGIN: u64 = 30;
const LAST: u64 = LOGIN + 32;

struct Viewer {
    follow: Follow,
    session: Session,
    packing: Packing,
    seen: Option<Seen>,
    /// In hex: plain, and as sent.
    frames: Vec<[String; 2]>,
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let [online, citizens, entities, crowd] =
        [1, 2, 3, 4].map(|at| arguments[at].parse::<u32>().unwrap());
    let (params, threads) = (WorldParams::derive(1, citizens, entities, 4), Threads::new(3));
    let mut world = World::first(&Hollowmere, hollowmere_game::Context::new(&params), &threads);
    let committee = TestCommittee::new(64, 0, params, world.roots());
    let (founding, cache) = (&committee.founding, CertificateCache::default());
    let executor = Executor::new(founding.clone(), &Hollowmere, threads);
    let load =
        Load { crowd, churn_per_tick: 0, ..Load::uneven(online, online as usize * 45 / 100) };
    let (mut traffic, mut header) =
        (Traffic::new(&world, &params, load, 5), founding.first_header());
    let (mut active, mut viewers) = (BTreeSet::new(), Vec::<Viewer>::new());
    let mut sums = BTreeMap::<&str, usize>::new();
    for tick in 1..=LAST {
        let inputs = traffic.inputs(&world, Tick(tick));
        let executed = Arc::new(executor.execute(&world, &header, &inputs).unwrap());
        traffic.handle_executed(&executed);
        active.extend(inputs.iter().map(|action| action.citizen));
        (world, header) = (executed.world.clone(), executed.header);
        let certified =
            (*cache.verify(committee.certificate(header, 0..43), founding).unwrap()).clone();
        let saved = SavedTick {
            certified,
            world: world.clone(),
            executed: Some(executed),
            stages: Default::default(),
        };
        let recent = Recent { ticks: [saved.into()].into(), current: true };
        if tick == LOGIN {
            for &citizen in active.iter().step_by(active.len().div_ceil(VIEWERS)) {
                let (follow, mut session) =
                    (Follow::Citizen(citizen), Session::new(founding.clone()));
                let (version, world) = (api::VERSION, founding.id());
                let hello = Hello { version, world, follow, resume: None, skip_from: Tick::MAX };
                session.handle_frame(&encode(&Request::Hello(hello)), true, &recent, |_| Ok(()));
                viewers.push(Viewer {
                    follow,
                    session,
                    packing: Packing::default(),
                    seen: None,
                    frames: Vec::new(),
                });
            }
        }
        let mut add =
            |name, amount| *sums.entry(name).or_default() += amount * usize::from(tick > LOGIN);
        let frames = viewers.iter_mut().enumerate();
        let frames = Vec::from_iter(
            frames.map(|(at, it)| it.serve(&recent, at < RECORDED_VIEWERS, &mut add)),
        );
        let now = Now::on_one_clock(founding.boundary_ms(Tick(tick)));
        for (viewer, frame) in viewers.iter_mut().zip(frames) {
            let began = Instant::now();
            let Ok(Reply::Update(update)) = viewer.packing.unpack(decode(&frame).unwrap()) else {
                panic!("an update was sent")
            };
            add("client ns: decoding and unpacking", began.elapsed().as_nanos() as usize);
            let seen = Seen::verify(
                update,
                0,
                now,
                viewer.seen.as_ref(),
                viewer.follow,
                founding,
                Some(&cache),
            );
            viewer.seen = Some(seen.unwrap());
            add("client ns: all but the signature", began.elapsed().as_nanos() as usize);
        }
    }
    for (name, sum) in sums {
        println!("{name}: {}", sum / viewers.len() / (LAST - LOGIN) as usize);
    }
    if let Some(file) = arguments.get(5) {
        let streams =
            viewers.iter().take(RECORDED_VIEWERS).map(|it| (it.follow.viewer(), &it.frames));
        let record: &hollowmere_protocol::FoundingRecord = founding;
        std::fs::write(file, serde_json::json!((record, Vec::from_iter(streams))).to_string())
            .unwrap();
    }
}

impl Viewer {
    fn serve(
        &mut self,
        recent: &Recent,
        is_recorded: bool,
        add: &mut impl FnMut(&'static str, usize),
    ) -> Vec<u8> {
        let Next::Send(Reply::Update(update)) = self.session.poll(recent) else {
            panic!("a tick is due")
        };
        let (reply, around) =
            (Reply::Update(update.clone()), update.surroundings.as_ref().unwrap());
        let (plain, sent) = (encode(&reply), encode(&self.session.pack(reply)));
        add("bytes: plain", plain.len());
        add("bytes: as sent", sent.len());
        add("plain bytes: receipts", encode(&update.receipts).len());
        add("plain bytes: record", encode(&update.record).len());
        add("plain bytes: proof of scenes", encode(&around.proof).len());
        for scene in &around.scenes {
            let is_whole = matches!(scene, SceneUpdate::Whole(_));
            add(
                if is_whole { "plain bytes: whole scenes" } else { "plain bytes: deltas" },
                scene.entries().0.len(),
            );
        }
        let (citizen, tick) = (self.follow.viewer(), recent.ticks[0].executed.as_ref().unwrap());
        let is_due = api::is_record_due(1, citizen, tick.header.tick)
            || tick.changed.binary_search(&citizen).is_ok();
        let record = update.record.filter(|_| is_due);
        add("bytes: in version 1", encode(&Reply::Update(Update { record, ..update })).len());
        self.frames.extend(is_recorded.then(|| [&plain, &sent].map(hex::encode)));
        sent
    }
}
