//! Two results of one tick, from the same state and inputs: which action and which fields differ.

use crate::{
    Damaged, Describer, Executed, Play, Rulebook, World, divergence::differences, draft::Draft,
    execute::play_after, overlay::Overlay, turns::by_lot,
};
use hollowmere_protocol::{EntityId, Founding, Hash, Header, Inputs, Tick};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

const FIELDS_LISTED_MAX: usize = 100;
/// How often each action is applied, in the search for one that gives two results.
const APPLICATIONS: usize = 24;

/// All that one execution of a tick wrote, in a form that can outlast the process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writes {
    pub header: Header,
    /// One for each of the inputs. A refused action has none.
    outcomes: Vec<Option<Hex>>,
    /// The record of each changed entity, and the hash of its pages.
    entities: BTreeMap<EntityId, (Hex, Hash)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct Hex(Vec<u8>);

impl From<Hex> for String {
    fn from(bytes: Hex) -> Self {
        hex::encode(bytes.0)
    }
}

impl TryFrom<String> for Hex {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::decode(text).map(Self)
    }
}

impl Writes {
    pub fn of(executed: &Executed, inputs: &Inputs) -> Self {
        let outcomes = inputs.outcomes(&executed.receipts).into_iter();
        let entities = executed.changed.iter().map(|&id| (id, stored(&executed.world, id)));
        Self {
            header: executed.header,
            outcomes: outcomes.map(|outcome| Some(Hex(outcome?.into()))).collect(),
            entities: entities.collect(),
        }
    }

    fn entity(&self, parent: &World, id: EntityId) -> (Hex, Hash) {
        self.entities.get(&id).cloned().unwrap_or_else(|| stored(parent, id))
    }
}

fn stored(world: &World, id: EntityId) -> (Hex, Hash) {
    world.entities.read(id, |entity| (Hex(entity.record.to_vec()), entity.pages.hash()))
}

/// Displays as one sentence, which names the tick, the action and the first field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Instability {
    pub tick: Tick,
    pub state_hashes: [Hash; 2],
    /// `None` if the difference could not be traced to an action.
    pub action: Option<UnstableAction>,
    /// Only the first hundred are listed.
    pub fields: Vec<UnstableField>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnstableAction {
    pub citizen: EntityId,
    pub sequence: u64,
    /// In hex.
    pub verb: String,
    /// Whether the action itself gave two results. Otherwise it may only have met another's.
    #[serde(default)]
    pub is_proved: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnstableField {
    /// `None` for a field of the action's outcome, or of the header.
    pub entity: Option<EntityId>,
    /// Such as `record.citizen.bag.coin`, `outcome.found` or `header.scenes`.
    pub field: String,
    pub values: [Value; 2],
}

impl Instability {
    /// Both `results` are of executing `inputs` on `parent`. This applies each action many times, on
    /// one thread, so it takes seconds for a full tick.
    pub fn between<'a>(
        (rulebook, founding): (impl Into<Rulebook<'a>>, &Founding),
        parent: &World,
        inputs: &Inputs,
        results: [&Writes; 2],
    ) -> Self {
        let tick = results[0].header.tick;
        let mut ids =
            BTreeSet::from_iter(results.iter().flat_map(|it| it.entities.keys().copied()));
        ids.retain(|&id| results[0].entity(parent, id) != results[1].entity(parent, id));

        let play =
            play_after(rulebook.into(), founding, parent, tick).expect("the tick was executed");
        let play = play.seeded(founding.id(), inputs);
        let outcomes = |place: usize| results.map(|it| it.outcomes.get(place)?.as_ref());
        let traced = trace(play, parent, inputs, &ids).unwrap_or_default();
        // Rules that differ only from process to process do not show when an action is repeated.
        let place = (traced.unrepeatable)
            .or_else(|| (0..inputs.len()).find(|&at| outcomes(at)[0] != outcomes(at)[1]))
            .or(traced.first_writer);

        let describer = Describer::of(play);
        let entities = ids.into_iter().map(|id| {
            let describe = |(Hex(record), pages): (Hex, Hash)| {
                let (entity, account) = (describer.entity(&record), describer.account(&record));
                json!({ "record": entity, "account": account, "pages": pages })
            };
            (Some(id), results.map(|it| describe(it.entity(parent, id))))
        });
        let describe =
            |it: Option<&Hex>| json!({ "outcome": it.map(|it| describer.outcome(&it.0)) });
        let outcome = place.map(|place| (None, outcomes(place).map(describe)));
        let header = (None, results.map(|it| json!({ "header": it.header })));
        let fields = entities.chain(outcome).chain([header]).flat_map(|(entity, [one, other])| {
            differences(&one, &other).into_iter().map(move |it| UnstableField {
                entity,
                field: it.field,
                values: [it.ours, it.certified],
            })
        });
        Self {
            tick,
            state_hashes: results.map(|it| it.header.state_hash()),
            action: place.map(|place| &inputs[place]).map(|action| UnstableAction {
                citizen: action.citizen,
                sequence: action.sequence,
                verb: hex::encode(&action.verb),
                is_proved: traced.unrepeatable.is_some(),
            }),
            fields: fields.take(FIELDS_LISTED_MAX).collect(),
        }
    }
}

impl fmt::Display for Instability {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tick {} gave two results from the same inputs", self.tick)?;
        if let Some(UnstableAction { citizen, sequence, verb, is_proved }) = &self.action {
            let at = if *is_proved { "at" } else { "perhaps at" };
            write!(f, ", {at} citizen {citizen}'s action {sequence} (verb {verb})")?;
        }
        let Some(UnstableField { entity, field, values: [one, other] }) = self.fields.first()
        else {
            return Ok(());
        };
        let entity = entity.map_or(String::new(), |id| format!(" of entity {id}"));
        write!(f, ": `{field}`{entity} was {one}, and then {other}")
    }
}

