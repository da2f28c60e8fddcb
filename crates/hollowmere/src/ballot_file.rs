//! Votes on their way to a cold key and back.
//!
//! An action lives for a minute, and a walk to an offline machine takes longer. So the cold key signs each
//! vote once for every stretch of the ballot's life. The copies share a sequence number, so only one can count.

use anyhow::{Context, ensure};
use hollowmere_gateway::json;
use hollowmere_governance::{
    amendment::voter_id,
    cold_keys,
    motion::{Candidate, Subject, Vote},
    pledges::{Statement, pledger_id},
    proposal::Proposal,
    succession::nominator_id,
};
use hollowmere_protocol::{
    Action, Committee, EntityId, Epoch, Founding, FoundingRecord, Tick, WitnessId, decode,
    keys::{PublicKey, SecretKey, Signature},
};
use serde::{Deserialize, Serialize};

use crate::{chain, node::cold_key::ColdKey, seating};

/// Between the expiries of two copies. One of them always has a fifth of its life left.
const STRETCH_TICKS: u64 = Action::LIFE_TICKS * 4 / 5;
pub const LIFE_MAX: std::time::Duration = std::time::Duration::from_hours(7 * 24);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BallotFile {
    /// With these the signer can name the world and its seats, and need not trust the file's maker.
    pub founding: FoundingRecord,
    pub handovers: Vec<json::Handover>,
    pub cold_key: PublicKey,
    /// The id under which the seat casts these votes.
    pub voter: EntityId,
    pub first_sequence: u64,
    pub first_tick: Tick,
    pub life_ticks: u32,
    pub votes: Vec<FiledVote>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FiledVote {
    #[serde(with = "hex")]
    pub verb: Vec<u8>,
    /// One for each stretch, or none yet.
    pub signatures: Vec<Signature>,
}

impl BallotFile {
    /// The world that the ballot is for, with its hand-overs.
    pub fn check(&self) -> anyhow::Result<Founding> {
        let founding = self.founding.clone().check()?;
        chain::verify_json(&founding, &self.handovers)?;
        let life = founding.tick_length().saturating_mul(self.life_ticks);
        ensure!(life <= LIFE_MAX, "a ballot may be valid for a week at most");
        ensure!(
            (1..=Committee::GROUP_MAX).contains(&self.votes.len())
                && self.first_sequence.max(founding.boundary_ms(self.first_tick)) < 1 << 47,
            "no command has made this ballot"
        );
        Ok(founding)
    }

    /// The number that the voter's seat had when the ballot was made.
    pub fn seat(&self, founding: &Founding) -> anyhow::Result<WitnessId> {
        let has_id = |&seat: &WitnessId| {
            [voter_id(seat), nominator_id(seat), pledger_id(seat)].contains(&self.voter)
        };
        let committee = founding.committees.at(self.first_tick.next());
        committee.witness_ids().find(has_id).context("this ballot is no seat's")
    }

    /// What this ballot votes for, if it is one on the rules.
    pub fn amendment(&self, founding: &Founding) -> Option<Proposal> {
        let is_on_rules = self.voter == voter_id(self.seat(founding).ok()?);
        Proposal::of_verb(&self.votes.last()?.verb).filter(|_| is_on_rules)
    }

    /// All that a signature would do, read from the very bytes that are signed.
    pub fn describe(&self, founding: &Founding) -> anyhow::Result<String> {
        let (committee, seat) =
            (founding.committees.at(self.first_tick.next()), self.seat(founding)?);
        let until = founding.boundary(self.expiry(self.stretch_count() - 1));
        let mut lines = vec![
            format!("world  {:?}, {}", founding.name, founding.id()),
            format!("seat   {}", committee.cards()[usize::from(seat)].name.escape_debug()),
            format!("until  {}", humantime::format_rfc3339_seconds(until)),
        ];
        for FiledVote { verb, .. } in &self.votes {
            let words = match self.voter == voter_id(seat) {
                true => describe_amendment(verb),
                false if self.voter == pledger_id(seat) => describe_sharing(verb),
                false => describe_nomination(verb, founding),
            };
            lines.push(format!("vote   {}", words.context("this build cannot read that vote")?));
        }
        if let Some(next) = committee.next() {
            lines.push(format!(
                "note   the seats change at tick {}, after which this ballot may count no more",
                next.first_tick()
            ));
        }
        Ok(lines.join("\n"))
    }

    pub fn sign(&mut self, founding: &Founding, key: &SecretKey) {
        let expiries = Vec::from_iter((0..self.stretch_count()).map(|at| self.expiry(at)));
        for (sequence, vote) in (self.first_sequence..).zip(&mut self.votes) {
            let sign = |&expiry| {
                Action::sign(founding, key, self.voter, sequence, expiry, vote.verb.clone().into())
            };
            vote.signatures = expiries.iter().map(|expiry| sign(expiry).signature).collect();
        }
    }

    /// The copy of the vote at `place` that is to be sent in `tick`.
    pub fn action(&self, founding: &Founding, place: usize, tick: Tick) -> anyhow::Result<Action> {
        let (vote, stretch) = (&self.votes[place], tick.since(self.first_tick) / STRETCH_TICKS);
        ensure!(
            !vote.signatures.is_empty(),
            "the ballot is not signed; run `hollowmere cold sign`"
        );
        let signature = vote.signatures.get(stretch as usize);
        let signature = *signature.context("the ballot has expired; make a new one")?;
        let body = hollowmere_protocol::ActionBody {
            world: *founding.id().0.first_chunk().expect("a hash is longer"),
            citizen: self.voter,
            key: self.cold_key,
            sequence: self.first_sequence + place as u64,
            expiry: self.expiry(stretch),
            verb: vote.verb.clone().into(),
        };
        let checked = Action { body, signature }.check(founding);
        Ok(checked.ok().context("the ballot was changed after it was signed")?.into_action())
    }

    fn stretch_count(&self) -> u64 {
        u64::from(self.life_ticks) / STRETCH_TICKS + 1
    }

    fn expiry(&self, stretch: u64) -> Tick {
        self.first_tick + stretch * STRETCH_TICKS + Action::LIFE_TICKS
    }
}

fn describe_amendment(verb: &[u8]) -> Option<String> {
    Some(match Proposal::of_verb(verb)? {
        Proposal::NONE => "keep the rules in force".into(),
        proposal => format!("{proposal} from tick {}", proposal.amendment.first_tick),
    })
}

fn describe_sharing(verb: &[u8]) -> Option<String> {
    use hollowmere_protocol::pledge::Vote::{Share, Stop};
    let (_, statement): ([u8; 9], Statement) = decode(verb).ok()?;
    match Some(statement).filter(|it| it.verb() == verb)? {
        Statement::Vote(Share(terms)) => {
            Some(format!("share old history, and delete whole copies: {terms:?}"))
        }
        Statement::Vote(Stop) => Some("delete no more history".into()),
        Statement::Pledge(_) => None,
    }
}

fn describe_nomination(verb: &[u8], founding: &Founding) -> Option<String> {
    if let Some(key) = cold_keys::of_verb(verb) {
        return Some(format!("GIVE THIS SEAT'S VOTE TO ANOTHER COLD KEY: {}", ColdKey(key)));
    }
    let (epoch, vote): (Epoch, Vote) = decode(verb.get(1..)?).ok()?;
    let committee = founding.committees.of(epoch).filter(|_| vote.verb(epoch) == verb)?;
    // A cheat could try cards until the start of a hash matches.
    let whole = |it: &Candidate| format!("\ncard   {}", it.card);
    Some(match vote {
        Vote::For(motion) => {
            let cards = String::from_iter(motion.candidates().iter().map(whole));
            seating::motion(&motion, committee) + &cards
        }
        Vote::AlsoAdd { candidate: it, .. } => {
            format!("and for the card at {:?} {:?}{}", it.address, it.url, whole(&it))
        }
        Vote::Withdraw(None) => "withdraw all nominations".into(),
        Vote::Withdraw(Some(Subject::Seat(seat))) => {
            format!(
                "withdraw the nomination for {:?}",
                committee.cards().get(usize::from(seat))?.name
            )
        }
        Vote::Withdraw(Some(subject)) => {
            format!("withdraw the nomination on {subject:?}").to_lowercase()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_ballot_from_the_notice_of_a_removal_names_the_seat_that_made_it() {
        let mut committee = TestCommittee::of(5);
        committee.remove_seats(&[1], Tick(201));
        let describe = |seat, first_tick| {
            let ballot = BallotFile {
                founding: FoundingRecord::clone(&committee.founding),
                handovers: Vec::new(),
                cold_key: SecretKey::from_seed(&[9; 32]).public(),
                voter: voter_id(seat),
                first_sequence: 7,
                first_tick: Tick(first_tick),
                life_ticks: 500,
                votes: vec![FiledVote { verb: Proposal::NONE.verb(), signatures: Vec::new() }],
            };
            ballot.describe(&committee.founding).unwrap()
        };
        assert!(describe(1, 199).contains("seat   witness-1\n"));
        assert!(describe(4, 199).contains("seat   witness-4\n"));
        assert!(describe(4, 199).contains("the seats change at tick 201"));
        assert!(describe(1, 200).contains("seat   witness-4\n"));
    }

    #[test]
    fn a_signed_ballot_has_a_live_copy_in_every_tick_of_its_life_and_none_long_after() {
        let (founding, key) = (TestCommittee::of(4).founding, SecretKey::from_seed(&[9; 32]));
        let mut ballot = BallotFile {
            founding: FoundingRecord::clone(&founding),
            handovers: Vec::new(),
            cold_key: key.public(),
            voter: voter_id(2),
            first_sequence: 7,
            first_tick: Tick(1_000),
            life_ticks: 500,
            votes: vec![FiledVote { verb: Proposal::NONE.verb(), signatures: Vec::new() }],
        };
        assert!(ballot.describe(&founding).unwrap().ends_with("vote   keep the rules in force"));
        let refusal = |ballot: &BallotFile, tick| {
            ballot.action(&founding, 0, Tick(tick)).unwrap_err().to_string()
        };
        assert!(refusal(&ballot, 1_000).contains("not signed"));
        ballot.sign(&founding, &key);
        for tick in Tick(1_000).through(Tick(1_500)) {
            let action = ballot.action(&founding, 0, tick).unwrap();
            assert!(
                action.sequence == 7 && action.life().contains(&tick) && action.expiry > tick + 20
            );
        }
        assert!(refusal(&ballot, 1_600).contains("expired"));
        ballot.votes[0].verb[1] = 2;
        assert!(refusal(&ballot, 1_000).contains("was changed"));
        ballot.votes[0].verb.push(0);
        assert!(ballot.describe(&founding).is_err(), "what cannot be shown is not signed");
    }
}
