//! Finds the release of Rust that a project pins, and installs it if this machine lacks it.

use crate::{TARGET, cache_folder, output};
use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process::Command,
};

/// The Rust project's own build of one release, with the library for WebAssembly.
pub struct Compiler {
    pub sysroot: PathBuf,
    /// Of Rust's source. The library's panics name their files after it.
    pub commit: String,
}

impl Compiler {
    pub fn get(version: &str) -> io::Result<Self> {
        let cache = cache_folder().ok_or(io::Error::other("HOME is not set"))?.join("hollowmere");
        fs::create_dir_all(&cache)?;
        // Tests run side by side, and none may find half a compiler.
        let lock = fs::File::create(cache.join("lock"))?;
        lock.lock()?;

        let prefix = cache.join(format!("rust-{version}"));
        if let Some(found) = Self::find(version, &prefix) {
            return Ok(found);
        }
        eprintln!("Installing Rust {version} for {TARGET}, which this project pins.");
        install(version, &prefix)?;
        let missing =
            || io::Error::other(format!("Rust {version} was installed, but does not run"));
        Self::find(version, &prefix).ok_or_else(missing)
    }

    fn find(version: &str, prefix: &Path) -> Option<Self> {
        let of_rustup = || {
            ask("rustup".as_ref(), &["which", "--toolchain", version, "rustc"]).map(PathBuf::from)
        };
        (Self::at("rustc".as_ref(), version))
            .or_else(|| Self::at(&prefix.join("bin/rustc"), version))
            .or_else(|| Self::at(&of_rustup()?, version))
    }

    fn at(rustc: &Path, version: &str) -> Option<Self> {
        let about = ask(rustc, &["--version", "--verbose"])?;
        let field = |name| about.lines().find_map(|line| line.strip_prefix(name));
        // A distribution's own build adds a remark, and gives other bytes.
        let is_official = about.lines().next()?.matches('(').count() == 1;
        let sysroot = PathBuf::from(ask(rustc, &["--print", "sysroot"])?);
        let has_target = sysroot.join("lib/rustlib").join(TARGET).exists();
        let commit = field("commit-hash: ")?.into();
        (field("release: ")? == version && is_official && has_target)
            .then_some(Self { sysroot, commit })
    }

    /// This release's Cargo, without the settings of the environment that would change the bytes.
    pub fn cargo(&self) -> Command {
        const DROPPED: [&str; 7] = [
            "CARGO_INCREMENTAL",
            "CARGO_PROFILE_",
            "CARGO_RESOLVER_",
            "CARGO_UNSTABLE_",
            "RUSTC_BOOTSTRAP",
            // What Cargo tells a test of its own package would make it build some libraries again.
            "CARGO_MANIFEST_",
            "CARGO_PKG_",
        ];
        let mut cargo = Command::new(self.sysroot.join("bin/cargo"));
        for (name, _) in env::vars_os() {
            if DROPPED.iter().any(|start| name.as_encoded_bytes().starts_with(start.as_bytes())) {
                cargo.env_remove(name);
            }
        }
        cargo.env("RUSTC", self.sysroot.join("bin/rustc")).env("RUSTC_WORKSPACE_WRAPPER", "");
        cargo
    }
}

/// `None` if the program is missing or fails.
fn ask(program: &Path, arguments: &[&str]) -> Option<String> {
    let output = Command::new(program).args(arguments).env("RUSTUP_AUTO_INSTALL", "0").output();
    let output = output.ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim_end().into())
}

/// conda-forge has the same programs as rustup, and some networks reach only that.
fn install(version: &str, prefix: &Path) -> io::Result<()> {
    let mut installer;
    if ask("micromamba".as_ref(), &["--version"]).is_some() {
        let host = format!("rust-std-{}-unknown-linux-gnu", env::consts::ARCH);
        let packages = ["rust".into(), host, format!("rust-std-{TARGET}")];
        installer = Command::new("micromamba");
        installer.args(["create", "--yes", "--quiet", "--no-deps", "--prefix"]).arg(prefix);
        installer.args(["--override-channels", "--channel", "conda-forge"]);
        installer.args(packages.map(|name| format!("{name}=={version}")));
    } else {
        installer = Command::new("rustup");
        installer.args(["toolchain", "install", version, "--no-self-update"]);
        installer.args(["--profile", "minimal", "--target", TARGET]);
    }
    output(&mut installer).map(drop).map_err(|error| {
        io::Error::other(format!("cannot install Rust {version} by micromamba or rustup: {error}"))
    })
}
