//! Writes each certified tick to history, in order. Only then is it saved, and may be shown.
//!
//! So what a witness has shown never depends on its state or on executing again. To spare players
//! the wait, the record's bulk is written while the others' signatures are still on their way.

use super::{Error, blocking};
use crate::{SavedTick, pipeline::Run, replica::Write};
use futures::future::try_join_all;
use hollowmere_history::{Draft, History};
use hollowmere_host::Runtime;
use hollowmere_protocol::{Founding, Header, Inputs};
use hollowmere_state::Executed;
use std::sync::Arc;
use tokio::sync::mpsc;

pub struct HistoryWriter {
    pub history: History,
    pub founding: Arc<Founding>,
    /// The newest tick that is certified here.
    pub newest: Header,
    /// Bounded by the pipeline, which waits when housekeeping, which comes after, falls far behind.
    pub work: mpsc::UnboundedReceiver<Write>,
}

impl HistoryWriter {
    /// Ends once its sender is gone and all is on the disk.
    pub async fn run(
        mut self,
        context: impl Runtime,
        then: impl Fn(Vec<SavedTick>),
    ) -> Result<(), Error> {
        let draft = async |executed: Arc<Executed>, inputs: Arc<Inputs>| {
            if inputs.is_empty() {
                return Ok(Draft::new(&inputs, &[]));
            }
            blocking(&context, move || Draft::of_receipts(&inputs, &executed.receipts)).await
        };
        let mut ahead: Option<(Header, Draft)> = None;
        let mut work = Vec::new();
        while self.work.recv_many(&mut work, 64).await > 0 {
            let (mut saved, mut appends, count) = (Vec::new(), Vec::new(), work.len());
            for (at, write) in work.drain(..).enumerate() {
                match write {
                    Write::Ahead(executed, inputs) if at + 1 == count && !inputs.is_empty() => {
                        let (header, mut draft) = (executed.header, draft(executed, inputs).await?);
                        // If the certificate has come meanwhile, one sync is quicker than two.
                        if self.work.is_empty() {
                            self.history.write_ahead(draft.clone());
                        }
                        if draft.is_long() {
                            let founding = self.founding.clone();
                            let hash = move || draft.hashed_ahead(&founding, header.tick);
                            draft = blocking(&context, hash).await?;
                        }
                        ahead = Some((header, draft));
                    }
                    Write::Ahead(..) => {}
                    Write::Certified { run, certified, is_in_history } => {
                        let Run { executed, inputs, stages, .. } = run;
                        let header = certified.header;
                        assert_eq!(executed.header, header, "only a certified result is appended");
                        assert_eq!(
                            header.previous,
                            self.newest.state_hash(),
                            "history is one chain"
                        );
                        self.newest = header;
                        if !is_in_history {
                            let draft = match ahead.take() {
                                Some((drafted, draft)) if drafted == header => draft,
                                _ => draft(executed.clone(), inputs).await?,
                            };
                            appends.push(self.history.append_draft(draft, (*certified).clone()));
                        }
                        let (world, executed) = (executed.world.clone(), Some(executed));
                        saved.push(SavedTick { certified, world, executed, stages });
                    }
                }
            }
            try_join_all(appends).await?;
            if !saved.is_empty() {
                then(saved);
            }
        }
        Ok(())
    }
}
