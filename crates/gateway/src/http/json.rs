//! The bodies of the HTTP API. In each, `proof` is the evidence, and the rest is there for people.

use hollowmere_protocol::{self as protocol, Action, ActionBody, Hash, keys};
use hollowmere_state::Describer;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

/// A signed action, field by field.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedAction {
    /// The world id's first four bytes.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{8}$")]
    pub world: [u8; 4],
    #[serde(deserialize_with = "whole")]
    #[schema(value_type = u64, maximum = 4294967295u32)]
    pub citizen: u32,
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub key: keys::PublicKey,
    #[serde(deserialize_with = "whole")]
    pub sequence: u64,
    #[serde(deserialize_with = "whole")]
    pub expiry: u64,
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2})*$", max_length = 512)]
    pub verb: Vec<u8>,
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: keys::Signature,
}

/// To JSON Schema, and to some languages' encoders, `5.0` is an integer too.
fn whole<'de, D: Deserializer<'de>, T: TryFrom<u64>>(json: D) -> Result<T, D::Error> {
    let number = serde_json::Number::deserialize(json)?;
    let float = number.as_f64().filter(|it| it.fract() == 0.0 && (0.0..2f64.powi(64)).contains(it));
    let whole = number.as_u64().or(float.map(|it| it as u64)).and_then(|it| it.try_into().ok());
    whole.ok_or_else(|| serde::de::Error::custom("not a whole number in range"))
}

impl From<SignedAction> for Action {
    fn from(json: SignedAction) -> Self {
        let SignedAction { world, citizen, key, sequence, expiry, verb, signature } = json;
        let body = ActionBody {
            world,
            citizen,
            key,
            sequence,
            expiry: hollowmere_protocol::Tick(expiry),
            verb: verb.into(),
        };
        Self { body, signature }
    }
}

impl From<Action> for SignedAction {
    fn from(Action { body, signature }: Action) -> Self {
        let ActionBody { world, citizen, key, sequence, expiry, verb } = body;
        Self { world, citizen, key, sequence, expiry: expiry.0, verb: verb.into(), signature }
    }
}

/// The action is in this witness's lane. That is no promise: ask for its fate.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Admitted {
    /// Its id.
    #[schema(value_type = String)]
    pub action: Hash,
    /// Where to ask.
    pub fate: String,
}

/// One change of the committee.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Handover {
    pub epoch: u64,
    pub first_tick: u64,
    /// The first newcomer's, as are the next two. Without a newcomer it is 65535, and they are empty.
    pub seat: u16,
    pub name: String,
    /// Where players reach the newcomer. Empty if it serves none.
    pub url: String,
    /// The encoded `Handover`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

impl Handover {
    /// Oldest first.
    pub fn chain(committees: &protocol::Committees) -> Vec<Self> {
        let shown = committees.iter().filter_map(|committee| {
            let change = committee.change()?;
            let first = committee.newcomers().first();
            Some(Self {
                epoch: change.epoch.0,
                first_tick: change.first_tick.0,
                seat: first.map_or(u16::MAX, |it| it.seat),
                name: first.map(|it| it.card.name.clone()).unwrap_or_default(),
                url: first.map(|it| it.url.clone()).unwrap_or_default(),
                proof: protocol::encode(committee.handover()?),
            })
        });
        shown.collect()
    }
}

/// What this witness says about itself. None of it is evidence.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[schema(value_type = String)]
    pub world: Hash,
    /// Null for a follower.
    pub witness: Option<u16>,
    /// The witness that it takes to lead the ordering.
    pub leader: Option<u16>,
    /// Whether it serves players. It does not while it starts or catches up.
    pub ready: bool,
    pub phase: String,
    /// Its newest certified tick, and how long ago that tick's boundary was.
    pub newest: Option<u64>,
    pub age_ms: Option<u64>,
    pub players: u64,
    /// Beyond so many players, newcomers wait in line.
    #[serde(default)]
    pub places: u64,
    #[serde(default)]
    pub in_line: u64,
    /// Whether it is at one of its limits. Those who take less than an equal share are served all the same.
    pub busy: bool,
    /// Others to try.
    pub gateways: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Tick {
    #[serde(flatten)]
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    #[schema(value_type = String)]
    pub state_hash: Hash,
    pub boundary_ms: u64,
}

impl Tick {
    pub fn new(certified: &protocol::Certified, founding: &protocol::Founding) -> Self {
        Self {
            certificate: certified.certificate().clone(),
            state_hash: certified.header.state_hash(),
            boundary_ms: founding.boundary_ms(certified.tick()),
        }
    }
}

/// All of one citizen's receipts in one tick.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipts {
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    pub receipts: Vec<Receipt>,
    /// A `ReceiptsProof`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    #[schema(value_type = String)]
    pub action: Hash,
    #[schema(value_type = String)]
    pub key: keys::PublicKey,
    pub sequence: u64,
    pub outcome: Value,
}

