//! The threads that move packets between the devices and a router.

use std::{
    io::ErrorKind,
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tun_rs::SyncDevice;

use super::{
    Effort, Party, Sample,
    namespace::PACKET_BYTES_MAX,
    router::{Links, Packet, Router},
};
use crate::{run::unix_ms, workload::Network};

/// A forwarder naps instead of waiting for its devices, since waking it would cost each sender more
/// than the packet does. So a packet may be this much late at each of its two ends.
const NAP: Duration = Duration::from_micros(500);
/// From one device in one turn, so that a flood on one holds up no other.
const READS_MAX: usize = 256;
/// Packets have no way around a forwarder, so it comes before the trial's other threads.
const NICENESS: i32 = -15;
const REPORT_EVERY: Duration = Duration::from_millis(50);

pub struct Shared {
    links: Arc<Links>,
    /// The witnesses', the relays' and the lab's. Then the lab's further one for each relay, since one thread could not
    /// read all that so many bots send.
    devices: Vec<SyncDevice>,
    began_at: Instant,
    effort: Mutex<Effort>,
    is_stopped: AtomicBool,
}

impl Shared {
    pub fn new(network: &Network, witnesses: usize, devices: Vec<SyncDevice>) -> Self {
        let (links, began_at) = (Arc::new(Links::new(network, witnesses)), Instant::now());
        Self { links, devices, began_at, effort: Mutex::default(), is_stopped: false.into() }
    }

    pub fn device_of(&self, party: Party) -> usize {
        match party {
            Party::Witness(gateway) | Party::Relay(gateway) => gateway,
            _ => self.links.witness_count() + self.links.relays().len(),
        }
    }

    fn device_for(&self, packet: &Packet) -> &SyncDevice {
        let (own, relays) = (self.device_of(packet.to), self.links.relays());
        match packet.from {
            Party::Relay(number) if own == relays.end => {
                &self.devices[own + 1 + number - relays.start]
            }
            _ => &self.devices[own],
        }
    }

    pub fn sample(&self) -> Sample {
        let effort = std::mem::take(&mut *self.effort.lock());
        Sample { at_ms: unix_ms(), effort, links: self.links.take_flows() }
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }
}

pub struct Forwarder {
    shared: Arc<Shared>,
    /// The devices that only this one reads.
    own: Vec<usize>,
    router: Router,
}

impl Forwarder {
    pub fn new(shared: Arc<Shared>, own: Vec<usize>, seed: u64) -> Self {
        Self { router: Router::new(shared.links.clone(), seed), shared, own }
    }

    pub fn run(self) -> Result<()> {
        let Self { shared, own, mut router } = self;
        // Only the real root may. The report shows how late packets were either way.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        let devices = Vec::from_iter(own.iter().map(|&at| &shared.devices[at]));
        let mut polled =
            Vec::from_iter(devices.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
        let (mut effort, mut reported) = (Effort::default(), (Duration::ZERO, processor_time()));
        // Every packet that was sent before this time has been read.
        let mut caught_up_at = shared.began_at.elapsed();
        while !shared.is_stopped.load(Relaxed) {
            let now = shared.began_at.elapsed();
            match poll(&mut polled, PollTimeout::ZERO) {
                Err(nix::Error::EINTR) => continue,
                polled => polled?,
            };
            let mut has_more = false;
            for (device, _) in devices.iter().zip(&polled).filter(|it| it.1.any() == Some(true)) {
                has_more |= read(device, now, &mut router)?;
            }
            let mut count = 0;
            while let Some(packet) = router.poll_packet(now) {
                shared.device_for(&packet).send(&packet.bytes)?;
                count += 1;
            }
            effort.count(count, shared.began_at.elapsed() - caught_up_at);
            if now >= reported.0 + REPORT_EVERY {
                let before = std::mem::replace(&mut reported, (now, processor_time()));
                effort.processor_us = (reported.1 - before.1).as_micros() as u64;
                shared.effort.lock().add(std::mem::take(&mut effort));
            }
            if !has_more {
                caught_up_at = now;
                thread::sleep((now + NAP).saturating_sub(shared.began_at.elapsed()));
            }
        }
        Ok(())
    }
}

/// Returns whether the device may hold more.
fn read(device: &SyncDevice, now: Duration, router: &mut Router) -> Result<bool> {
    let mut buffer = [0; PACKET_BYTES_MAX];
    for _ in 0..READS_MAX {
        match device.recv(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            length => router.handle_packet(now, &buffer[..length?]),
        }
    }
    Ok(true)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
