//! HTTP requests that need the state or history, neither of which a relay has. Each goes to the witness in its player's name.
//!
//! A follower spares the witness only what the relay can check, since whoever gets a false answer shuns the relay. A piece
//! of a record or of a snapshot proves nothing alone. What the follower lacks, or says of itself, is never the answer.

use super::{
    Relay,
    evidence::{self, Question, Verdict},
};
use crate::{
    Topic,
    work::{on, within},
};
use hollowmere_gateway::{Lookup, LookupAnswer, Origin, Sender, json};
use hollowmere_protocol::{Tick, api::Reason, decode, encode};
use serde::de::DeserializeOwned;
use std::{net::IpAddr, sync::Once, time::Duration};

/// A fate can take a hundred ticks of history.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(60);
const GATEWAYS_GAP: Duration = Duration::from_secs(30);
const OK: u16 = 200;

impl Relay {
    pub(super) async fn look_up(
        &self,
        lookup: Lookup,
        sender: &Sender,
    ) -> Result<LookupAnswer, Reason> {
        let _turn = self.rooms.for_lookup(&lookup, sender).await.ok_or(Reason::Busy)?;
        self.counters.lock().lookups += 1;
        if lookup.path == "/v1/index" {
            return self.describe_index(&lookup, sender.origin).await;
        }
        match self.settled_by_follower(&lookup).await {
            Some(answer) => Ok(answer),
            None => self.ask_witness(&lookup, sender.origin).await,
        }
    }

    async fn settled_by_follower(&self, lookup: &Lookup) -> Option<LookupAnswer> {
        match &*lookup.path {
            // No witness keeps an index, and an index's hints say which ticks they cover.
            path if path.starts_with("/v1/index/") => self.ask_follower(lookup).await,
            path => self.proved_by_follower(Question::of(path)?, lookup).await,
        }
    }

    async fn proved_by_follower(
        &self,
        question: Question,
        lookup: &Lookup,
    ) -> Option<LookupAnswer> {
        static WARNING: Once = Once::new();
        let answer = self.ask_follower(lookup).await?;
        let (body, founding) = (answer.body.clone(), self.founding.clone());
        match on(&self.workers.lookups, move || question.judge(&body, &founding)).await {
            Verdict::Proved => return Some(answer),
            Verdict::Pending => {}
            Verdict::False => WARNING.call_once(|| {
                tracing::warn!("an answer of the node under `follow` does not verify, so the witness is asked instead")
            }),
        }
        None
    }

    /// The follower's index, and the others that the witness names.
    async fn describe_index(
        &self,
        lookup: &Lookup,
        origin: Origin,
    ) -> Result<LookupAnswer, Reason> {
        let answer = self.ask_witness(lookup, origin).await?;
        if let Some(json::Indexes { others, .. }) = read(&answer)
            && let Some(followers) = self.ask_follower(lookup).await.as_ref().and_then(read)
            && let Ok(body) = serde_json::to_vec(&json::Indexes { others, ..followers })
        {
            return Ok(LookupAnswer { body: body.into(), ..answer });
        }
        Ok(answer)
    }

    async fn ask_follower(&self, lookup: &Lookup) -> Option<LookupAnswer> {
        self.line.ask_follower(lookup).await.filter(|it| it.status == OK && !it.body.is_empty())
    }

    async fn ask_witness(&self, lookup: &Lookup, origin: Origin) -> Result<LookupAnswer, Reason> {
        let answer = self.line.ask(Topic::Lookup, encode(&(origin, lookup)).into());
        let answer = within(&*self.clock, LOOKUP_PATIENCE, answer).await.flatten();
        answer.and_then(|answer| decode(&answer).ok()).unwrap_or(Err(Reason::NotReady))
    }

    /// So a relay needs no address list, and players still find other doors while its witness is down.
    pub(super) async fn learn_gateways(&self) {
        let (lookup, origin) = (Lookup::get("/v1/status".into()), IpAddr::from([0; 4]).into());
        loop {
            self.witness_tick_from(Tick(0)).await;
            let answer = self.ask_witness(&lookup, origin).await.ok();
            let status = answer.as_ref().and_then(read::<json::Status>);
            let pause = status.map_or(Duration::from_secs(1), |status| {
                *self.gateways.lock() = status.gateways;
                GATEWAYS_GAP
            });
            self.clock.sleep(pause).await;
        }
    }
}

fn read<T: DeserializeOwned>(answer: &LookupAnswer) -> Option<T> {
    evidence::read(&answer.body)
}