impl Receipt {
    pub fn new(describer: Describer, receipt: &protocol::Receipt) -> Self {
        let &protocol::Receipt { action, key, sequence, .. } = receipt;
        Self { action, key, sequence, outcome: describer.outcome(&receipt.outcome) }
    }
}

/// A page of a tick's applied actions.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Actions {
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    /// The last citizen that the page covers.
    pub through: u32,
    pub actions: Vec<AppliedAction>,
    /// An `ActionsProof`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AppliedAction {
    /// Its id.
    #[schema(value_type = String)]
    pub action: Hash,
    pub citizen: u32,
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub verb: Vec<u8>,
    /// The same verb as the game describes it. Nodes before 0.2.0 leave this out.
    #[serde(default)]
    pub decoded_verb: Value,
    pub outcome: Value,
}

impl AppliedAction {
    pub fn new(describer: Describer, (body, outcome): &(ActionBody, bytes::Bytes)) -> Self {
        Self {
            action: protocol::Domain::ACTION.hash_encoded(body),
            citizen: body.citizen,
            verb: body.verb.to_vec(),
            decoded_verb: describer.verb(&body.verb),
            outcome: describer.outcome(outcome),
        }
    }
}

/// An index says that it holds every one of these ticks.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Covered {
    pub first: u64,
    pub newest: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Indexes {
    /// Whether this node keeps an index.
    pub is_kept: bool,
    /// Null if it keeps none, or the index lacks the newest ticks.
    pub covered: Option<Covered>,
    /// URLs of other nodes that keep one.
    pub others: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Places {
    pub covered: Option<Covered>,
    pub places: Vec<Place>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Place {
    pub tick: u64,
    pub citizen: u32,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Ticks {
    pub covered: Option<Covered>,
    pub ticks: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Fate {
    #[schema(value_type = String)]
    pub action: Hash,
    pub fate: FateKind,
    /// The tick that settled it.
    pub tick: Option<u64>,
    pub outcome: Value,
    /// A `FateProof`; empty while it is pending.
    #[serde(with = "hex", default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FateKind {
    Pending,
    Applied,
    Displaced,
    Expired,
}

impl Fate {
    pub fn new(
        describer: Describer,
        action: &Action,
        fate: Option<&protocol::Fate>,
        proof: Vec<u8>,
    ) -> Self {
        let (kind, outcome) = match fate {
            None => (FateKind::Pending, Value::Null),
            Some(protocol::Fate::Applied { outcome, .. }) => {
                (FateKind::Applied, describer.outcome(outcome))
            }
            Some(protocol::Fate::Displaced { .. }) => (FateKind::Displaced, Value::Null),
            Some(protocol::Fate::Expired { .. }) => (FateKind::Expired, Value::Null),
        };
        Self {
            action: action.id(),
            fate: kind,
            tick: fate.map(|fate| fate.tick().0),
            outcome,
            proof,
        }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Entity {
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    pub id: u32,
    /// As the game describes it, or else in hex. Null if the id is vacant.
    pub record: Value,
    /// Its keys and its allowance. Null unless it is a citizen.
    pub account: Value,
    pub page_count: usize,
    /// An `EntityProof`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Page {
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    pub id: u32,
    pub number: u32,
    pub page: Value,
    /// A `PageProof`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Scene {
    #[schema(value_type = shape::Certificate)]
    pub certificate: protocol::Certificate,
    /// In the area, shown or not.
    pub citizens: u32,
    /// One citizen in 2 to this power is shown.
    pub thinning: u8,
    pub sights: Vec<Sight>,
    /// A `SceneProof`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub proof: Vec<u8>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Sight {
    pub entity: u32,
    pub part: u8,
    pub sight: Value,
}

impl Sight {
    pub fn new(describer: Describer, (key, sight): (protocol::SightKey, &[u8])) -> Self {
        Self { entity: key.entity(), part: key.part(), sight: describer.sight(sight) }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Error {
    /// A reason for refusing an action, or `not_found`, `unknown_parameter`, `too_many_requests` or
    /// `no_history`.
    pub error: String,
    pub message: String,
    /// Whether sending the same request again is useless.
    #[serde(rename = "final")]
    pub is_final: bool,
}

/// Describes the protocol's own JSON, which must not depend on an OpenAPI library.
#[allow(dead_code, reason = "only their schemas are used")]
mod shape {
    use utoipa::ToSchema;

    #[derive(ToSchema)]
    pub struct Certificate {
        header: Header,
        /// A bitmap of witnesses, in hex like all bytes.
        signers: String,
        signature: String,
    }

    #[derive(ToSchema)]
    pub struct Header {
        world: String,
        tick: u64,
        epoch: u64,
        previous: String,
        inputs: String,
        receipts: String,
        entities: String,
        scenes: String,
    }
}
