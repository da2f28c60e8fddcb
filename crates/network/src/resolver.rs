//! Looks names up, for links, HTTP and buckets alike.
//!
//! The system's lookup blocks, for half a minute at a silent name server, and cannot be abandoned. So each
//! runs on a thread of its own, and never in a pool that a sync of the log needs too. A name has one lookup at a
//! time, however often it is asked for. Names come from the operator and from certified hand-overs, which bounds
//! the threads and the memory.

use futures::channel::oneshot;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    fmt, io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};
use tokio::time::{Instant, timeout_at};

/// A lookup that has run for so long is no longer waited for, if the name's last addresses are known.
const PATIENCE: Duration = Duration::from_millis(500);

/// The ports mean nothing. A plain IP address would lose the interface of a link-local one.
type Found = io::Result<Vec<SocketAddr>>;
type Ask = dyn Fn(&str) -> Found + Send + Sync;

#[derive(Clone)]
pub struct Resolver {
    ask: Arc<Ask>,
    names: Arc<Mutex<BTreeMap<String, Name>>>,
}

#[derive(Default)]
struct Name {
    last: Option<Vec<SocketAddr>>,
    running: Option<Running>,
}

struct Running {
    began_at: Instant,
    waiting: Vec<oneshot::Sender<Found>>,
}

/// The answer to one lookup, however long that takes.
pub(crate) struct Lookup {
    began_at: Instant,
    answer: oneshot::Receiver<Found>,
}

impl Lookup {
    pub async fn wait(self) -> Found {
        self.answer.await.map_err(io::Error::other)?
    }
}

impl Resolver {
    /// The process's one resolver, which asks the system.
    pub fn system() -> Self {
        static SYSTEM: LazyLock<Resolver> =
            LazyLock::new(|| Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));
        SYSTEM.clone()
    }

    /// `ask` may block.
    pub fn new(ask: impl Fn(&str) -> Found + Send + Sync + 'static) -> Self {
        Self { ask: Arc::new(ask), names: Arc::default() }
    }

    /// What the name stands for now, or else what it last stood for. This needs a Tokio runtime.
    pub async fn resolve(&self, host: &str) -> Found {
        let lookup = self.look_up(host);
        let Some(last) = self.names.lock()[host].last.clone() else { return lookup.wait().await };
        let fresh = timeout_at(lookup.began_at + PATIENCE, lookup.wait()).await;
        Ok(fresh.ok().and_then(Result::ok).unwrap_or(last))
    }

    /// Joins the name's running lookup, or begins one.
    pub(crate) fn look_up(&self, host: &str) -> Lookup {
        let (waiter, answer) = oneshot::channel();
        let mut names = self.names.lock();
        let running = &mut names.entry(host.to_owned()).or_default().running;
        let is_new = running.is_none();
        let Running { began_at, waiting } =
            running.get_or_insert_with(|| Running { began_at: Instant::now(), waiting: vec![] });
        waiting.retain(|waiter| !waiter.is_canceled());
        waiting.push(waiter);
        let lookup = Lookup { began_at: *began_at, answer };
        drop(names);
        if is_new {
            let (resolver, name) = (self.clone(), host.to_owned());
            let run = move || resolver.finish(&name, (resolver.ask)(&name));
            if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(run) {
                self.finish(host, Err(error));
            }
        }
        lookup
    }

    fn finish(&self, host: &str, found: Found) {
        let mut names = self.names.lock();
        let name = names.get_mut(host).expect("its lookup has begun");
        if let Ok(found) = &found {
            name.last = Some(found.clone());
        }
        for waiter in name.running.take().into_iter().flat_map(|it| it.waiting) {
            let copy = found.as_ref().map_err(|it| io::Error::new(it.kind(), it.to_string()));
            let _ = waiter.send(copy.cloned());
        }
    }
}

impl fmt::Debug for Resolver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Resolver").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, executor::block_on};
    use std::sync::mpsc;

    fn at(last: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last], 0).into()]
    }

    /// Each lookup of `slow` takes the next answer that is sent, and waits for it.
    fn scripted() -> (Resolver, mpsc::Sender<Found>) {
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let ask = move |host: &str| match host {
            "slow" => answers.lock().recv().map_err(io::Error::other)?,
            _ => Ok(at(9)),
        };
        (Resolver::new(ask), answer)
    }

    #[test]
    fn a_dead_name_has_one_lookup_and_holds_up_no_other() {
        let (resolver, answer) = scripted();
        for _ in 0..1000 {
            assert!(resolver.resolve("slow").now_or_never().is_none());
        }
        let both = [resolver.look_up("slow"), resolver.look_up("slow")];
        assert_eq!(resolver.names.lock()["slow"].running.as_ref().unwrap().waiting.len(), 2);
        assert_eq!(block_on(resolver.resolve("sound")).unwrap(), at(9));
        answer.send(Ok(at(1))).unwrap();
        drop(answer);
        assert_eq!(both.map(|it| block_on(it.wait()).unwrap()), [at(1), at(1)]);
    }

    #[test]
    fn the_last_addresses_stand_in_for_a_lookup_that_fails_or_hangs() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let (resolver, answer) = scripted();
        let resolve = || runtime.block_on(resolver.resolve("slow")).ok();
        let fail = || answer.send(Err(io::ErrorKind::TimedOut.into())).unwrap();
        fail();
        assert_eq!(resolve(), None);
        answer.send(Ok(at(1))).unwrap();
        assert_eq!(resolve(), Some(at(1)));
        assert_eq!(resolve(), Some(at(1)));
        // The answer that comes too late for its asker serves the next.
        let hanging = resolver.look_up("slow");
        answer.send(Ok(at(2))).unwrap();
        block_on(hanging.wait()).unwrap();
        fail();
        assert_eq!(resolve(), Some(at(2)));
    }
}
