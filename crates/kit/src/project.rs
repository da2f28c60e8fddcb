//! Builds a Cargo package as a module, so that a voter who has the source gets the same bytes.
//!
//! The compiler is pinned by the package, and its dependencies by the lock file. The flags and the
//! profile are fixed here, and every folder that a panic could name is given a name of its own.
//!
//! Packages that can be edited are compiled anew for every build. Cargo judges them by their files' times,
//! and writes all libraries of one name to one file, so what it calls fresh may be other rules.

use crate::{TARGET, cargo_home, compiler::Compiler, output};
use serde::Deserialize;
use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    process::Command,
};

/// The stack, the data and the heap must fit a module's first memory.
const FLAGS: [&str; 2] = ["-Clink-arg=-zstack-size=32768", "-Clink-arg=--initial-memory=262144"];

const PROFILE: [&str; 10] = [
    "inherits='release'",
    "opt-level=3",
    "lto=true",
    "codegen-units=1",
    "panic='abort'",
    "strip=true",
    "debug=false",
    "debug-assertions=false",
    "overflow-checks=true",
    "incremental=false",
];

const UNPINNED: &str = "pins no compiler by all three numbers, so nobody could build the same module \
    again. Add:\n\n\
    [package.metadata.hollowmere]\nrust = \"1.96.0\"";

/// A package whose library calls `hollowmere_guest::export!`.
pub struct Project {
    compiler: Compiler,
    manifest: PathBuf,
    metadata: Metadata,
}

/// As `cargo metadata` prints it.
#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
    resolve: Option<Resolve>,
    target_directory: PathBuf,
    workspace_root: PathBuf,
}

#[derive(Deserialize)]
struct Package {
    id: String,
    name: String,
    version: String,
    /// `None` for a package on this machine.
    source: Option<String>,
    manifest_path: PathBuf,
    metadata: serde_json::Value,
}

#[derive(Deserialize)]
struct Resolve {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    id: String,
    deps: Vec<Dependency>,
}

#[derive(Deserialize)]
struct Dependency {
    pkg: String,
    dep_kinds: Vec<Kind>,
}

#[derive(Deserialize)]
struct Kind {
    /// `None` unless only tests or a build script need the dependency.
    kind: Option<String>,
}

