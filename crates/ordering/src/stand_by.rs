//! A witness whose disk is full still answers roll calls. In a halted world one that lost its disk
//! needs everybody's answer, and would otherwise wait until that disk is mended.

use crate::{
    actor::{FINAL, LOG},
    engine::{Engine, Journal},
    log::Log,
    message::Message,
};
use bytes::Bytes;
use commonware_runtime::Error;
use hollowmere_network::{Channel, Inbox, Outbox, Runtime, To};
use hollowmere_protocol::{Founding, decode, keys::WitnessKey};
use std::sync::Arc;

/// For the time between two lives. It says just what the next would say first, and writes nothing.
pub async fn stand_by(
    mut context: impl Runtime,
    founding: &Arc<Founding>,
    key: &WitnessKey,
    (outbox, inbox): (&dyn Outbox, &Inbox),
) -> ! {
    let mut known = None;
    loop {
        let (from, message) = inbox.recv(Channel::Cuts).await;
        let Ok(Message::RollCall { start, .. }) = decode(&message) else { continue };
        if known.is_none() {
            known = Some(newest_final(&mut context, founding, key).await);
        }
        if let Some(Ok((remembers, finalization))) = &known {
            let (remembers, votes, finalization) = (*remembers, Vec::new(), finalization.clone());
            Message::Present { start, remembers, votes, finalization }.send(outbox, To::One(from));
        }
    }
}

/// Also whether the log is whole.
async fn newest_final(
    context: &mut impl Runtime,
    founding: &Arc<Founding>,
    key: &WitnessKey,
) -> Result<(bool, Option<Bytes>), Error> {
    let (log, entries) = Log::open_to_read(context, LOG, key.secret_number()).await?;
    let journal = Journal::recover(log, &entries);
    let committee = founding.committees.newest().clone();
    let (mut engine, journaled) =
        Engine::open(context, founding.clone(), committee, key, journal).await;
    let logged = entries.iter().rfind(|(_, entry)| entry.first() == Some(&FINAL));
    let view = engine.journaled;
    let newer =
        logged.and_then(|(_, entry)| engine.check_final(entry.slice(1..), view, context).ok()?);
    Ok((engine.journal.is_whole(), newer.or(journaled).map(|newest| newest.encode())))
}
