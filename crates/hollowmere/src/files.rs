//! The JSON files that operators pass around, with errors that name the file.

use std::{fs, path::Path};

use anyhow::Context;
use hollowmere_protocol::Founding;
use serde::{Serialize, de::DeserializeOwned};

pub fn read_founding(path: &Path) -> anyhow::Result<Founding> {
    let shown = path.display();
    let json = fs::read(path).with_context(|| {
        format!(
            "cannot read the founding record {shown}; get it from any witness, and pass --founding"
        )
    })?;
    Founding::from_json(&json).with_context(|| format!("{shown} is refused; get a sealed record"))
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    let json = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&json).with_context(|| format!("{} is not {what}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let json = serde_json::to_string_pretty(value)? + "\n";
    fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))
}
