//! The chain of manifests, through which one hash in a pledge names every chapter.
//!
//! A chapter with a destroyed tick cannot be coded. It gets a *blank* manifest and stays whole, so that
//! the chain goes on. Seats need not agree on that, since a wrong blank heals: the chapter's holes stay
//! holes, a seat that fills them codes the chapter after all, and the later manifests are linked anew.
//! No fragment depends on a link. Meanwhile seats count only the pledges of their own chain.

use super::{
    View,
    code::Manifest,
    exchange::{PATIENCE, Request},
    keeper::Keeper,
    shelf::Name,
};
use crate::lacks;
use bytes::Bytes;
use futures::future::join_all;
use hollowmere_protocol::{
    Hash, encode,
    pledge::{Code, Head, Terms},
};

/// What a chapter follows.
pub(super) struct Link {
    pub previous: Hash,
    /// That of the tick before the chapter, if a manifest names it.
    pub state_hash: Option<Hash>,
}

impl Keeper<'_> {
    /// `None` without the manifest of the chapter before.
    pub(super) fn link(&self, terms: Terms, chapter: u32, code: Code) -> Option<Link> {
        let Some(before) = chapter.checked_sub(1) else {
            return Some(Link { previous: Hash::EMPTY, state_hash: None });
        };
        let (previous, before) = self.fragments.shelf.manifest(terms.first_tick(before), code)?;
        Some(Link { previous, state_hash: (!before.is_blank()).then_some(before.state_hash) })
    }

    pub(super) async fn put_manifest(&self, chapter: u32, manifest: &Manifest) -> Option<()> {
        self.compare(chapter, manifest)?;
        let (name, bytes) = (Name::Manifest(manifest.code), encode(manifest).into());
        self.fragments.shelf.put(manifest.first(), name, bytes).await
    }

    /// Whether a manifest of that chapter and code is here. `None` if it contradicts this one, which means
    /// a bug in packing, a fork, or a cheat's file. This process then deletes nothing more.
    fn compare(&self, chapter: u32, manifest: &Manifest) -> Option<bool> {
        let own = self.fragments.shelf.manifest(manifest.first(), manifest.code);
        if own.as_ref().is_none_or(|(_, own)| !own.contradicts(manifest)) {
            return Some(own.is_some());
        }
        if self.coded.lock().insert(chapter, false) != Some(false) {
            tracing::error!(
                chapter,
                "a chapter has two different manifests, so nothing is deleted"
            );
        }
        None
    }

    /// Fetches the manifests that lead back from a true head, and keeps those of which none is here.
    /// So only a seat's own ticks replace its blank, and no cheat can make it stop asking for them.
    pub(super) async fn learn(&self, mut head: Head, terms: Terms) -> Option<()> {
        let fragments = self.fragments;
        while let Some(wanted) = fragments.shelf.first_unknown(head, terms) {
            let Head { code, chapter, .. } = wanted;
            let first = terms.first_tick(chapter);
            let check = |answer: Bytes| async move {
                Manifest::decode(&answer).filter(|it| it.hash() == wanted.manifest)
            };
            let manifest = fragments.ask_around(Request::Manifest(code, first), check).await?;
            (manifest.first() == first).then_some(())?;
            if manifest.is_blank() {
                self.passed_over.lock().insert(first..manifest.last().next());
                self.note_coded();
            }
            if !self.compare(chapter, &manifest)? {
                self.put_manifest(chapter, &manifest).await?;
            }
            head = Head { code, chapter: chapter.checked_sub(1)?, manifest: manifest.previous };
        }
        Some(())
    }

    /// Gives the chapter a blank manifest, if it is a day old and a quorum lacks one of its ticks.
    pub(super) async fn pass_over(&self, terms: Terms, chapter: u32, code: Code) -> Option<()> {
        let (view, shared) = (self.view().await, self.shared);
        let (first, last) = (terms.first_tick(chapter), terms.last_tick(chapter));
        let tick = shared.holes()?.iter().find(|hole| hole.end > first)?.start.max(first);
        (tick <= last && view.tick.since(last) >= terms.days(1)).then_some(())?;
        let peers = self.fragments.peers()?;
        let ask = |&peer| shared.tasks.timeout(PATIENCE, lacks(&peers, peer, tick));
        let others = peers.ids().iter().filter(|&&peer| Some(peer) != view.seat);
        let answers = join_all(Vec::from_iter(others.map(ask))).await;
        let lacking = 1 + answers.iter().filter(|&&it| it == Some(Some(true))).count();
        (lacking + view.limits.cheats as usize >= view.pledges.len()).then_some(())?;
        tracing::warn!(tick = tick.0, "a quorum lacks this tick, so its chapter stays whole");
        let (world, link) = (shared.config.founding.id(), self.link(terms, chapter, code)?);
        let blank = Manifest::blank(world, code, link.previous, terms, chapter);
        self.put_manifest(chapter, &blank).await
    }

    /// Codes each chapter that was passed over, and whose ticks have all come since.
    pub(super) async fn fill_blanks(&self, view: &View) {
        let terms = view.sharing.terms;
        self.note_coded();
        for (chapter, code) in self.fragments.shelf.blanks(terms) {
            if self.has_ticks(terms, chapter) {
                let own = view.seat.and_then(|seat| code.fragments_of(seat)).map(|it| it[0]);
                self.code(terms, chapter, code, own.as_slice()).await;
            }
        }
    }

    /// Makes each manifest name the one before it, as they must again after a blank was replaced.
    pub(super) async fn relink(&self, terms: Terms) -> Option<()> {
        self.coded.lock().values().all(|&agrees| agrees).then_some(())?;
        let shelf = &self.fragments.shelf;
        for first in shelf.chapters() {
            let chapter = terms.chapter_of(first);
            for manifest in shelf.manifests_at(first).await {
                if let Some(Link { previous, .. }) = self.link(terms, chapter, manifest.code)
                    && previous != manifest.previous
                {
                    let relinked = Manifest { previous, ..Manifest::clone(&manifest) };
                    self.put_manifest(chapter, &relinked).await?;
                }
            }
        }
        Some(())
    }
}
