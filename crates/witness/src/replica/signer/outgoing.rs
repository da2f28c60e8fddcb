//! The reports in which a witness tells its peers what it has computed, signed and saved.

use super::{Signer, SignerEffect, emit};
use crate::{
    message::{Message, Preview, Report},
    replica::{
        Effects,
        phase::{Phase, Readiness},
        shown::Shown,
    },
};
use hollowmere_host::time::{Instant, Now};
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Attestation, Certificate, Tick};
use std::time::Duration;

/// A report goes out at least this often. Once the next tick is this late, all that was said of
/// the ticks without a certificate is repeated four times as often, since anything may be lost.
const REPORT_INTERVAL: Duration = Duration::from_millis(700);

/// What the next report will say.
#[derive(Default)]
pub(super) struct Outgoing {
    pub previews: Vec<Preview>,
    pub attestations: Vec<Attestation>,
    /// The newest tick that was saved when the last one left.
    saved: Tick,
    sent_at: Instant,
    repeated_at: Instant,
}

impl Signer {
    pub(in crate::replica) fn poll_send(
        &mut self,
        phase: &Phase,
        shown: &Shown,
        certified_tip: Tick,
        now: Now,
        effects: &mut Effects,
    ) {
        let epoch = self.epoch();
        let saved = shown.saved();
        // Outside its own ticks an epoch has no previews for a certificate to ride along with, and
        // the newcomer and the leaver are waiting for those.
        let is_outside = saved > Tick(0) && !self.committee().has_tick(saved);
        let outgoing = &mut self.outgoing;
        let is_stuck = phase.execution().is_some_and(|it| it.is_overdue(REPORT_INTERVAL, now));
        if is_stuck && now.instant - outgoing.repeated_at >= REPORT_INTERVAL / 4 {
            outgoing.repeated_at = now.instant;
            (outgoing.previews, outgoing.attestations) = self.attester.unsettled();
        }
        let has_news = !outgoing.previews.is_empty()
            || !outgoing.attestations.is_empty()
            || is_outside && saved > outgoing.saved;
        // A state that is still being opened may prove to be newer than any report would say.
        if !matches!(phase, Phase::Opening)
            && self.ordering.has_read_log
            && (has_news || now.instant - outgoing.sent_at >= REPORT_INTERVAL)
        {
            outgoing.sent_at = now.instant;
            outgoing.saved = saved;
            let previews = std::mem::take(&mut outgoing.previews);
            let attestations = std::mem::take(&mut outgoing.attestations);
            let (saved, is_reliable) = self.tip(phase.readiness(), shown, certified_tip);
            let hashes = Vec::from_iter(attestations.iter().map(|it| (it.tick, it.state_hash)));
            let (saved, standing, nonce) = (Box::new(saved), self.ordering.standing, self.nonce);
            let probing =
                self.probes.for_report(self.attester.me(), self.signed(certified_tip), now);
            let report =
                Report { saved, is_reliable, standing, nonce, previews, attestations, probing };
            emit(effects, epoch, SignerEffect::Broadcast(Message::Report(report)));
            if self.ordering.acts_as() == Standing::Sure && !hashes.is_empty() {
                for (peer, nonce) in self.peers.with_standing(Standing::Unsure, now.instant) {
                    let backing = Message::Attested { nonce, hashes: hashes.clone() };
                    emit(effects, epoch, SignerEffect::Send(peer, backing));
                }
            }
        }
    }

    /// The tick to report, and whether it can be relied on. Peers that are starting take the reports
    /// to say which tick is the newest, and would show players an old one if these were too low.
    fn tip(&self, readiness: Readiness, shown: &Shown, certified_tip: Tick) -> (Certificate, bool) {
        match shown.newest() {
            Some(newest) if self.ordering.standing > Standing::Lost => {
                let is_behind =
                    readiness < Readiness::Serving && newest.certified.tick() < certified_tip;
                let is_reliable = shown.has_regained_tip() && self.ordering.standing.is_counted();
                (newest.certified.certificate().clone(), is_reliable && !is_behind)
            }
            // A wiped or restored disk knows only what peers have said. Reporting that would let
            // wiped witnesses vouch for each other's stale tick.
            _ => (Certificate::of_founding(&self.founding), shown.has_regained_tip()),
        }
    }
}
