//! When a witness gives the present view up, and why. `docs/internals/timeouts.md` has the lengths.

use super::{Facts, PULSE, Pacemaker, Reason, Term};
use crate::{
    engine::{View, first_of_term, next_term},
    pace::{BARE_PATIENCE, Pace},
};
use hollowmere_host::time::Instant;

/// Those who have given up an open view of the term, or have voted for another proposal.
struct Dissent {
    count: usize,
    leaves_no_quorum: bool,
}

impl Pacemaker {
    pub(super) fn deadline(&self, facts: &Facts, pace: Pace, now: Instant) -> (Instant, Reason) {
        let (dissent, deposed_at) = (self.dissent(facts), self.deposed_at(pace, now));
        let verdicts = [
            (self.refused == Some(self.view), Reason::Invalid),
            (now >= deposed_at, Reason::Complaints),
            (dissent.leaves_no_quorum, Reason::NoQuorumLeft),
            (self.term.has_resigned, Reason::Resigned),
        ];
        if let Some((_, reason)) = verdicts.into_iter().find(|(holds, _)| *holds) {
            return (now, reason);
        }

        let (due, has_chosen) = (self.due(facts), self.chosen.contains_key(&self.view));
        let is_opposed = dissent.count > 0;
        let proposed_by = (!has_chosen).then(|| due.max(self.entered_at) + pace.proposal());
        let leader = self.term.leader.filter(|&(leader, _)| leader != self.me);
        let timeouts = [
            (leader.map(|(_, spoke_at)| spoke_at + PULSE + pace.resend()), Reason::Silent),
            (proposed_by, Reason::NoProposal),
            (Some(self.notarized_by(due, is_opposed, facts, pace)), Reason::NotNotarized),
            (Some(self.final_by(is_opposed, facts, pace)), Reason::NotFinal),
        ];
        let running = timeouts.into_iter().filter_map(|(at, reason)| Some((at?, reason)));
        let (mut at, reason) = running.min().expect("two of them always run");
        if self.is_bare() && (has_chosen || !self.is_drawing()) {
            at = at + BARE_PATIENCE;
        }
        (at, reason).min((deposed_at, Reason::Complaints))
    }

    fn dissent(&self, facts: &Facts) -> Dissent {
        let (term, (final_view, _)) = (first_of_term(self.view), self.ledger.newest_final());
        let open = term.max(final_view + 1)..next_term(term);
        let has_dissented = self.gave_up.is_some_and(|(view, ..)| open.contains(&view));
        let others = facts.votes.dissenters(open, self.view, self.chosen.get(&self.view).copied());
        let count = others.count() + usize::from(has_dissented);
        let is_needed = |peer| peer == self.me || self.live.contains(peer);
        let is_doomed = self.is_bare() && (has_dissented || others.iter().any(is_needed));
        Dissent { count, leaves_no_quorum: is_doomed || count > self.committee.faults_max() }
    }

    /// Since when the present view has had a tick to close.
    fn due(&self, facts: &Facts) -> Instant {
        match self.ledger.parent(self.view - 1, self.view) {
            Some(parent) if self.view == View(1) || !self.is_drawing() => {
                (facts.due_after)(parent.cut)
            }
            // A draw must end even if no tick is due, unless the world has yet to begin.
            _ => Instant::default(),
        }
    }

    /// Whoever cannot vote in time dissents. If nobody does, only packets are missing, and what an
    /// honest witness voted for will be notarized.
    fn notarized_by(&self, due: Instant, is_opposed: bool, facts: &Facts, pace: Pace) -> Instant {
        if !is_opposed && self.voted >= self.view {
            return self.finalization_due(due, Instant::MAX, pace) + 2 * pace.resend();
        }
        let hurried_by = self.hurried_by(facts, pace);
        if !is_opposed && facts.votes.supported(self.view).is_some() {
            return self.finalization_due(due, hurried_by, pace);
        }
        let Term { began_at, has_heir, is_resumed, .. } = self.term;
        let at_first = if is_resumed { pace.resend() } else { pace.first_notarization(has_heir) };
        (due + pace.notarization()).max((began_at + at_first).min(hurried_by))
    }

    /// For the oldest open view. If nobody dissents, what is notarized will be final, though a packet
    /// may be lost on the way to each stage.
    fn final_by(&self, is_opposed: bool, facts: &Facts, pace: Pace) -> Instant {
        let (_, newest) = self.ledger.newest_final();
        let due = (facts.due_after)(newest.cut);
        if is_opposed {
            self.finalization_due(due, self.hurried_by(facts, pace) + pace.hops(1), pace)
        } else {
            self.finalization_due(due, Instant::MAX, pace) + 2 * pace.resend()
        }
    }

    /// A term's first views get longer than their ticks would allow, but only until `at_most`.
    fn finalization_due(&self, due: Instant, at_most: Instant, pace: Pace) -> Instant {
        let Term { began_at, has_heir, .. } = self.term;
        (due + pace.finalization()).max((began_at + pace.first_finalization(has_heir)).min(at_most))
    }

    /// When a term must be notarized so that, if it fails, the next can still make the oldest open
    /// tick on time. That leaves a term that begins late no room for a resend, but to try another
    /// leader takes hardly longer. Once the tick is late anyway, terms have their room again.
    fn hurried_by(&self, facts: &Facts, pace: Pace) -> Instant {
        let (_, newest) = self.ledger.newest_final();
        let (due, began_at) = ((facts.due_after)(newest.cut), self.term.began_at);
        if began_at >= due + pace.late() || self.view == View(1) {
            return Instant::MAX;
        }
        (due + pace.last_notarization()).max(began_at + pace.hurried_notarization())
    }

    /// When complaints end the term, if more witnesses have made them than may cheat.
    ///
    /// Complaints of a cut arrive just ahead of the votes for it. To give its view up then would
    /// leave that both notarized and nullified, and voters split between their heir's two bids.
    /// So a view that was under way gets one more hop, and the term ends with the next.
    fn deposed_at(&self, pace: Pace, now: Instant) -> Instant {
        let term = first_of_term(self.view);
        let complaints = self.complaints.iter().flatten();
        let complaints = complaints.filter(|&&(of, at)| of == term && now < at + pace.complaint());
        let mut times = Vec::from_iter(complaints.map(|&(_, at)| at));
        times.sort_unstable();
        let Some(&at) = times.get(self.committee.faults_max()) else { return Instant::MAX };
        let is_under_way = self.entered_at < at && self.chosen.contains_key(&self.view);
        if is_under_way { at + pace.hops(1) } else { at }
    }
}
