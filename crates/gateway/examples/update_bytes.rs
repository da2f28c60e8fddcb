//! What an update weighs, plain, packed and lean, and what it costs the Rust client, in a world that is really played but has no network.
//!
//! `update_bytes ONLINE CITIZENS ENTITIES CROWD [FILE]`, where CROWD of those online stand in one area. Each acts 0.75
//! times a second. FILE gets some players' streams, for `web/bench/updates.ts` and `python/bench/updates.py`.

use hollowmere_client::{CertificateCache, Now, Seen};
use hollowmere_gateway::{LeanScenes, Next, Recent, SavedTick, Session};
use hollowmere_protocol::{
    EntityId, Hash, Tick, WorldParams,
    api::{self, Follow, Hello, Reply, Request},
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

const FORMS: [&str; 3] = ["plain", "packed", "lean"];
const VIEWERS: usize = 4_000;
const RECORDED_VIEWERS: usize = 40;
const LOGIN: u64 = 30;
const LAST: u64 = LOGIN + 32;

struct Viewer {
    follow: Follow,
    session: Session,
    packing: Packing,
    seen: Option<Seen>,
    form: &'static str,
    /// In hex, as sent.
    frames: Vec<String>,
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
    let mut sums = BTreeMap::<_, (f64, f64)>::new();
    let (lean_scenes, mut before) = (Arc::new(LeanScenes::default()), None);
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
        // A lean delta is made against the tick before.
        let saved = Arc::new(saved);
        let ticks = before.replace(saved.clone()).into_iter().chain([saved]).collect();
        let recent = Recent { ticks, current: true };
        if tick == LOGIN {
            for form in FORMS {
                let citizens = active.iter().step_by(active.len().div_ceil(VIEWERS));
                viewers.extend(citizens.map(|&citizen| {
                    let session = Session::sharing(founding.clone(), lean_scenes.clone());
                    Viewer::new(session, founding.id(), (citizen, form), &recent)
                }));
            }
        }
        let now = Now::on_one_clock(founding.boundary_ms(Tick(tick)));
        let (what, weight) =
            if tick == LOGIN { ("a login", LAST - LOGIN) } else { ("an update", 1) };
        for viewers in viewers.chunk_by_mut(|one, other| one.form == other.form) {
            let frames = viewers.iter_mut().enumerate();
            let frames = frames.map(|(at, it)| it.serve(&recent, at < RECORDED_VIEWERS));
            let (frames, began) = (Vec::from_iter(frames), Instant::now());
            for (viewer, frame) in viewers.iter_mut().zip(&frames) {
                let Ok(Reply::Update(update)) = viewer.packing.unpack(decode(frame).unwrap())
                else {
                    panic!("an update was sent")
                };
                let (before, follow) = (viewer.seen.as_ref(), viewer.follow);
                let seen = Seen::verify(update, 0, now, before, follow, founding, Some(&cache));
                viewer.seen = Some(seen.unwrap());
            }
            let share = weight as f64 / ((LAST - LOGIN) as usize * viewers.len()) as f64;
            let (us, bytes) = sums.entry((what, viewers[0].form)).or_default();
            *us += began.elapsed().as_secs_f64() * 1e6 * share;
            *bytes += frames.iter().map(Vec::len).sum::<usize>() as f64 * share;
        }
    }
    for ((what, form), (us, bytes)) in sums {
        println!(
            "{what}, {form}: {bytes:.0} bytes, and {us:.0} us of a client without the signature"
        );
    }
    if let Some(file) = arguments.get(5) {
        let recorded = viewers.iter().filter(|it| !it.frames.is_empty());
        let streams = recorded.map(|it| (it.form, it.follow.viewer(), &it.frames));
        let record: &hollowmere_protocol::FoundingRecord = founding;
        std::fs::write(file, serde_json::json!((record, Vec::from_iter(streams))).to_string())
            .unwrap();
    }
}

impl Viewer {
    fn new(
        mut session: Session,
        world: Hash,
        (citizen, form): (EntityId, &'static str),
        recent: &Recent,
    ) -> Self {
        let (version, follow) = (api::VERSION, Follow::Citizen(citizen));
        let hello = Hello { version, world, follow, resume: None, skip_from: Tick::MAX };
        for request in
            (form == "lean").then_some(Request::Lean).into_iter().chain([Request::Hello(hello)])
        {
            session.handle_frame(&encode(&request), true, recent, |_| Ok(()));
        }
        Self { follow, session, packing: Packing::default(), seen: None, form, frames: Vec::new() }
    }

    fn serve(&mut self, recent: &Recent, is_recorded: bool) -> Vec<u8> {
        let Next::Send(reply) = self.session.poll(recent) else { panic!("a tick is due") };
        let frame = encode(&if self.form == "plain" { reply } else { self.session.pack(reply) });
        self.frames.extend(is_recorded.then(|| hex::encode(&frame)));
        frame
    }
}
