//! The guide's steps for the shipped service unit, without systemd.

use std::path::Path;

use futures::future::join_all;

use crate::{
    guide::{Person, step},
    is_root, signs_on,
};

const UNIT: &str = include_str!("../../../../deploy/hollowmere.service");
/// Like the real one, this `sudo` passes no variables on. The copy of the program is one that all users reach.
const PRELUDE: &str = r#"PATH=$SHARED:$PATH; export TMPDIR=$HOME
sudo() {
  [ "$1" = -u ] || { "$@"; return; }
  setpriv --reuid "$2" --regid "$2" --clear-groups env -i "PATH=$PATH" "${@:3}"
}"#;

fn setting(name: &str) -> &'static str {
    UNIT.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('=')).unwrap()
}

/// All operators share this machine, which has no user `hollowmere`. `run` is on a tmpfs.
fn on_this_machine(script: &str, run: &Path) -> String {
    let mut script = script
        .replace("/var/lib/hollowmere", "$HOME/service")
        .replace("/run/hollowmere", &format!("{}/$NAME", run.display()));
    for flag in ["-R", "-o", "-g", "-u", "--reuid", "--regid"] {
        script = script.replace(&format!("{flag} hollowmere"), &format!("{flag} daemon"));
    }
    format!("{PRELUDE}\n{script}")
}

#[tokio::test]
async fn a_world_that_is_founded_under_the_service_unit_starts_without_a_vouch() {
    if !is_root() {
        return;
    }
    let (home, run) =
        (tempfile::tempdir_in("/tmp").unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let mut operators = ["ada", "bram", "cleo", "dag"].map(|name| Person::new(home.path(), name));
    operators[0].set("STARTS", "1s");
    operators[0].set("NOTICE", "3s");
    let install = r#"install "$(command -v hollowmere)" "$SHARED"; chmod 755 .. ../*"#;
    operators[0].run(&format!("{install} {}", run.path().display())).await;
    for (script, count) in [
        (format!("mkdir own; cd own\n{}", step("card")), 4),
        (step("assemble").into(), 1),
        (format!("cd own\n{}", step("service-endorse")), 4),
        ([step("seal"), step("service-seal")].concat(), 4),
    ] {
        let script = on_this_machine(&script, run.path());
        join_all(operators[..count].iter().map(|operator| operator.run(&script))).await;
    }

    let [folder, user, variable, command] =
        ["WorkingDirectory", "User", "Environment", "ExecStart"].map(setting);
    let service = format!(
        "cd {folder}; exec setpriv --reuid {user} --regid {user} --clear-groups env {variable} {command}"
    );
    let service = on_this_machine(&service, run.path());
    operators.iter_mut().for_each(|operator| operator.start(&service));
    join_all(operators.iter().map(signs_on)).await;
}
