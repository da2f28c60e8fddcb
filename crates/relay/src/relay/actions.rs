//! Takes players' actions to the witness's door, each with its address, and brings the refusals back.
//!
//! A relay decides nothing that the door decides, so a player gets the same answers at both. A stream that forges is cut
//! off here as it would be there.

use super::Relay;
use crate::{Topic, Verdicts, wire::Request, work::within};
use futures::StreamExt;
use hollowmere_gateway::{NewestFullness, Refusals, RelayedAction, Sender, Ticks, flaw};
use hollowmere_protocol::{Action, api::Reason, decode, encode};
use std::time::Duration;

/// A lane takes about so many in half a tick of the fullest world. Older ones would be stale.
pub const WAITING_MAX: u64 = 8_192;
/// An action waits half of this on average.
const BATCH_GAP: Duration = Duration::from_millis(3);
const BATCH_ACTIONS: u64 = 512;
/// Each is answered once the door has decided all of it, which can take a tick and a half.
pub const BATCHES_MAX: usize = 256;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Offer {
    action: Action,
    sender: Sender,
    refusals: Refusals,
}

impl Offer {
    fn refuse(&self, reason: Reason) {
        // Nobody listens if the connection has been closed.
        let _ = self.refusals.send((self.action.id(), reason));
    }
}

impl Relay {
    pub(super) fn offer(
        &self,
        action: Action,
        sender: &Sender,
        refusals: &Refusals,
    ) -> Result<(), Reason> {
        action.check_form(&self.founding).map_err(flaw)?;
        self.held.borrow().current_tick().ok_or(Reason::NotReady)?;
        let offer = Offer { action, sender: sender.clone(), refusals: refusals.clone() };
        let displaced = self.actions.push(sender.path_of_actions(), 1, offer);
        displaced.iter().for_each(|it| it.refuse(Reason::Busy));
        Ok(())
    }

    pub(super) async fn forward_actions(&self) {
        let batches = self.actions.batches(BATCH_ACTIONS, BATCH_GAP, &*self.clock);
        batches.for_each_concurrent(BATCHES_MAX, |batch| self.forward(batch)).await;
    }

    /// For the players whose actions the door has refused.
    pub(super) async fn fetch_fullness(&self) {
        let ask = |_| async { self.ask(Request::Fullness, NewestFullness::PATIENCE).await? };
        self.fullness.fetch(&self.founding, ask, |span| self.clock.sleep(span)).await;
    }

    async fn forward(&self, batch: Vec<Offer>) {
        let relayed = batch.iter().map(|Offer { action, sender, .. }| {
            let [.., connection] = sender.path();
            RelayedAction { origin: sender.origin, connection, action: action.clone() }
        });
        let answer = self.line.ask(Topic::Actions, encode(&Vec::from_iter(relayed)).into());
        let answer = within(&*self.clock, PATIENCE, answer).await.flatten();
        let verdicts = answer.and_then(|answer| decode::<Verdicts>(&answer).ok());
        // The actions may have got in, but this refusal is not final, and sending them elsewhere is safe.
        let verdicts = verdicts.unwrap_or_else(|| vec![Some(Reason::NotReady); batch.len()]);
        for (offer, reason) in
            batch.iter().zip(verdicts).filter_map(|(offer, it)| Some((offer, it?)))
        {
            if reason == Reason::Forged {
                offer.sender.note_forgery(self.clock.now());
            }
            offer.refuse(reason);
        }
    }
}
