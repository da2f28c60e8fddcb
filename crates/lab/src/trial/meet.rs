//! Lets the machines of a trial wait for each other, so that trials can follow one another without a
//! timetable. All that passes between them is one time.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use crate::run::unix_ms;

const POLL: Duration = Duration::from_millis(50);

/// Many machines: waits until all have come, and prints the same Unix milliseconds on each.
#[derive(clap::Args)]
pub struct Meet {
    /// The host:port of the machine that counts. Give each meeting a port of its own.
    at: String,
    /// This is the machine that counts, and so many others are to come.
    #[arg(long, value_name = "COUNT")]
    others: Option<usize>,
    /// How long to wait. The machine that counts then lets those go who have come, and fails.
    #[arg(long, default_value_t = 600)]
    within_s: u64,
}

impl Meet {
    pub fn run(&self) -> Result<()> {
        let found = self.at.to_socket_addrs().ok().and_then(|mut all| all.next());
        let at = found.with_context(|| format!("{} is not a host:port", self.at))?;
        let patience = Duration::from_secs(self.within_s);
        match self.others {
            Some(others) => self.count(at, others, patience),
            None => attend(at, patience),
        }
    }

    fn count(&self, at: SocketAddr, others: usize, patience: Duration) -> Result<()> {
        // A machine may know its own name as a loopback address, which the others cannot reach.
        let is_local = self.at.starts_with("127.");
        let ip = if is_local { at.ip() } else { Ipv4Addr::UNSPECIFIED.into() };
        let listener = TcpListener::bind((ip, at.port()))?;
        listener.set_nonblocking(true)?;
        let (began, mut present) = (Instant::now(), Vec::new());
        while present.len() < others && began.elapsed() < patience {
            match listener.accept() {
                Ok((machine, _)) => present.push(machine),
                Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(POLL),
                Err(error) => return Err(error.into()),
            }
        }
        let now_ms = unix_ms();
        present.retain_mut(|machine| machine.write_all(&now_ms.to_le_bytes()).is_ok());
        println!("{now_ms}");
        ensure!(present.len() == others, "only {} of {others} others came", present.len());
        Ok(())
    }
}

fn attend(at: SocketAddr, patience: Duration) -> Result<()> {
    let began = Instant::now();
    let mut counter = loop {
        match TcpStream::connect_timeout(&at, Duration::from_secs(5)) {
            Ok(counter) => break counter,
            Err(_) if began.elapsed() < patience => thread::sleep(POLL),
            Err(error) => return Err(error).with_context(|| format!("nobody counts at {at}")),
        }
    };
    counter.set_read_timeout(Some(patience + Duration::from_secs(5)))?;
    let mut time = [0; 8];
    counter.read_exact(&mut time).context("the meeting did not end")?;
    println!("{}", u64::from_le_bytes(time));
    Ok(())
}
