//! After a fork both branches have certificates, so no history may hold a mixture unawares.
//!
//! A *seam* is a tick that may have come from elsewhere than the tick before it: at each end of a hole,
//! and of a segment that was copied in. It is remembered until both ticks have been read and compared.
//! The scrub finds the seams that no note names, such as those between files copied in during a stop.

use crate::Shared;
use crate::note::Note;
use hollowmere_protocol::{Certificate, Header, Tick};
use std::collections::BTreeSet;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(5);
/// Each try at a bad sector can stall its disk, so the pause doubles while a seam cannot be read.
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// Finds the seams among headers that are read one after another.
#[derive(Default)]
pub(crate) struct Walk {
    last: Option<Header>,
}

impl Walk {
    /// Both ends of each break.
    pub fn pass(&mut self, headers: Vec<Header>) -> Vec<Tick> {
        let mut seams = Vec::new();
        for header in headers {
            if self.last.is_none_or(|last| header.previous != last.state_hash()) {
                seams.extend(self.end().into_iter().chain([header.tick]));
            }
            self.last = Some(header);
        }
        seams
    }

    pub fn end(&self) -> Option<Tick> {
        self.last.map(|last| last.tick.next())
    }
}

/// Runs until a fork is found.
pub(crate) async fn compare_all(shared: &Shared) {
    let mut pause = PAUSE;
    while shared.fork.borrow().is_none() {
        shared.tasks.sleep(pause).await;
        let (seams, mut compared) = (shared.edit_seams(|_| {}).await, BTreeSet::new());
        let due = Vec::from_iter(
            seams.into_iter().filter(|&seam| shared.is_held(seam - 1) && shared.is_held(seam)),
        );
        for &seam in &due {
            if let Some(base) = shared.neighbour(seam - 1).await
                && let Some(next) = shared.neighbour(seam).await
                // The seam of a fork stays, so that each start finds it again.
                && !shared.is_fork(&base, &next)
            {
                compared.insert(seam);
            }
        }
        pause = if compared.len() == due.len() { PAUSE } else { PAUSE_MAX.min(2 * pause) };
        shared.edit_seams(|seams| seams.retain(|seam| !compared.contains(seam))).await;
    }
}

impl Shared {
    pub(crate) async fn note_seams(&self, ticks: Vec<Tick>) {
        // Tick 1 follows the founding record, which is the same on every branch.
        self.edit_seams(|seams| seams.extend(ticks.into_iter().filter(|&it| it > Tick(1)))).await;
    }

    /// Returns the seams as they are afterwards. Whatever a failing disk loses here, the scrub finds.
    async fn edit_seams(&self, edit: impl FnOnce(&mut BTreeSet<Tick>)) -> BTreeSet<Tick> {
        let mut seams = self.seams.lock().await;
        if seams.is_none() {
            let noted = Note::Seams.load::<Vec<Tick>>(&*self.notes).await.unwrap_or_else(|error| {
                tracing::warn!(%error, "history's seams cannot be read, and are left to the scrub");
                None
            });
            *seams = Some(noted.into_iter().flatten().collect());
        }
        let seams = seams.get_or_insert_default();
        let before = seams.clone();
        edit(seams);
        if *seams != before
            && let Err(error) = Note::Seams.save(&*self.notes, Vec::from_iter(seams.clone())).await
        {
            tracing::warn!(%error, "history's seams cannot be saved");
        }
        seams.clone()
    }

    /// `None` for a hole, and for a tick that cannot be read now.
    pub(crate) async fn neighbour(&self, tick: Tick) -> Option<Certificate> {
        if !self.is_held(tick) {
            return None;
        }
        Some(self.verified(tick).await?.0.certificate)
    }

    /// Whether these are of two branches. If so, they are kept as the evidence.
    pub(crate) fn is_fork(&self, base: &Certificate, next: &Certificate) -> bool {
        assert_eq!(base.header.tick.next(), next.header.tick, "only neighbours are compared");
        let is_fork = next.header.previous != base.header.state_hash();
        if is_fork {
            let verify = |it: &Certificate| it.clone().verify(&self.config.founding);
            let evidence = [base, next].map(|it| verify(it).expect("it was verified before"));
            self.fork.send_replace(Some(evidence));
        }
        is_fork
    }
}
