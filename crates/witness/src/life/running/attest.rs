//! Signing the state hashes that a quorum previewed, and adding signatures up to certificates.

use super::{Event, Running};
use crate::{
    attester::{Assembled, Comparison},
    life::{blocking, scribe::Write},
};
use hollowmere_network::{
    Offence, Runtime,
    time::{self, Now},
};
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Attestation, Certified};
use std::time::Duration;

/// Once the next tick is this late, all that it said of the unsettled ticks is said again.
const STUCK: Duration = Duration::from_millis(700);
const EXECUTE_AGAIN: Duration = Duration::from_secs(2);

impl<E: Runtime> Running<'_, E> {
    /// A follower has no seat, and does none of this.
    pub(super) fn attest(&mut self, now: Now) {
        self.sign();
        self.assemble();
        self.report(now);
        self.compare(now);
    }

    fn sign(&mut self) {
        let Some(seat) = &mut self.life.seat else { return };
        let voice = &mut seat.voice;
        if seat.status.borrow().standing == Standing::Voting
            && voice.has_recalled()
            && self.stopped.is_none()
        {
            let attestations = voice.attester.poll_sign(&voice.syncing);
            if !attestations.is_empty() {
                voice.syncing.extend(attestations.iter().map(|attestation| attestation.tick));
                let events = self.events.clone();
                self.life.promises.record(attestations.clone(), move || {
                    _ = events.send(Event::AttestationsSynced(attestations))
                });
            }
        }
    }

    fn assemble(&mut self) {
        let Some(seat) = &mut self.life.seat else { return };
        let (table, now) = (self.life.peers.table(), time::instant(&self.life.context));
        let is_suspect = |peer| table.is_penalized(peer, Offence::FalseAttestation, now);
        while self.assembly_count < self.life.config.threads.count()
            && let Some(assembly) = seat.voice.attester.poll_assembly(is_suspect)
        {
            let founding = self.life.founding.clone();
            self.assembly_count += 1;
            self.work.push(blocking(&self.life.context, move || {
                Event::Assembled(assembly.run(&founding))
            }));
        }
    }

    fn report(&mut self, now: Now) {
        let is_stuck = self.is_overdue(STUCK, now);
        let Some(seat) = &mut self.life.seat else { return };
        let saved = &self.recent.newest().expect("there is always one").certified;
        // On an empty or old disk all that it knows is hearsay, which must not reassure others.
        let hearsay =
            (!seat.status.borrow().remembers).then(|| Certified::of_founding(&self.life.founding));
        // One that was wiped may vote while it knows of ticks that it lacks, but must not speak for them.
        let is_behind = !self.recent.current && Some(saved.tick()) < *self.life.known.borrow();
        let whole = saved.tick() >= self.life.shown_before && (hearsay.is_some() || !is_behind);
        seat.voice.poll_send(hearsay.as_ref().unwrap_or(saved), whole, is_stuck, now.instant);
    }

    /// If the previews stay split, the fault may be its own and a passing one, so it executes again.
    fn compare(&mut self, now: Now) {
        let next = self.pipeline.base_tick() + 1;
        let has_waited = self.is_overdue(EXECUTE_AGAIN / 2, now)
            && now.instant - self.executed_again_at >= EXECUTE_AGAIN;
        let Some(seat) = &mut self.life.seat else { return };
        let voice = &mut seat.voice;
        if voice.attester.comparison(next) == Comparison::Disputed && has_waited {
            tracing::warn!(
                tick = next.0,
                "no state hash has a quorum of previews: executing again"
            );
            self.executed_again_at = now.instant;
            voice.attester.handle_undone(next);
            let first = self.pipeline.undo_from(next).map(|run| run.executed);
            self.pipeline.take_undone();
            self.doubted = self.doubted.take().or(first);
            return self.execute();
        }
        let tick = self.pipeline.executed_tick();
        if voice.attester.comparison(tick) == Comparison::Agreed {
            self.stamp(tick, now, |stages| &mut stages.compared);
        }
    }

    pub(super) fn handle_attested(&mut self, attestations: Vec<Attestation>, now: Now) {
        for attestation in attestations {
            self.stamp(attestation.tick, now, |stages| &mut stages.attested);
            self.attested = self.attested.max(attestation.tick);
            self.life.seat.iter_mut().for_each(|seat| seat.voice.attest(attestation));
            // No earlier, since the attestation's own sync must not queue behind this one.
            if attestation.tick == self.pipeline.base_tick() + 1
                && let Some(run) = self.pipeline.run_mut(attestation.tick)
            {
                let _ = self.write.send(Write::Ahead(run.executed.clone(), run.inputs.clone()));
            }
        }
    }

    pub(super) fn handle_assembled(&mut self, assembled: Assembled) {
        self.assembly_count -= 1;
        let now = time::instant(&self.life.context);
        for peer in assembled.false_signers() {
            self.life.peers.table().blame(peer, Offence::FalseAttestation, now);
        }
        self.life.seat.iter_mut().for_each(|seat| seat.voice.attester.handle_assembled(&assembled));
        assembled
            .certified
            .into_iter()
            .for_each(|certified| self.pipeline.handle_certificate(certified));
    }
}
