//! How two worlds differ, for the person who must find the bug.

use crate::{Describer, World, entity::Entity};
use hollowmere_protocol::{ENTITY_DEPTH, EntityId, Header, Tick};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const ENTITIES_LISTED_MAX: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Divergence {
    pub tick: Tick,
    pub header: Vec<FieldDifference>,
    /// How many differ. Only the first hundred are listed.
    pub entity_count: usize,
    pub entities: Vec<EntityDifference>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EntityDifference {
    pub id: EntityId,
    pub fields: Vec<FieldDifference>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FieldDifference {
    /// Such as `record.citizen.bag.coin`, or `pages.3` for that page's hash.
    pub field: String,
    pub ours: Value,
    pub certified: Value,
}

impl Divergence {
    /// Both worlds are those after the same tick.
    pub fn between(
        describer: Describer,
        ours: (&World, &Header),
        certified: (&World, &Header),
    ) -> Self {
        let header = differences(&json!(ours.1), &json!(certified.1));
        let (mut entity_count, mut listed) = (0, Vec::new());
        let (tick, ours, theirs) = (certified.1.tick, &ours.0.entities, &certified.0.entities);
        ours.changes_since(theirs, (ENTITY_DEPTH, 0), |id, theirs, ours| {
            if ours.record != theirs.record || ours.pages.hash() != theirs.pages.hash() {
                entity_count += 1;
                listed.extend((listed.len() < ENTITIES_LISTED_MAX).then_some(id));
            }
        });
        let entities = listed.into_iter().map(|id| {
            let [ours, theirs] = [ours, theirs].map(|it| describe(describer, &it.get(id)));
            EntityDifference { id, fields: differences(&ours, &theirs) }
        });
        Self { tick, header, entity_count, entities: entities.collect() }
    }
}

fn describe(describer: Describer, entity: &Entity) -> Value {
    json!({
        "record": describer.entity(&entity.record),
        "account": describer.account(&entity.record),
        "pages": entity.pages.hashes(),
    })
}

pub(crate) fn differences(ours: &Value, certified: &Value) -> Vec<FieldDifference> {
    let mut found = Vec::new();
    compare("", ours, certified, &mut found);
    found
}

fn compare(path: &str, ours: &Value, certified: &Value, found: &mut Vec<FieldDifference>) {
    match (ours, certified) {
        _ if ours == certified => {}
        (Value::Object(a), Value::Object(b)) => {
            for key in a.keys().chain(b.keys()).collect::<BTreeSet<_>>() {
                compare(&format!("{path}.{key}"), &ours[key], &certified[key], found);
            }
        }
        (Value::Array(a), Value::Array(b)) => {
            for at in 0..a.len().max(b.len()) {
                compare(&format!("{path}.{at}"), &ours[at], &certified[at], found);
            }
        }
        _ => {
            let field = path.trim_start_matches('.').into();
            found.push(FieldDifference { field, ours: ours.clone(), certified: certified.clone() });
        }
    }
}