impl Project {
    /// Installs the pinned compiler and fetches the dependencies, where those are missing.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let manifest = folder.join("Cargo.toml").canonicalize().map_err(|error| {
            io::Error::other(format!(
                "{} is no game's folder: Cargo.toml: {error}",
                folder.display()
            ))
        })?;
        let members = Metadata::ask(&mut Command::new("cargo"), &manifest, "--no-deps")?;
        let is_release = |text: &&str| {
            let numbers = Vec::from_iter(text.split('.').map(str::parse::<u16>));
            matches!(numbers[..], [Ok(_), Ok(_), Ok(_)])
        };
        let pinned = members.package(&manifest)?.metadata["hollowmere"]["rust"].as_str();
        let unpinned = || io::Error::other(format!("{} {UNPINNED}", manifest.display()));
        let compiler = Compiler::get(pinned.filter(is_release).ok_or_else(unpinned)?)?;
        let platform = format!("--filter-platform={TARGET}");
        let metadata = Metadata::ask(&mut compiler.cargo(), &manifest, &platform)?;
        Ok(Self { compiler, manifest, metadata })
    }

    /// Returns the module's file, `target/NAME.wasm`. The compiler's messages go to standard error.
    pub fn build(&self) -> io::Result<PathBuf> {
        self.build_target(&self.metadata.package(&self.manifest)?.name, "--lib")
    }

    /// The same for one of the package's examples.
    pub fn build_example(&self, name: &str) -> io::Result<PathBuf> {
        self.build_target(name, &format!("--example={name}"))
    }

    /// The folders of the package and of its dependencies on this machine, in which an edit can change the module.
    pub fn folders(&self) -> io::Result<Vec<PathBuf>> {
        let local = self.packages()?.into_iter().filter(|package| package.source.is_none());
        Ok(local.map(|package| package.folder().into()).collect())
    }

    fn build_target(&self, name: &str, target: &str) -> io::Result<PathBuf> {
        let folder = &self.metadata.target_directory;
        let is_fixed = |key: &str| PROFILE.iter().any(|it| it.split('=').next() == Some(key));
        cargo_home::refuse_outer_profiles(&self.metadata.workspace_root, is_fixed)?;
        fs::create_dir_all(folder)?;
        // Cargo's own lock ends with each command, and another build would then replace the module.
        let lock = fs::File::create(folder.join("modules.lock"))?;
        lock.lock()?;
        let local = self
            .metadata
            .packages
            .iter()
            .filter(|it| it.source.is_none() || !cargo_home::is_fetched(it.folder()));
        let local = local.map(|package| format!("--package={}", package.name));
        output(self.cargo("clean")?.arg("--quiet").args(local))?;
        let mut cargo = self.cargo("rustc")?;
        cargo.args([target, "--crate-type=cdylib", "--message-format=json-render-diagnostics"]);
        let messages = output(&mut cargo)
            .map_err(|error| io::Error::other(format!("the module does not build: {error}")))?;
        let built = messages.lines().rev().find_map(|line| {
            let message: serde_json::Value = serde_json::from_str(line).ok()?;
            let mut files = message["filenames"].as_array()?.iter().filter_map(|it| it.as_str());
            files.find(|file| file.ends_with(".wasm")).map(PathBuf::from)
        });
        // Another process may be reading the last one.
        let copy = folder.join(format!("modules/{name}.next"));
        fs::copy(built.ok_or(io::Error::other("Cargo made no module"))?, &copy)?;
        let file = folder.join(format!("{name}.wasm"));
        fs::rename(copy, &file).map(|()| file)
    }

    fn cargo(&self, command: &str) -> io::Result<Command> {
        let mut cargo = self.compiler.cargo();
        cargo.args([command, "--target", TARGET, "--profile=module"]);
        cargo.args(PROFILE.map(|setting| format!("--config=profile.module.{setting}")));
        cargo.arg("--target-dir").arg(self.metadata.target_directory.join("modules"));
        cargo.env("CARGO_ENCODED_RUSTFLAGS", self.flags()?.join("\x1f"));
        cargo.current_dir(folder_of(&self.manifest));
        Ok(cargo)
    }

    /// Of two folders that hold a file, the later one names it.
    fn flags(&self) -> io::Result<Vec<String>> {
        let Metadata { workspace_root, target_directory, .. } = &self.metadata;
        let Compiler { sysroot, commit } = &self.compiler;
        let mut names = vec![
            (workspace_root.clone(), ".".to_owned()),
            (target_directory.clone(), "target".to_owned()),
            (sysroot.join("lib/rustlib/src/rust"), format!("/rustc/{commit}")),
        ];
        let fetched = self.packages()?.into_iter().filter(|package| package.source.is_some());
        names.extend(fetched.map(|it| (it.folder().into(), format!("{}-{}", it.name, it.version))));
        let remaps =
            names.iter().map(|(from, to)| format!("--remap-path-prefix={}={to}", from.display()));
        Ok(FLAGS.map(String::from).into_iter().chain(remaps).collect())
    }

    /// The package, and all whose code may be in its module.
    fn packages(&self) -> io::Result<Vec<&Package>> {
        let nodes = self.metadata.resolve.as_ref().map_or(&[][..], |resolve| &resolve.nodes);
        let (mut found, mut next) =
            (BTreeSet::new(), vec![&self.metadata.package(&self.manifest)?.id]);
        while let Some(id) = next.pop() {
            if found.insert(id) {
                let all = nodes.iter().filter(|node| node.id == *id).flat_map(|node| &node.deps);
                let linked = all.filter(|it| it.dep_kinds.iter().any(|it| it.kind.is_none()));
                next.extend(linked.map(|dependency| &dependency.pkg));
            }
        }
        Ok(self.metadata.packages.iter().filter(|package| found.contains(&package.id)).collect())
    }
}

impl Metadata {
    fn ask(cargo: &mut Command, manifest: &Path, option: &str) -> io::Result<Self> {
        cargo.args(["metadata", "--format-version=1", option]).current_dir(folder_of(manifest));
        serde_json::from_str(&output(cargo)?).map_err(io::Error::other)
    }

    fn package(&self, manifest: &Path) -> io::Result<&Package> {
        self.packages.iter().find(|package| package.manifest_path == manifest).ok_or_else(|| {
            io::Error::other(format!(
                "{} has no package; name that of the rules",
                manifest.display()
            ))
        })
    }
}

impl Package {
    fn folder(&self) -> &Path {
        folder_of(&self.manifest_path)
    }
}

fn folder_of(manifest: &Path) -> &Path {
    manifest.parent().expect("a file is in a folder")
}
