//! The licences of all that is compiled into the program or bundled into its page.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::Value;

use super::output;

/// Deep enough for the C libraries that `-sys` crates carry.
const DEPTH_MAX: usize = 3;

struct Package {
    title: String,
    folder: PathBuf,
}

/// A list of the packages with their licences' names, and then each distinct text once.
pub fn gather() -> Result<String, String> {
    let mut notices = String::from("Hollowmere is built from these packages.\n\n");
    let mut users_by_text = BTreeMap::<String, BTreeSet<String>>::new();
    for Package { title, folder } in crates()?.into_iter().chain(page_packages()?) {
        notices += &format!("{title}\n");
        for text in licence_texts(&folder, DEPTH_MAX) {
            users_by_text.entry(text).or_default().insert(title.clone());
        }
    }
    for (text, users) in users_by_text {
        let (rule, users) = ("=".repeat(80), Vec::from_iter(users).join("\n"));
        notices += &format!("\n{rule}\n{users}\n{rule}\n{text}\n");
    }
    Ok(notices)
}

fn crates() -> Result<Vec<Package>, String> {
    let cargo = |line: &str| output(Command::new("cargo").args(line.split(' ')));
    let tree = cargo("tree --locked --package hollowmere --edges normal --prefix none")?;
    let linked: BTreeSet<_> = tree.lines().filter_map(|line| line.split(" (").next()).collect();
    let metadata =
        json(&cargo("metadata --locked --format-version 1 --filter-platform host-tuple")?)?;
    let packages = metadata["packages"].as_array().into_iter().flatten().filter(|package| {
        let name = format!("{} v{}", text(package, "name"), text(package, "version"));
        !package["source"].is_null() && linked.contains(name.as_str())
    });
    let folder = |package| Path::new(text(package, "manifest_path")).with_file_name("");
    Ok(packages.map(|package| described(package, folder(package))).collect())
}

fn page_packages() -> Result<Vec<Package>, String> {
    let found = json(&output(Command::new("npm").args(["query", ".prod"]).current_dir("web"))?)?;
    let others = found.as_array().into_iter().flatten().filter(|it| it["name"] != "hollowmere");
    Ok(others.map(|package| described(package, text(package, "path").into())).collect())
}

fn described(package: &Value, folder: PathBuf) -> Package {
    let [name, version, licence] = ["name", "version", "license"].map(|field| text(package, field));
    Package { title: format!("{name} {version}: {licence}"), folder }
}

fn licence_texts(folder: &Path, depth: usize) -> Vec<String> {
    let mut texts = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name().to_string_lossy().to_uppercase());
        if path.is_dir() && depth > 0 {
            texts.extend(licence_texts(&path, depth - 1));
        } else if ["LICEN", "COPYING", "COPYRIGHT", "NOTICE"].iter().any(|it| name.starts_with(it))
        {
            texts.extend(fs::read_to_string(path).ok().map(|text| text.trim().to_owned()));
        }
    }
    texts
}

fn json(text: &str) -> Result<Value, String> {
    serde_json::from_str(text).map_err(|error| error.to_string())
}

fn text<'a>(package: &'a Value, field: &str) -> &'a str {
    package[field].as_str().unwrap_or_default()
}
