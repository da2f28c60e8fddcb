//! Measures the injected hop on the real runtime: its true length, and what a message costs.
//! One process gets what one of 64 witnesses gets. Run 64 at once to see them share a machine.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, tokio};
use hollowmere_lab::{faults::Arrivals, workload::Network};
use hollowmere_network::{Channel, Deliver};
use hollowmere_protocol::WitnessId;
use parking_lot::Mutex;

const BURSTS: usize = 250;

struct Stopwatch(Instant, Mutex<Vec<u128>>);

impl Deliver for Stopwatch {
    fn deliver(&self, _: WitnessId, _: Channel, message: Bytes) {
        let sent_us = u128::from_le_bytes(message[..].try_into().expect("it is a time"));
        self.1.lock().push(self.0.elapsed().as_micros() - sent_us);
    }
}

fn main() {
    let storage = tempfile::tempdir().expect("a temporary folder");
    let config = tokio::Config::new().with_storage_directory(storage.path());
    tokio::Runner::new(config).start(|context| async move {
        let stopwatch = Arc::new(Stopwatch(Instant::now(), Mutex::default()));
        let network = Network { round_trip_ms: 200.0, ..Network::default() };
        let arrivals = Arrivals::new(context.child("in"), stopwatch.clone(), &network, 0, 64, 1);
        let mut spent = Duration::ZERO;
        for _ in 0..BURSTS {
            for from in 1..64 {
                let (began, sent_us) = (Instant::now(), stopwatch.0.elapsed().as_micros());
                arrivals.deliver(from, Channel::Votes, sent_us.to_le_bytes().to_vec().into());
                spent += began.elapsed();
            }
            context.sleep(Duration::from_millis(39)).await;
        }
        context.sleep(Duration::from_millis(200)).await;
        let mut hops = stopwatch.1.lock();
        hops.sort_unstable();
        let [least, median, p99] = [0, 50, 99].map(|rank| hops[hops.len() * rank / 100]);
        let cost = spent / hops.len() as u32;
        println!("hop least/p50/p99 {least} {median} {p99} us, {cost:?} to queue a message");
    });
}
