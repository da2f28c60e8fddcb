//! What a reopening needs to know of the replica, and the two things that it changes there.

use super::{Download, Replica, Signer, execution::Exit};
use crate::{reopening::Facts, snapshot::Wanted};
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Certified, Tick};

impl Replica {
    /// The driver adds what the clock, the mark and the disks say.
    pub fn facts(&self) -> Facts {
        let orderings = || self.signers.iter().map(Signer::ordering);
        let stopped = orderings().next().and_then(|first| first.stopped);
        let (execution, newest) = (self.phase.execution(), self.shown.newest());
        let executed = execution.into_iter().flat_map(|execution| {
            let ticks = execution.base_tick().next().through(execution.executed_tick());
            ticks.map_while(|tick| execution.final_header(tick))
        });
        Facts {
            standing: orderings().map(|it| it.standing).min().unwrap_or_default(),
            stopped: stopped.filter(|_| orderings().all(|it| it.stopped == stopped)),
            has_rejoined: orderings().any(|it| it.has_rejoined && it.stopped.is_none()),
            certified: self.certified_tip,
            state: newest.map(|saved| saved.certified.clone()),
            saved: execution.and(newest).map(|saved| saved.certified.header),
            executed: executed.collect(),
            ..Facts::default()
        }
    }

    /// Whether the world has moved on with this witness since its start. One that is sure needs no
    /// nonce in a halt, so a new certificate of a tick that it has attested shows as much.
    pub fn has_moved_on(&self) -> bool {
        self.signers.iter().any(|signer| {
            let is_certified = (Tick(1)..=self.shown.saved()).contains(&signer.newest_attested());
            let ordering = signer.ordering();
            ordering.has_rejoined || ordering.standing == Standing::Sure && is_certified
        })
    }

    /// Whether this witness is lost, and has attested nothing since its start. `None` until its logs are read.
    pub fn has_only_followed(&self) -> Option<bool> {
        let is_lost = |signer: &Signer| {
            signer.ordering().standing == Standing::Lost && signer.newest_attested() == Tick(0)
        };
        let have_read = self.signers.iter().all(|it| it.ordering().has_read_log);
        (have_read && !self.signers.is_empty()).then(|| self.signers.iter().all(is_lost))
    }

    /// A certificate that came by another way than a peer's report.
    pub fn handle_certified(&mut self, certified: Certified) {
        self.learn(certified.tick());
        if let Some(execution) = self.phase.execution_mut() {
            execution.handle_certificate(certified);
        }
    }

    /// Operators have given up this tick's record, so only a download leads past it.
    pub fn handle_hole(&mut self, hole: Tick) {
        if let (Some(execution), Some(newest)) = (self.phase.execution(), self.shown.newest())
            && execution.base_tick() < hole
        {
            // The driver asks for a state beyond the hole for as long as that is open.
            let wanted = Wanted::at_least(execution.base_tick());
            let download = Download { local: newest.world.clone(), wanted };
            self.exit(Exit::Download { download, diverged: None });
        }
    }
}
