//! Lists the files of the built page, so that the program carries them.
//!
//! In a clone that is `web/dist`, which `cargo xtask build` makes. `cargo install --git` has no such step, so there
//! this builds the page. Node is never required: without a page the program says how to get one.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

/// Runs in `web/`. Cargo's copy of the sources must stay as it is.
const BUILD_PAGE: &str = r#"rm -rf "$1"; cp -R . "$1"; cd "$1"
    npm ci --include=dev --prefer-offline --no-audit --no-fund; npm run build; rm -rf node_modules"#;

fn main() {
    let out = PathBuf::from(env::var("OUT_DIR").expect("cargo sets it"));
    // Cargo marks its own checkouts. A game that depends on this crate has another page.
    let is_installed =
        Path::new("../../.cargo-ok").exists() && option_env!("CARGO_PRIMARY_PACKAGE").is_some();
    let page = if is_installed { build_page(&out.join("web")) } else { built_page() };
    let mut list = String::new();
    add(&page, "", &mut list);
    fs::write(out.join("page.rs"), format!("&[{list}]")).expect("the target folder is writable");
}

fn built_page() -> PathBuf {
    let page =
        std::path::absolute("../../web/dist").expect("cargo runs this in the crate's folder");
    // Cargo builds again every time if it is told to watch a folder that is not there.
    let _ = fs::create_dir_all(&page);
    println!("cargo::rerun-if-changed=../../web/dist");
    page
}

fn build_page(work: &Path) -> PathBuf {
    println!("cargo::rerun-if-changed=build.rs");
    if Command::new("npm").arg("--version").output().is_err() {
        println!("cargo::warning=npm is not installed, so this program gets no game page");
        return work.join("none");
    }
    let mut shell = Command::new("sh");
    shell.args(["-ec", BUILD_PAGE, "-"]).arg(work).current_dir("../../web");
    assert!(
        shell.status().is_ok_and(|status| status.success()),
        "cannot build the game's page, which needs Node 20.19 or later and npm's registry; to go \
         without the page, take npm out of PATH"
    );
    work.join("dist")
}

fn add(folder: &Path, route: &str, list: &mut String) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let (path, route) = (entry.path(), format!("{route}/{}", entry.file_name().display()));
        if path.is_dir() {
            add(&path, &route, list);
        } else {
            *list += &format!("({route:?}, include_bytes!({path:?})),");
        }
    }
}
