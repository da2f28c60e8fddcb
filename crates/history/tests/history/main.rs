//! History's promises, in simulated time.

mod archive;
mod cold;
mod errors;
mod fetch;
mod fragments;
mod log;
mod minio;
mod packs;
mod pieces;
mod removals;
mod resized;
mod scrub;
mod seams;
mod states;

use bytes::Bytes;
use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Clock, Runner, Supervisor};
use futures::future::try_join_all;
use hollowmere_history::{Archive, Config, History};
use hollowmere_network::Peers;
use hollowmere_protocol::keys::{PublicKey, Signature};
use hollowmere_protocol::{
    Action, ActionBody, Header, Inputs, Receipt, Receipts, Tick, TickRecord,
};
use hollowmere_testing::TestCommittee;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

const NONE: [u64; 0] = [];

/// Certified ticks of made-up actions. History does not care what they mean.
struct Chain {
    committee: TestCommittee,
    records: Vec<Arc<TickRecord>>,
}

impl Chain {
    fn new(ticks: u64, actions_in: impl Fn(u64) -> u32) -> Arc<Self> {
        let mut chain = Self { committee: TestCommittee::of(4), records: Vec::new() };
        for tick in 1..=ticks {
            chain.push(actions_in(tick), Bytes::from_static(b"walk!"));
        }
        Arc::new(chain)
    }

    fn push(&mut self, action_count: u32, verb: Bytes) {
        self.push_with_outcome(action_count, verb, Bytes::from_static(b"ok"));
    }

    fn push_with_outcome(&mut self, action_count: u32, verb: Bytes, outcome: Bytes) {
        let first = self.committee.founding.first_header();
        let parent = self.records.last().map_or(first, |last| last.certificate.header);
        let tick = parent.tick + 1;
        // Pieces are packed on their way, and these pack no better than real keys and signatures.
        let mut random = Xoshiro256PlusPlus::seed_from_u64(tick.0);
        let actions = (0..action_count).map(|citizen| {
            let (key, verb) = (PublicKey(random.random()), verb.clone());
            let body =
                ActionBody { world: [0; 4], citizen, key, sequence: tick.0, expiry: tick, verb };
            Action { body, signature: Signature(random.random()) }
        });
        let inputs = Inputs::new(actions.collect());
        let receipt = |it: &Action| (it.citizen, Receipt::new(it, outcome.clone()));
        let receipts = Receipts::new(inputs.iter().map(receipt));
        let (previous, inputs_root) = (parent.state_hash(), inputs.root());
        let header =
            Header { tick, previous, inputs: inputs_root, receipts: receipts.root(), ..parent };
        let certificate = self.committee.certificate(header, 0..3);
        self.records.push(Arc::new(TickRecord::new(certificate, inputs, &receipts)));
    }

    fn at(&self, tick: u64) -> Arc<TickRecord> {
        self.records[tick as usize - 1].clone()
    }

    /// Small segments, and as little in the log as can be.
    fn config(&self, name: &str, archive: &Archive) -> Config {
        Config {
            partition: name.into(),
            segment_bytes: 20_000,
            keep_bytes: 0,
            scrub_pause: Duration::from_secs(60),
            ..Config::new(self.committee.founding.clone(), archive.clone())
        }
    }

    async fn open(&self, context: &Context, name: &str, archive: &Archive) -> History {
        History::open(context.child("history"), self.config(name, archive)).await.unwrap()
    }

    async fn append(&self, history: &History, ticks: RangeInclusive<u64>) {
        try_join_all(ticks.map(|tick| history.append(self.at(tick)))).await.unwrap();
    }

    /// Fails on a wrong answer, and names the ticks that got none.
    async fn absent(&self, history: &History, ticks: RangeInclusive<u64>) -> Vec<u64> {
        let mut absent = Vec::new();
        for tick in ticks {
            match history.get(Tick(tick)).await {
                Some(record) => assert_eq!(record, self.at(tick)),
                None => absent.push(tick),
            }
        }
        absent
    }
}

fn simulate<F: Future<Output = ()>>(story: impl FnOnce(Context) -> F) {
    deterministic::Runner::timed(Duration::from_secs(3_600)).start(story);
}

async fn seconds(context: &Context, seconds: u64) {
    context.sleep(Duration::from_secs(seconds)).await;
}

fn peers_of(histories: &[History]) -> Peers {
    let histories = histories.to_vec();
    Peers::new(0..histories.len() as u16, move |peer, _, request| {
        let history = histories[usize::from(peer)].clone();
        async move { Some(history.answer(request).await) }
    })
}
