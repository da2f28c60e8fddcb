//! Follows a witness through its stops for a reopening, on behalf of [`Holdings`](crate::sim::holdings).

use hollowmere_protocol::Certificate;
use hollowmere_witness::{
    Handle,
    reopening::{Command, Draft, Step},
};

use crate::sim::{drive::Drive, stage::Stage};

/// Lasts as long as the process.
#[derive(Default)]
pub struct Stops {
    is_stopped: bool,
    /// Until the witness says that it is on a disk.
    showing: Option<Certificate>,
    /// The last member to sign may enter between two looks.
    draft: Option<Draft>,
}

impl Stops {
    pub fn poll(
        &mut self,
        stage: &Stage,
        machine: usize,
        drive: Option<&Drive>,
        handle: &Handle,
        at_ms: u64,
    ) {
        let (view, mut holdings) = (handle.reopening(), stage.holdings.lock());
        let was_stopped = std::mem::replace(&mut self.is_stopped, view.step != Step::Running);
        if self.is_stopped && !was_stopped {
            drive.inspect(|it| holdings.search(machine, it, stage.plan.founding.id(), at_ms));
            self.showing = holdings.newest().filter(|_| stage.setup.is_shown == Some(machine));
            // A witness refuses a certificate whose committee it does not know.
            self.showing.take_if(|it| handle.reopen(Command::Show(it.clone().into())).is_err());
        }
        if let Some(shown) = self.showing.take_if(|it| it.header.tick <= view.kept) {
            holdings.handle_shown(machine, shown, at_ms);
        }
        let has_entered = |draft: &Draft| {
            view.generation == Some(draft.hash)
                && handle.status().witness.is_some_and(|seat| draft.seats.contains(&seat))
        };
        let entered = std::mem::replace(&mut self.draft, view.draft.clone()).filter(has_entered);
        let has_signed = matches!(view.step, Step::AwaitingSignatures(_) | Step::Entering(_));
        for draft in entered.iter().chain(view.draft.iter().filter(|_| has_signed)) {
            holdings.handle_statement(machine, draft, at_ms);
        }
    }
}
