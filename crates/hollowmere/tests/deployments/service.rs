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

/// The unit of 6df7ebea had that setting. All who kept it would stop together, at a module's first tick.
#[tokio::test]
async fn a_witness_that_may_not_make_machine_code_refuses_to_start_and_leaves_its_folders() {
    assert!(!UNIT.contains("\nMemoryDenyWriteExecute"));
    let assemble = step("assemble").replace("--out", "--rules-version 1 --out");
    let (_home, [ada, ..]) = crate::founded_with(&assemble).await;
    // PR_SET_MDWE, as systemd sets it.
    let deny = "python3 -c 'import ctypes, os, sys
assert ctypes.CDLL(None).prctl(65, 1, 0, 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])'";
    if ada.attempt(&format!("{deny} true")).await.is_err() {
        return eprintln!("skipped: this needs Linux 6.3");
    }
    let start = format!("{deny} hollowmere witness --until-stdin-closes");
    ada.is_refused(&start, "take `MemoryDenyWriteExecute` out of its service unit").await;
    assert!(!ada.folder.join("data/state/label").exists());
}
