//! What the fuzzers in `fuzz/` run. It lives here so that the tests keep it working, and replay
//! every input that ever found something.
//!
//! Random bytes die at the first length, checksum or signature. So an input is mostly a script of
//! edits to honest bytes, after which a cheat's own checksums and signatures are made good again.
//! Each target asserts that nothing false is believed, beside not panicking.

mod archive;
mod batches;
mod committee;
mod followers;
mod fragments;
mod game;
mod hashes;
mod honest;
mod lean;
mod letters;
mod links;
mod modules;
mod named;
mod pieces;
mod players;
mod relay;
mod script;
mod seats;
mod storage;

use script::Script;

type Target = fn(Script);

const TARGETS: &[(&str, Target)] = &[
    ("values", game::values),
    ("ticks", game::ticks),
    ("founding", game::founding),
    ("modules", modules::modules),
    ("letters", letters::letters),
    ("gateway", players::gateway),
    ("client", players::client),
    ("lean", lean::lean),
    ("proofs", players::proofs),
    ("named", named::named),
    ("snapshot", storage::snapshot),
    ("checkpoint", storage::checkpoint),
    ("history", storage::history),
    ("fragments", fragments::fragments),
    ("packs", archive::packs),
    ("states", archive::states),
    ("peer", committee::peer),
    ("restart", committee::restart),
    ("reopening", committee::reopening),
    ("batches", batches::batches),
    ("pieces", pieces::pieces),
    ("links", links::links),
    ("followers", followers::followers),
    ("relay", relay::relay),
    ("seats", seats::seats),
    ("handovers", seats::handovers),
    ("ballots", seats::ballots),
    ("lanes", hashes::lanes),
];

pub fn names() -> impl Iterator<Item = &'static str> {
    TARGETS.iter().map(|&(name, _)| name)
}

/// Panics if the input is a finding, or if there is no such target.
pub fn run(name: &str, input: &[u8]) {
    let (_, target) = TARGETS.iter().find(|target| target.0 == name).expect("no such target");
    target(Script(input));
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
    use std::{fs, path::Path};

    #[test]
    fn every_input_that_ever_found_something_passes() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/regressions");
        for file in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let name = file.file_name().into_string().unwrap();
            println!("{name}");
            super::run(name.split('-').next().unwrap(), &fs::read(file.path()).unwrap());
        }
    }

    /// With an empty script nothing is spoilt, and each target checks that the honest bytes work.
    #[test]
    fn every_target_takes_honest_bytes_and_survives_noise() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
        for name in super::names() {
            for length in [0, 8, 64, 512, 2048] {
                let mut input = vec![0; length];
                rng.fill_bytes(&mut input);
                println!("{name}, {length} bytes");
                super::run(name, &input);
            }
        }
    }
}
