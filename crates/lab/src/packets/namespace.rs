//! Network namespaces. A thread is in one, and its sockets, threads and processes start in the same.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::{AsFd, AsRawFd},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::{
    Party,
    address::{CITIZENS, LAB_AND_ATTACKERS},
};

pub const PACKET_BYTES_MAX: usize = 1_500;
const DEVICE: &str = "wan";
/// What a device holds for a forwarder that is late. Only the router is meant to drop packets.
const DEVICE_PACKETS_MAX: u32 = 30_000;
const PRIVILEGES: &str = "real packets need root, for network namespaces and /dev/net/tun. \
    Where users may have namespaces of their own, `unshare --map-root-user COMMAND` is enough";

#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    fn current() -> io::Result<Self> {
        Self::open(Path::new("/proc/thread-self/ns/net"))
    }

    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(Arc::new(File::open(path)?)))
    }

    /// Where another process can [open](Self::open) it, while this one lives.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd()).into()
    }

    /// A new one for this party, and the device to which it routes every packet.
    pub(super) fn create(party: Party) -> Result<(Self, SyncDevice)> {
        let create = move || {
            unshare(CloneFlags::CLONE_NEWNET).context(PRIVILEGES)?;
            let device = DeviceBuilder::new().name(DEVICE).build_sync().context(PRIVILEGES)?;
            device.set_nonblocking(true)?;
            configure(party)?;
            Ok((Self::current()?, device))
        };
        thread::spawn(create).join().ok().context("making a network namespace panicked")?
    }

    /// Another device in the lab's namespace, to which it routes the packets for this party.
    pub(super) fn add_device_for(&self, party: Party) -> Result<SyncDevice> {
        let (to, from) = (party.address(), Party::Lab.address());
        let name = format!("{DEVICE}{}", to.to_bits() as u16);
        let script = format!(
            "link set {name} mtu {PACKET_BYTES_MAX} txqueuelen {DEVICE_PACKETS_MAX} up
             route add {to}/32 dev {name} src {from} congctl cubic\n"
        );
        let add = || {
            let device = DeviceBuilder::new().name(&name).build_sync()?;
            device.set_nonblocking(true)?;
            Ok(run_ip(&script).map(|()| device))
        };
        self.within(add)?
    }

    /// Moves the calling thread here for good.
    pub fn enter(&self) -> io::Result<()> {
        Ok(setns(self.0.as_fd(), CloneFlags::CLONE_NEWNET)?)
    }

    /// Moves the calling thread here for the time of `work`.
    pub fn within<T>(&self, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let before = Self::current()?;
        self.enter()?;
        let result = work();
        before.enter()?;
        result
    }
}

/// The route names Linux's default congestion control, since a machine may be set to another.
fn configure(party: Party) -> Result<()> {
    let address = party.address();
    let mut script = format!(
        "link set lo up
         link set {DEVICE} mtu {PACKET_BYTES_MAX} txqueuelen {DEVICE_PACKETS_MAX} up
         address add {address}/32 dev {DEVICE}
         route add default dev {DEVICE} src {address} congctl cubic\n"
    );
    for block in [CITIZENS, LAB_AND_ATTACKERS].into_iter().filter(|_| party == Party::Lab) {
        script += &format!("route add local {block} dev lo\n");
    }
    run_ip(&script)
}

fn run_ip(script: &str) -> Result<()> {
    let mut ip = Command::new("ip");
    ip.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut ip = ip.spawn().context("real packets need the program `ip`, from iproute2")?;
    ip.stdin.take().expect("it is piped").write_all(script.as_bytes())?;
    let output = ip.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip` could not set up a namespace: {}", said.trim());
    Ok(())
}