/// Places in the inputs. A settlement counts as the first action that waited for it.
#[derive(Default)]
struct Traced {
    /// The first action that gave two results.
    unrepeatable: Option<usize>,
    /// The first action that wrote one of the entities that differ.
    first_writer: Option<usize>,
}

/// Plays the tick action by action, up to the first that gives two results.
fn trace(
    play: Play,
    parent: &World,
    inputs: &Inputs,
    differing: &BTreeSet<EntityId>,
) -> Result<Traced, Damaged> {
    let mut traced = Traced::default();
    let mut is_found = |place, written: Option<Vec<EntityId>>| {
        if written.iter().flatten().any(|id| differing.contains(id)) {
            traced.first_writer.get_or_insert(place);
        }
        traced.unrepeatable = written.is_none().then_some(place);
        written.is_none()
    };
    let (actions, _votes) = crate::execute::plays_and_votes(inputs);
    let order = by_lot(&play, (0..actions.len()).collect(), |&place| actions[place].citizen);
    let (mut draft, mut applied) = (Draft::new(parent), vec![None; actions.len()]);
    let mut settlements = BTreeMap::<EntityId, Vec<usize>>::new();
    for (_, place) in order {
        if is_found(place, repeat(&mut draft, |scratch| play.apply(scratch, &actions[place]))?) {
            return Ok(traced);
        }
        applied[place] = play.apply(&mut draft, &actions[place])?;
        if let Some(id) = applied[place].as_ref().and_then(|it| it.settle) {
            settlements.entry(id).or_default().push(place);
        }
    }
    for places in settlements.into_values() {
        let waiting = || places.iter().map(|&place| &actions[place].body).enumerate();
        let results = || Vec::from_iter(places.iter().map(|&place| applied[place].clone()));
        let written = repeat(&mut draft, |scratch| {
            let mut results = results();
            play.settle(scratch, waiting(), &mut results).map(|()| results)
        });
        if is_found(places[0], written?) {
            return Ok(traced);
        }
        play.settle(&mut draft, waiting(), &mut results())?;
    }
    Ok(traced)
}

/// The entities that `step` writes, if it returns and writes the same every time. The draft stays as it is.
fn repeat<'a, T: PartialEq>(
    draft: &mut Draft<'a>,
    step: impl Fn(&mut Overlay<Draft<'a>>) -> Result<T, Damaged>,
) -> Result<Option<Vec<EntityId>>, Damaged> {
    let mut once = || {
        let mut scratch = Overlay::new(&mut *draft);
        Ok((step(&mut scratch)?, scratch.pending))
    };
    let first = once()?;
    for _ in 1..APPLICATIONS {
        if once()? != first {
            return Ok(None);
        }
    }
    Ok(Some(first.1.ids()))
}
