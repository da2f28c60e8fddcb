//! The engine knows no game but through `hollowmere-game`, and nothing that ships uses a test helper.

use std::process::Command;

/// Every crate that `name` is built from, directly or not, leaving out what only its tests need.
fn dependencies(name: &str) -> Vec<String> {
    let arguments = ["tree", "--offline", "--locked", "--all-features", "--edges", "normal,build"];
    let tree = Command::new(env!("CARGO"))
        .args(arguments)
        .args(["--prefix", "none", "--package", name])
        .output()
        .expect("cargo runs");
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    tree.lines().filter_map(|line| line.split(' ').next()).map(str::to_owned).collect()
}

#[test]
fn the_engine_does_not_depend_on_the_rules() {
    for name in
        ["protocol", "governance", "state", "sandbox", "witness", "gateway", "relay", "client"]
    {
        let all = dependencies(&format!("hollowmere-{name}"));
        assert!(all.contains(&"hollowmere-game".into()), "{name} has {all:?}");
        assert!(!all.contains(&"hollowmere-rules".into()), "{name} depends on the rules");
    }
}

#[test]
fn the_rules_depend_on_nothing_of_the_engine_but_the_trait() {
    let mut ours = dependencies("hollowmere-rules");
    ours.retain(|name| name.starts_with("hollowmere"));
    ours.sort();
    ours.dedup();
    assert_eq!(ours, ["hollowmere-game", "hollowmere-rules", "hollowmere-social"]);
}

#[test]
fn a_module_needs_nothing_of_the_engine_but_the_trait_and_only_the_sandbox_needs_wasmtime() {
    let mut ours = dependencies("hollowmere-guest");
    ours.retain(|name| name.starts_with("hollowmere"));
    assert_eq!(ours, ["hollowmere-guest", "hollowmere-game"]);
    let mut ours = dependencies("hollowmere-kit");
    ours.retain(|name| name.starts_with("hollowmere"));
    assert_eq!(ours, ["hollowmere-kit", "hollowmere-game"]);
    // The state is also built for processors for which Wasmtime has no compiler.
    for name in ["hollowmere-state", "hollowmere-testing"] {
        assert!(!dependencies(name).contains(&"wasmtime".into()), "{name} depends on Wasmtime");
    }
}

#[test]
fn the_counting_of_votes_depends_on_nothing_of_the_engine_but_the_protocol() {
    let mut ours = dependencies("hollowmere-governance");
    ours.retain(|name| name.starts_with("hollowmere"));
    assert_eq!(ours, ["hollowmere-governance", "hollowmere-protocol", "hollowmere-game"]);
}

#[test]
fn the_program_does_not_depend_on_test_helpers() {
    let all = dependencies("hollowmere");
    assert!(all.contains(&"hollowmere-rules".into()), "{all:?}");
    for helper in ["hollowmere-testing", "hollowmere-lab"] {
        assert!(!all.contains(&helper.into()), "the program depends on {helper}");
    }
}
