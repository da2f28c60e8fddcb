//! The chain of hand-overs: on the disk, and between peers.
//!
//! A node that executes every tick finds each hand-over in its own state. One that was away or has
//! lost its disk cannot even verify the newest certificates, so it asks.
//!
//! Neither a state nor history can be verified without the chain, and either folder may be lost
//! alone. So each has its own copy. The state folder's [waits](due_in_state) for the archive.

use bytes::Bytes;
use commonware_runtime::Error;
use hollowmere_history::History;
use hollowmere_host::{
    Runtime, blocking,
    files::{Folder, Partition},
    time, watch,
};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{
    Committee, Epoch, Founding, Handover, HandoverError, SeatChange, Tick, decode, encode,
};
use hollowmere_state::{Disk, unreadable_prefix};
use std::{io, sync::Arc, time::Duration};

/// In the state folder, and also the name of a folder in the log's.
pub const FILE: &str = "handovers";
const NEW_FILE: &str = "handovers.new";
/// About 1 MB. Whoever needs more asks again.
const ANSWER_MAX: usize = 512;
/// Longer than a tick, and than the time between two reports.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
/// How long to wait for an answer. A tick that is older than this is not taken to be the newest.
const PATIENCE: Duration = Duration::from_secs(4);
const ASKED_AT_ONCE: usize = 3;

/// Learns the hand-overs in a state folder, as far as they are sound. Returns the last epoch there.
pub fn load(disk: &dyn Disk, founding: &Founding) -> io::Result<Epoch> {
    // A bad sector must not stop the start. The log folder and the peers have the chain too, and
    // whatever cannot be verified without it is kept meanwhile.
    let bytes = read(disk)?.inspect_err(|error| {
        tracing::warn!(%error, "the hand-overs in the state folder cannot be read");
    });
    Ok(learn(founding, &bytes.unwrap_or_default()))
}

/// The outer error is the folder's, and the inner one the file's.
fn read(disk: &dyn Disk) -> io::Result<io::Result<Vec<u8>>> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(name, _)| name == FILE) else {
        return Ok(Ok(Vec::new()));
    };
    let mut bytes = vec![0; length as usize];
    Ok(disk.read(FILE, 0, &mut bytes).map(|()| bytes))
}

/// The epoch up to which the state folder is to have the chain, which it has up to `saved`.
///
/// A hand-over there binds a reopening to its tick, so it waits while that tick would be lost with the log. No state
/// needs it before its seats begin. An archive that is down ends the wait after half of the notice, by which time a
/// checkpoint has passed that tick.
pub(crate) fn due_in_state(
    founding: &Founding,
    history: &History,
    (saved, certified): (Epoch, Tick),
) -> Epoch {
    let soon = founding.committees.at(certified + SeatChange::NOTICE_TICKS / 2).epoch();
    let is_due = |it: &Committee| {
        let tick = it.handover().map(|handover| handover.certificate.header.tick);
        it.epoch() <= soon || !tick.is_some_and(|tick| history.awaits_its_record(tick))
    };
    let mut due = saved;
    while founding.committees.of(due.next()).is_some_and(|it| is_due(it)) {
        due = due.next();
    }
    due
}

/// Returns the last epoch that it wrote, which is `due` unless the file had a later one.
pub(crate) fn save(disk: &dyn Disk, founding: &Founding, mut due: Epoch) -> io::Result<Epoch> {
    let old = read(disk)?.inspect(|bytes| due = due.max(learn(founding, bytes)));
    let mut chain = founding.committees.handovers_after(Epoch(0));
    chain.truncate(due.0 as usize);
    let new = encode(&chain);
    // A file that cannot be read, or only up to some damage, may reach further than what is known.
    if !old.is_ok_and(|old| old.len() <= new.len()) {
        let file = unreadable_prefix(disk)? + FILE;
        disk.rename(FILE, &file)?;
        tracing::warn!(file, "the unreadable hand-overs are set aside");
    }
    let _ = disk.remove(NEW_FILE);
    disk.write(NEW_FILE, 0, &new)?;
    disk.sync(NEW_FILE)?;
    disk.rename(NEW_FILE, FILE)?;
    Ok(Epoch(chain.len() as u64))
}

/// The log folder has one file for each hand-over, numbered by its epoch.
fn in_log_folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("chain"), name: FILE.into() }
}

async fn read_from_log(folder: &impl Folder, number: u64) -> Option<Handover> {
    let (file, length) = folder.open(number).await.ok()?;
    decode(&file.read(0, length as usize).await.ok()?).ok()
}

/// Learns the hand-overs in the log folder. Returns the epoch up to which none needs writing again.
pub(crate) async fn load_from_log(
    context: &impl Runtime,
    founding: &Arc<Founding>,
) -> Result<Epoch, Error> {
    let folder = in_log_folder(context);
    let mut reached = Epoch(0);
    for number in folder.list().await? {
        let Some(handover) = read_from_log(&folder, number).await else { continue };
        let (learner, copy) = (founding.clone(), handover.clone());
        let _ = blocking(context, move || learner.learn(copy)).await?;
        // The proof of a known hand-over is not checked again, so only equal bytes show it to be sound.
        let known = founding.committees.of(reached.next()).and_then(|it| it.handover());
        if number == reached.next().0 && known == Some(&handover) {
            reached = reached.next();
        }
    }
    Ok(reached)
}

