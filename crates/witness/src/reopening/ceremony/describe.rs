//! The ceremony as its operator sees it. No rule depends on this.

use super::{Ceremony, Round, key_of};
use crate::reopening::{
    Draft, Step, Veto, View,
    notice::{Notice, Stop},
    statement::{Member, Statement},
};
use hollowmere_protocol::{Committee, WitnessId};
use std::collections::BTreeMap;

impl Ceremony {
    pub fn view(&self) -> View {
        let own = self.own_stop();
        let stops = self.stops(&own);
        let approved = self.round.as_ref().and_then(|round| round.approved.clone());
        let statement = approved.or_else(|| self.draft());
        let generation = self.record.running().map(Statement::hash);
        let has_not_entered = |_: &Member, notice: Option<&Notice>| {
            notice.is_none_or(|notice| notice.entered != generation)
        };
        let waiver = self.round.as_ref().and_then(|round| round.waiver);
        let (waives, verdict) = (waiver.is_some(), &self.facts.verdict);
        let unread = verdict.unread.difference(&self.given_up_unread);
        let is_final = |&seat: &WitnessId| match key_of(self.committee(), seat) {
            key if key == self.key.ed25519().public() => self.is_stop_final(),
            key => self.final_stops.contains(&key),
        };
        View {
            challenge: self.draw("command"),
            step: self
                .round
                .as_ref()
                .map_or(Step::Running, |it| self.step(it, statement.as_ref(), &stops)),
            certified: self.facts.certified,
            kept: self.facts.kept,
            unread: Vec::from_iter(unread.copied().filter(|_| !self.facts.is_listing)),
            missing: verdict.missing.iter().copied().collect(),
            untagged: verdict.untagged.iter().copied().collect(),
            lacked: Some(verdict.noted).filter(|&it| it > self.facts.certified),
            contradicted: self.facts.contradicted(self.certified.header).filter(|_| !waives),
            waives,
            is_stop_final: self.is_stop_final(),
            stopped_for_good: names(self.committee(), stops.keys().copied().filter(is_final)),
            stopped: names(self.committee(), stops.keys().copied()),
            draft: statement.and_then(|statement| self.describe(statement, &stops)),
            generation,
            not_entered: self.unproven().map_or(Vec::new(), |it| self.others(it, has_not_entered)),
        }
    }

    fn step(
        &self,
        round: &Round,
        statement: Option<&Statement>,
        stops: &BTreeMap<WitnessId, &Stop>,
    ) -> Step {
        let Some(statement) = statement else { return Step::Gathering };
        if round.complete().is_some() {
            let open = self.facts.executed.first().filter(|header| header.tick <= statement.base);
            let committee = statement.committee(&self.founding);
            return Step::Entering(self.others(statement, |member, notice| {
                let stops = notice.into_iter().flat_map(|notice| &notice.stop);
                let mut sent = stops.flat_map(|stop| &stop.attestations);
                committee.is_some_and(|it| round.forgers.contains(&key_of(it, member.seat)))
                    || open.is_some_and(|open| {
                        !sent.any(|it| (it.tick, it.state_hash) == (open.tick, open.state_hash()))
                    })
            }));
        }
        let spoilers = self.others(statement, |member, notice| {
            let may_sign = |stop: &Stop| {
                stop.nonce == member.nonce
                    && (stop.signature.is_none() || stop.approved.as_ref() == Some(statement))
            };
            !round.signatures.contains_key(&member.seat)
                && notice.is_some_and(|notice| !notice.stop.as_ref().is_some_and(may_sign))
        });
        match self.check(round, statement) {
            _ if !spoilers.is_empty() => {
                Step::Spoiled(self.own_blame(round, statement).unwrap_or(spoilers))
            }
            // The state beyond a hole is fetched only once the hole is approved.
            Err(Veto::LacksBase(_))
                if round.approved.is_none() && is_beyond_holes(statement, stops) =>
            {
                Step::Approve
            }
            Err(Veto::Unread(_)) if round.signature.is_none() && self.facts.is_listing => {
                Step::Listing
            }
            Err(veto) if round.signature.is_none() => Step::Vetoed(veto),
            _ if round.approved.is_none() => Step::Approve,
            _ => Step::AwaitingSignatures(
                self.others(statement, |member, _| !round.signatures.contains_key(&member.seat)),
            ),
        }
    }

    /// This witness's name, if more members than can cheat have signed a draft with an earlier stop of its own.
    fn own_blame(&self, round: &Round, statement: &Statement) -> Option<Vec<String>> {
        let (committee, seat) = (statement.committee(&self.founding)?, self.seat_in(statement)?);
        let is_outdated = |member: &Member| member.seat == seat && member.nonce != round.nonce;
        let let_down = self.others(statement, |_, notice| {
            let signed = notice.and_then(|it| it.stop.as_ref()).filter(|it| it.signature.is_some());
            let approved = signed.and_then(|stop| stop.approved.as_ref());
            approved.is_some_and(|it| it.members.iter().any(is_outdated))
        });
        (let_down.len() > committee.faults_max()).then(|| names(committee, [seat].into_iter()))
    }

    fn describe(&self, statement: Statement, stops: &BTreeMap<WitnessId, &Stop>) -> Option<Draft> {
        let committee = statement.committee(&self.founding)?;
        let Statement { base, base_hash, .. } = statement;
        let seats = statement.members.iter().map(|member| member.seat);
        let has_base = |seat: &WitnessId| {
            stops
                .get(seat)
                .is_some_and(|it| it.state == base || it.reaches == Some((base, base_hash)))
        };
        Some(Draft {
            hash: statement.hash(),
            base,
            base_hash,
            base_holders: names(committee, seats.clone().filter(has_base)),
            members: names(committee, seats.clone()),
            seats: seats.collect(),
            counted: statement.counted(committee),
            cheats_to_fork: statement.cheats_to_fork(committee),
            needs: statement.risks(committee),
            holes: statement.holes,
        })
    }

    /// The names of the other members that `is_named` picks by their last notices.
    fn others(
        &self,
        statement: &Statement,
        is_named: impl Fn(&Member, Option<&Notice>) -> bool,
    ) -> Vec<String> {
        let Some(committee) = statement.committee(&self.founding) else { return Vec::new() };
        let notice = |it: &Member| self.notices.get(&key_of(committee, it.seat)).map(|it| &it.1);
        let others = statement.members.iter().filter(|it| Some(it.seat) != self.seat_in(statement));
        names(committee, others.filter(|it| is_named(it, notice(it))).map(|member| member.seat))
    }
}

/// Whether the statement has holes, and its members can reach the base from a state beyond them.
fn is_beyond_holes(statement: &Statement, stops: &BTreeMap<WitnessId, &Stop>) -> bool {
    let members = || statement.members.iter().filter_map(|member| stops.get(&member.seat));
    let state = members().map(|stop| stop.state).max().unwrap_or_default();
    let is_held = |tick| members().any(|stop| stop.held.contains(&tick));
    !statement.holes.is_empty() && state.next().through(statement.base).all(is_held)
}

fn names(committee: &Committee, seats: impl Iterator<Item = WitnessId>) -> Vec<String> {
    seats.map(|seat| committee.cards()[usize::from(seat)].name.clone()).collect()
}
