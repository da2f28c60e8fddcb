//! The files of a release, installed in clean folders. Like the web tests, this needs `cargo xtask build`
//! first. The client packages are used by `web/test/package.test.ts` and `python/tests/test_package.py`.

use std::{path::Path, process::Command};

/// The Debian package runs the world, and the tarball plays in it.
const STORY: &str = r#"
    "$XTASK" dist --program "$PROGRAM" --out "$PWD/dist"
    (cd dist && sha256sum --check SHA256SUMS)
    ls "dist/hollowmere-$VERSION.tgz" "dist/hollowmere-$VERSION-py3-none-any.whl"
    tar -xOzf "dist/hollowmere-$VERSION.tgz" package/README.md > readmes
    python3 -m zipfile --extract dist/*.whl wheel && cat wheel/*.dist-info/METADATA >> readmes
    test -z "$(grep -P '\]\((?!https?:|#)' readmes)"

    mkdir -p root/var/lib/dpkg root/etc unpacked
    dpkg="dpkg --root=$PWD/root --log=dpkg.log --force-script-chrootless --force-depends --force-not-root"
    $dpkg --install dist/*.deb
    grep '^hollowmere:.*:/var/lib/hollowmere:' root/etc/passwd
    grep '^ExecStart=hollowmere witness' root/usr/lib/systemd/system/hollowmere.service
    grep '^ExecStart=hollowmere relay' root/usr/lib/systemd/system/hollowmere-relay.service
    tar -xzf dist/*.tar.gz --directory unpacked --strip-components 1
    for folder in unpacked root/usr/share/doc/hollowmere; do
        ls $folder/LICENSE-{MIT,APACHE} $folder/docs/operating.md
        grep -F '](founding.md)' $folder/docs/operating.md
        test -z "$(grep -rF '](../journal/' $folder/docs)"
        for package in blst @noble/curves; do grep -m1 "^$package [0-9]" $folder/THIRD-PARTY-LICENSES; done
        grep -m1 'Paul Miller' $folder/THIRD-PARTY-LICENSES
    done

    root/usr/bin/hollowmere dev --port 0 --bots 0 > log &
    trap "kill $! && wait" EXIT
    until grep '^tick' log; do kill -0 $!; sleep 0.2; done
    unpacked/hollowmere join Ada --at "$(cat dev-world/address)"
    unpacked/hollowmere act say 'Installed and playing' | grep said
    curl -fsS --compressed "$(cat dev-world/address)" | grep '<script'

    mkdir -p root/var/lib/hollowmere && touch root/var/lib/hollowmere/witness.key
    $dpkg --purge hollowmere
    test ! -e root/usr/bin/hollowmere
    ls root/var/lib/hollowmere/witness.key
"#;

#[test]
fn the_debian_package_runs_a_world_in_which_the_tarball_plays() {
    let (xtask, folder) = (Path::new(env!("CARGO_BIN_EXE_xtask")), tempfile::tempdir().unwrap());
    let story = Command::new("bash")
        .args(["-euxo", "pipefail", "-c", STORY])
        .env("XTASK", xtask)
        .env("PROGRAM", xtask.with_file_name("hollowmere"))
        .env("VERSION", env!("CARGO_PKG_VERSION"))
        .current_dir(folder.path())
        .status();
    assert!(story.unwrap().success());
}