/// Writes the hand-overs after `saved`, and returns the last one's epoch.
pub(crate) async fn save_to_log(
    context: &impl Runtime,
    founding: &Founding,
    saved: Epoch,
) -> Result<Epoch, Error> {
    save_to(&in_log_folder(context), founding, saved).await
}

async fn save_to(
    folder: &impl Folder,
    founding: &Founding,
    mut saved: Epoch,
) -> Result<Epoch, Error> {
    let numbers = folder.list().await?;
    for handover in founding.committees.handovers_after(saved) {
        saved = saved.next();
        if numbers.contains(&saved.0) {
            // A sound file after a damaged one may be the only copy.
            if read_from_log(folder, saved.0).await.as_ref() == Some(&handover) {
                continue;
            }
            folder.remove(saved.0).await?;
        }
        folder.open(saved.0).await?.0.write_and_sync(0, encode(&handover)).await?;
    }
    Ok(saved)
}

/// Reads no further than the first false hand-over. Returns the epoch of the last good one.
fn learn(founding: &Founding, chain: &[u8]) -> Epoch {
    let mut reached = Epoch(0);
    for handover in decode::<Vec<Handover>>(chain).unwrap_or_default() {
        let epoch = Epoch(handover.certificate.header.epoch.0.saturating_add(1));
        match founding.learn(handover) {
            Ok(_) => reached = epoch,
            Err(error @ HandoverError::TwoChains(_)) => {
                tracing::error!(%error, "this node keeps to the chain that it knew");
                break;
            }
            Err(_) => break,
        }
    }
    reached
}

pub(crate) fn answer(founding: &Founding, request: &[u8]) -> Bytes {
    let Ok(known) = decode(request) else { return Bytes::new() };
    let mut chain = founding.committees.handovers_after(known);
    chain.truncate(ANSWER_MAX);
    encode(&chain).into()
}

/// Asks a few peers in turn whenever the newest tick that is known to be `certified` stands still or
/// is old. One cheat can keep it moving with the certificates of an epoch that is over. Runs for ever.
pub(crate) async fn fetch(
    context: impl Runtime,
    founding: Arc<Founding>,
    peers: Peers,
    certified: watch::Receiver<Tick>,
) {
    let mut turns = peers.turns();
    loop {
        let before = *certified.borrow();
        context.sleep(ASK_INTERVAL).await;
        let newest = *certified.borrow();
        let age_ms = time::now(&context).wall.0.saturating_sub(founding.boundary_ms(newest));
        let is_current = newest > before && Duration::from_millis(age_ms) < PATIENCE;
        let count = if is_current { 0 } else { ASKED_AT_ONCE.min(peers.ids().len()) };
        let known = Bytes::from(encode(&founding.committees.newest().epoch()));
        for peer in turns.by_ref().take(count) {
            let (answer, founding) =
                (peers.ask(peer, Topic::Handovers, known.clone()), founding.clone());
            context.child("answer").spawn(|context| async move {
                if let Ok(Some(chain)) = context.timeout(PATIENCE, answer).await {
                    let _ = blocking(&context, move || learn(&founding, &chain)).await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, deterministic};
    use futures::future::BoxFuture;
    use hollowmere_host::files::File;
    use hollowmere_testing::{MemoryDisk, TestCommittee};

    fn with_two_handovers() -> Arc<Founding> {
        let mut world = TestCommittee::of(4);
        world.hand_over(3, Tick(300));
        world.hand_over(2, Tick(600));
        world.founding
    }

    #[test]
    fn a_damaged_chain_is_not_replaced_by_a_shorter_one() {
        let (founding, disk) = (with_two_handovers(), MemoryDisk::default());
        save(&disk, &founding, Epoch(2)).unwrap();
        disk.write(FILE, 0, &[9]).unwrap();
        let (length, forgetful) = (disk.list().unwrap()[0].1, founding.fresh());
        forgetful.learn(founding.committees.handovers_after(Epoch(0)).remove(0)).unwrap();
        assert_eq!(save(&disk, &forgetful, Epoch(1)).unwrap(), Epoch(1));
        assert!(disk.list().unwrap().contains(&("unreadable-1.handovers".into(), length)));
    }

    /// Stands for a kill just after the second hand-over was removed.
    struct Dying<F>(F);

    impl<F: Folder> Folder for Dying<F> {
        fn list(&self) -> BoxFuture<'_, Result<Vec<u64>, Error>> {
            self.0.list()
        }
        fn open(&self, number: u64) -> BoxFuture<'_, Result<(Arc<dyn File>, u64), Error>> {
            self.0.open(number)
        }
        fn remove(&self, number: u64) -> BoxFuture<'_, Result<(), Error>> {
            Box::pin(async move {
                self.0.remove(number).await?;
                if number == 2 { Err(Error::Closed) } else { Ok(()) }
            })
        }
    }

    #[test]
    fn mending_one_hand_over_in_the_log_removes_no_other() {
        deterministic::Runner::default().start(async |context| {
            let (founding, folder) = (with_two_handovers(), Dying(in_log_folder(&context)));
            save_to_log(&context, &founding, Epoch(0)).await.unwrap();
            folder.open(1).await.unwrap().0.write_and_sync(0, vec![9; 8]).await.unwrap();
            let _ = save_to(&folder, &founding, Epoch(0)).await;
            assert_eq!(load_from_log(&context, &founding.fresh().into()).await.unwrap(), Epoch(2));
        });
    }
}
