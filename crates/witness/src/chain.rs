//! The chain of hand-overs: on the disk, and between peers.
//!
//! A node that executes every tick finds each hand-over in its own state. One that was away or has
//! lost its disk cannot even verify the newest certificates, so it asks.

use bytes::Bytes;
use hollowmere_host::{Runtime, blocking, watch};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Epoch, Founding, Handover, HandoverError, Tick, decode, encode};
use hollowmere_state::Disk;
use std::{io, sync::Arc, time::Duration};

const FILE: &str = "handovers";
const NEW_FILE: &str = "handovers.new";
/// About 1 MB. Whoever needs more asks again.
const ANSWER_MAX: usize = 512;
/// Longer than a tick, and than the time between two reports.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 3;

/// Learns the hand-overs in a state folder, as far as they are sound. Returns the last epoch there.
pub fn load(disk: &dyn Disk, founding: &Founding) -> io::Result<Epoch> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(name, _)| name == FILE) else {
        return Ok(Epoch(0));
    };
    let mut bytes = vec![0; length as usize];
    disk.read(FILE, 0, &mut bytes)?;
    Ok(learn(founding, &bytes))
}

/// Returns the last epoch that it wrote.
pub(crate) fn save(disk: &dyn Disk, founding: &Founding) -> io::Result<Epoch> {
    let chain = founding.committees.handovers_after(Epoch(0));
    let _ = disk.remove(NEW_FILE);
    disk.write(NEW_FILE, 0, &encode(&chain))?;
    disk.sync(NEW_FILE)?;
    disk.rename(NEW_FILE, FILE)?;
    Ok(Epoch(chain.len() as u64))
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

/// Asks a few peers in turn whenever the newest tick that is known to be `certified` stands still.
/// Runs for ever.
pub(crate) async fn fetch(
    context: impl Runtime,
    founding: Arc<Founding>,
    peers: Peers,
    certified: watch::Receiver<Tick>,
) {
    let mut turns = peers.ids().iter().copied().cycle();
    loop {
        let before = *certified.borrow();
        context.sleep(ASK_INTERVAL).await;
        let has_moved = *certified.borrow() > before;
        let count = if has_moved { 0 } else { ASKED_AT_ONCE.min(peers.ids().len()) };
        let known = Bytes::from(encode(&founding.committees.newest().epoch()));
        for peer in turns.by_ref().take(count) {
            let (answer, founding) =
                (peers.ask(peer, Topic::Handovers, known.clone()), founding.clone());
            context.child("answer").spawn(|context| async move {
                if let Ok(Some(chain)) = context.timeout(4 * ASK_INTERVAL, answer).await {
                    let _ = blocking(&context, move || learn(&founding, &chain)).await;
                }
            });
        }
    }
}
