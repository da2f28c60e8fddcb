//! The game's values as plain text. Names and speech are strangers', so they are always escaped.

use hollowmere_gateway::json::{Fate, FateKind};
use hollowmere_rules::Outcome;
use serde::Serialize;
use serde_json::Value;

/// Such as `gathered (amount 1, good wood)`.
pub fn plain(value: &impl Serialize) -> String {
    let inner = |value: &Value| match value {
        Value::Object(_) | Value::Array(_) => format!("({})", plain(value)),
        _ => plain(value),
    };
    match serde_json::json!(value) {
        Value::Null => "none".into(),
        Value::String(word) if word.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_') => {
            word
        }
        Value::String(text) => format!("{text:?}"),
        Value::Array(items) => Vec::from_iter(items.iter().map(plain)).join("; "),
        Value::Object(fields) => {
            let field = |(name, value)| format!("{name} {}", inner(value));
            Vec::from_iter(fields.iter().map(field)).join(", ")
        }
        other => other.to_string(),
    }
}

pub fn outcome(outcome: Option<&Outcome>) -> String {
    match outcome {
        Some(Outcome::Failed(failure)) => format!("failed: {failure}"),
        other => plain(&other),
    }
}

pub fn fate(fate: &Fate) -> String {
    let tick = fate.tick.unwrap_or_default();
    match fate.fate {
        FateKind::Pending => "No fate yet, says this witness.".into(),
        FateKind::Applied => format!("Tick {tick}: {}", outcome(fate.outcome.as_ref())),
        FateKind::Displaced => format!("Rejected in tick {tick}: another action took its number."),
        FateKind::Expired => format!("Rejected in tick {tick}: it expired unused."),
    }
}
