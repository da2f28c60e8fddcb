//! What Cargo takes from outside a project: the packages that it has fetched, and this machine's settings.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
};

fn cargo_home() -> Option<PathBuf> {
    let named = env::var_os("CARGO_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    named.or_else(|| Some(env::home_dir()?.join(".cargo")))?.canonicalize().ok()
}

/// Whether this is Cargo's own copy of a release or a commit, which never changes. A vendored copy may.
pub fn is_fetched(package: &Path) -> bool {
    let Some((home, package)) = cargo_home().zip(package.canonicalize().ok()) else { return false };
    ["registry", "git"].iter().any(|cache| package.starts_with(home.join(cache)))
}

/// Cargo merges a profile from every configuration above the workspace, and has no way to leave those out.
/// So refuses one that sets more of the module's profile than these keys, which the build overrides.
pub fn refuse_outer_profiles(workspace: &Path, is_fixed: impl Fn(&str) -> bool) -> io::Result<()> {
    let folders = workspace.ancestors().skip(1).map(|it| it.join(".cargo")).chain(cargo_home());
    let files = folders.flat_map(|it| ["config.toml", "config"].map(|name| it.join(name)));
    for file in files.filter(|it| it.is_file()) {
        let refusal = |why: String| io::Error::other(format!("{}: {why}", file.display()));
        let text = fs::read_to_string(&file).map_err(|error| refusal(error.to_string()))?;
        let settings = text.parse::<toml::Table>().map_err(|error| refusal(error.to_string()))?;
        for name in ["release", "module"] {
            let profile = settings.get("profile").and_then(|it| it.get(name)?.as_table());
            let mut keys = profile.into_iter().flat_map(toml::Table::keys);
            if let Some(key) = keys.find(|key| !is_fixed(key) && *key != "build-override") {
                return Err(refusal(format!(
                    "`profile.{name}.{key}` would give another module than others get from this source. \
                    Remove it, or build in a place where that file does not apply"
                )));
            }
        }
    }
    Ok(())
}
