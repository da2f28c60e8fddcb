//! Checks a follower's answers about the past as a client would, since clients shun the relay that gives them a false one.
//!
//! A relay has no rules, so it cannot check the words for a verb or an outcome. No client goes by those.

use hollowmere_gateway::json;
use hollowmere_protocol::{
    Action, ActionsProof, Certificate, Domain, EntityId, Fate, FateProof, Founding, Header,
    ReceiptsProof, Tick, decode,
};
use serde::de::DeserializeOwned;

/// What a route asks, if its answer has a proof.
pub enum Question {
    Tick(Tick),
    Receipts(Tick, EntityId),
    Actions { tick: Tick, from: EntityId, through: EntityId },
    Fate(Box<Action>),
}

pub enum Verdict {
    Proved,
    /// A fate that the follower does not know yet.
    Pending,
    False,
}

impl Question {
    pub fn of(path: &str) -> Option<Self> {
        Some(match Vec::from_iter(path.strip_prefix("/v1/")?.split('/'))[..] {
            ["ticks", tick] => Self::Tick(tick.parse().ok()?),
            ["ticks", tick, "receipts", id] => Self::Receipts(tick.parse().ok()?, id.parse().ok()?),
            ["ticks", tick, "actions", from, through] => Self::Actions {
                tick: tick.parse().ok()?,
                from: from.parse().ok()?,
                through: through.parse().ok()?,
            },
            ["fate", action] => Self::Fate(Box::new(decode(&hex::decode(action).ok()?).ok()?)),
            _ => return None,
        })
    }

    pub fn judge(&self, answer: &[u8], founding: &Founding) -> Verdict {
        if read::<json::Fate>(answer).is_some_and(|it| it.fate == json::FateKind::Pending) {
            return Verdict::Pending;
        }
        if self.holds(answer, founding) == Some(true) { Verdict::Proved } else { Verdict::False }
    }

    fn holds(&self, answer: &[u8], founding: &Founding) -> Option<bool> {
        let header_of = |tick, certificate: Certificate| -> Option<Header> {
            Some(certificate.verify(founding).ok()?.header).filter(|it| it.tick == tick)
        };
        match *self {
            Self::Tick(tick) => {
                let json::Tick { certificate, state_hash, boundary_ms } = read(answer)?;
                let header = header_of(tick, certificate)?;
                Some(state_hash == header.state_hash() && boundary_ms == founding.boundary_ms(tick))
            }
            Self::Receipts(tick, citizen) => {
                let json::Receipts { certificate, receipts, proof } = read(answer)?;
                let proof: ReceiptsProof = decode(&proof).ok()?;
                proof.verify(citizen, &header_of(tick, certificate)?).ok()?;
                let proved = proof.receipts.iter().map(|it| (it.action, it.key, it.sequence));
                Some(receipts.iter().map(|it| (it.action, it.key, it.sequence)).eq(proved))
            }
            Self::Actions { tick, from, through } => {
                let page: json::Actions = read(answer)?;
                let proof: ActionsProof = decode(&page.proof).ok()?;
                proof.verify(from, through, &header_of(tick, page.certificate)?).ok()?;
                let bodies = proof.actions.iter().map(|(body, _)| body);
                let proved =
                    bodies.map(|it| (Domain::ACTION.hash_encoded(it), it.citizen, &it.verb[..]));
                let said = page.actions.iter().map(|it| (it.action, it.citizen, &it.verb[..]));
                Some(page.through == proof.through && said.eq(proved))
            }
            Self::Fate(ref action) => {
                let said: json::Fate = read(answer)?;
                let fate = decode::<FateProof>(&said.proof).ok()?.verify(action, founding).ok()?;
                let kind = match fate {
                    Fate::Applied { .. } => json::FateKind::Applied,
                    Fate::Displaced { .. } => json::FateKind::Displaced,
                    Fate::Expired { .. } => json::FateKind::Expired,
                };
                Some(
                    (said.action, said.fate, said.tick) == (action.id(), kind, Some(fate.tick().0)),
                )
            }
        }
    }
}

pub fn read<T: DeserializeOwned>(answer: &[u8]) -> Option<T> {
    serde_json::from_slice(answer).ok()
}
