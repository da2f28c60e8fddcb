//! Makes the files of a release. Nothing is published.

mod notices;

use std::{
    env, fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use crate::{Result, links, output};

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// What the tarball and the Debian package hold besides the program.
const DOCUMENTS: &str = "README.md CHANGELOG.md SECURITY.md LICENSE-APACHE LICENSE-MIT docs deploy";

/// Packs `program`, which must carry the page, and both client libraries into a new folder `out`.
pub fn pack(program: &Path, out: &Path) -> Result {
    let out = std::path::absolute(out).map_err(|error| error.to_string())?;
    fs::create_dir(&out).map_err(|error| format!("cannot make {}: {error}", out.display()))?;
    let stage = out.join("stage");
    let name = format!("hollowmere-{VERSION}-{}-{}", env::consts::ARCH, env::consts::OS);
    let documents = stage.join(&name);
    write(&documents.join("THIRD-PARTY-LICENSES"), notices::gather()?, 0o644)?;
    output(Command::new("cp").arg("-R").args(DOCUMENTS.split(' ')).arg(&documents))?;
    for page in output(Command::new("find").arg(&documents).args(["-name", "*.md"]))?.lines() {
        let text =
            fs::read_to_string(page).map_err(|error| format!("cannot read {page}: {error}"))?;
        write(page.as_ref(), links::without_dead(page.as_ref(), &text), 0o644)?;
    }
    output(Command::new("chmod").args(["-R", "u=rwX,go=rX"]).arg(&documents))?;

    debian_package(program, &documents, &stage.join("debian"), &out)?;
    copy(program, &documents.join("hollowmere"), 0o755)?;
    let archive = format!("../{name}.tar.gz");
    let flags = ["--sort=name", "--owner=0", "--group=0", "--numeric-owner", "-czf"];
    output(Command::new("tar").args(flags).args([&archive, &name]).current_dir(&stage))?;
    output(Command::new("rm").arg("-r").arg(&stage))?;

    output(Command::new("npm").args(["run", "pack", "--"]).arg(&out).current_dir("web"))?;
    output(Command::new("python/run").arg("wheel").arg(&out))?;
    let sums = output(Command::new("sh").args(["-c", "sha256sum *"]).current_dir(&out))?;
    println!("In {}:\n{sums}", out.display());
    write(&out.join("SHA256SUMS"), sums + "\n", 0o644)
}

fn debian_package(program: &Path, documents: &Path, root: &Path, out: &Path) -> Result {
    for (from, to, mode) in [
        (program.into(), "usr/bin/hollowmere", 0o755),
        ("deploy/hollowmere.service".into(), "usr/lib/systemd/system/hollowmere.service", 0o644),
        (
            "deploy/hollowmere-relay.service".into(),
            "usr/lib/systemd/system/hollowmere-relay.service",
            0o644,
        ),
        ("deploy/sysusers.conf".into(), "usr/lib/sysusers.d/hollowmere.conf", 0o644),
        ("deploy/debian/postinst".into(), "DEBIAN/postinst", 0o755),
        ("deploy/debian/prerm".into(), "DEBIAN/prerm", 0o755),
        (PathBuf::from("LICENSE-MIT"), "usr/share/doc/hollowmere/copyright", 0o644),
    ] {
        copy(&from, &root.join(to), mode)?;
    }
    let manual = root.join("usr/share/doc/hollowmere");
    output(Command::new("cp").arg("-RT").arg(documents).arg(manual))?;
    output(Command::new("chmod").args(["-R", "u=rwX,go=rX"]).arg(root))?;
    // The program was linked against this machine's C library, and may need all of it.
    let glibc = output(Command::new("getconf").arg("GNU_LIBC_VERSION"))?;
    let control = include_str!("../../../../deploy/debian/control")
        .replace("$VERSION", VERSION)
        .replace("$ARCHITECTURE", &output(Command::new("dpkg").arg("--print-architecture"))?)
        .replace("$GLIBC", glibc.trim_start_matches("glibc "));
    write(&root.join("DEBIAN/control"), control, 0o644)?;
    let flags = ["--root-owner-group", "-Zgzip", "-z6", "--build"];
    output(Command::new("dpkg-deb").args(flags).arg(root).arg(out)).map(drop)
}

fn copy(from: &Path, to: &Path, mode: u32) -> Result {
    let bytes =
        fs::read(from).map_err(|error| format!("cannot read {}: {error}", from.display()))?;
    write(to, bytes, mode)
}

fn write(path: &Path, contents: impl AsRef<[u8]>, mode: u32) -> Result {
    fs::create_dir_all(path.with_file_name(""))
        .and_then(|()| fs::write(path, contents))
        .and_then(|()| fs::set_permissions(path, fs::Permissions::from_mode(mode)))
        .map_err(|error| format!("cannot write {}: {error}", path.display()))
}
