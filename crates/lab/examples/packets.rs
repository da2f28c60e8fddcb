//! Measures how many packets one thread of the lab forwards, by giving it more than it can take.
//!
//! `cargo run --release -p hollowmere-lab --example packets`, as root, on 4 cores or more.

use std::{
    io::{self, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::Duration,
};

use hollowmere_lab::{
    packets::{PacketNetwork, Party},
    workload::Network,
};

const WITNESSES: usize = 4;
const STREAMS_EACH: usize = 8;
const SECONDS: u64 = 2;

fn main() -> anyhow::Result<()> {
    let network = Network { round_trip_ms: 10.0, link_mbit_s: Some(1e4), ..Network::default() };
    let packets = PacketNetwork::start(&network, WITNESSES, 1, 1)?;
    for id in 0..WITNESSES {
        let (from, to) = (Party::Witness(id), Party::Witness((id + 1) % WITNESSES));
        let listener = packets.namespace(to).within(|| TcpListener::bind((to.address(), 80)))?;
        for _ in 0..STREAMS_EACH {
            let connect = || TcpStream::connect((to.address(), 80));
            let (mut sender, mut reader) =
                (packets.namespace(from).within(connect)?, listener.accept()?.0);
            thread::spawn(move || while sender.write_all(&[0; 1 << 16]).is_ok() {});
            thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
        }
    }
    for _ in 0..4 {
        packets.sample();
        thread::sleep(Duration::from_secs(SECONDS));
        let sample = packets.sample();
        let bytes: u64 = sample.links.iter().map(|[_, inward]| inward.peers.bytes).sum();
        let core_s = sample.effort.processor_us as f64 / 1e6;
        println!(
            "on {:.2} cores, and for each whole one: {:.0} packets and {:.0} Mbit a second",
            core_s / SECONDS as f64,
            sample.effort.delivered as f64 / core_s,
            bytes as f64 * 8e-6 / core_s,
        );
    }
    Ok(())
}
