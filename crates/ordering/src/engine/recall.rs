//! What the engine's journal remembers of this key's votes, and whether it has forgotten any.

use super::{Digest, Engine, Final, JOURNAL, Journal, Scheme, View, Vote, decode_vote, page_cache};
use crate::mark::Marked;
use commonware_codec::Encode;
use commonware_consensus::{Viewable, simplex::types::Artifact, types::Participant};
use commonware_cryptography::certificate::{Scheme as _, Verifier as _};
use commonware_runtime::ReadOptions;
use commonware_storage::journal::{Error as JournalError, segmented::variable};
use commonware_utils::NZUsize;
use hollowmere_host::{Layered, Runtime};

/// In each view an honest key votes once to notarize, and once either to finalize or to nullify.
pub(super) type Slot = (View, bool);

fn slot(vote: &Vote) -> Slot {
    (View::from(vote.view()), matches!(vote, Vote::Notarize(_)))
}

impl Engine {
    /// Whether the mark holds a vote or a final view that the journal lacks.
    pub fn is_behind(&self, marked: &Marked) -> bool {
        let mut votes = marked.votes.iter().filter_map(|(_, vote)| decode_vote(vote));
        marked.floor > self.journaled || votes.any(|vote| self.lacks(slot(&vote)))
    }

    pub fn has_signed(&self, finalization: &Final) -> bool {
        finalization.0.certificate.signers.iter().any(|signer| self.is_me(signer))
    }

    /// Whether it holds a vote of this key that the journal lacks.
    pub fn has_forgotten(&self, finalization: &Final) -> bool {
        self.has_signed(finalization) && self.lacks((finalization.view(), false))
    }

    fn is_me(&self, signer: Participant) -> bool {
        self.scheme.me().is_some_and(|me| me.index() == signer)
    }

    fn lacks(&self, slot @ (view, _): Slot) -> bool {
        view > self.journaled && !self.remembered.contains(&slot)
    }

    /// Syncs the finalization that the engine will start from, so that no later start votes before it.
    pub async fn journal_floor(
        &mut self,
        context: &impl Runtime,
        floor: Option<Final>,
    ) -> Result<(), JournalError> {
        let Some(floor) = floor.filter(|floor| floor.view() > self.journaled) else {
            return Ok(());
        };
        let (view, entry) = (floor.view(), Artifact::Finalization(floor.0));
        let mut replay = self.replay_journal(context).await?;
        while replay.next().await.transpose()?.is_some() {}
        let (journal, _, _) = replay.finish()?.append(view.0, &entry).await?;
        journal.sync_all().await?;
        self.journaled = view;
        Ok(())
    }

    pub(super) async fn read_journal(
        &mut self,
        context: &impl Runtime,
    ) -> Result<Option<Final>, JournalError> {
        let mut replay = self.replay_journal(context).await?;
        let mut newest = None;
        while let Some(entry) = replay.next().await {
            let vote = match entry?.3 {
                Artifact::Notarize(vote) => Vote::Notarize(vote),
                Artifact::Nullify(vote) => Vote::Nullify(vote),
                Artifact::Finalize(vote) => Vote::Finalize(vote),
                Artifact::Finalization(finalization) => {
                    self.final_cuts.insert(newest.insert(Final(finalization)).cut());
                    continue;
                }
                _ => continue,
            };
            self.remembered.insert(slot(&vote));
            self.votes.push(vote.encode());
        }
        replay.finish()?;
        Ok(newest)
    }

    async fn replay_journal<E: Runtime>(
        &self,
        context: &E,
    ) -> Result<variable::Replay<Layered<E, Journal>, Artifact<Scheme, Digest>>, JournalError> {
        let config = variable::Config {
            partition: JOURNAL.into(),
            compression: None,
            codec_config: self.scheme.certificate_codec_config(),
            page_cache: page_cache(),
            write_buffer: NZUsize!(16 << 10),
        };
        let journal =
            variable::Journal::init(self.context(context.child("recall")), config).await?;
        journal.replay(0, 0, NZUsize!(64 << 10), ReadOptions::default()).await
    }
}
