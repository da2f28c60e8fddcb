//! Reads what earlier processes of this build found out about its rules, from the incidents' files.

use crate::{
    Config,
    replica::{Memory, SplitVote, Unstable},
};
use hollowmere_protocol::Hash;
use hollowmere_state::Disk;
use std::{fmt::Display, io};

/// Fails at a file that cannot be read, since to go on without it would be a second try.
pub fn recall(Config { disk, executor, executes_twice, .. }: &Config) -> io::Result<Memory> {
    Ok(Memory { executes_twice: *executes_twice, ..findings(&**disk, executor.program())? })
}

fn findings(disk: &dyn Disk, program: Option<Hash>) -> io::Result<Memory> {
    let may_be_this_build = |then: Option<Hash>| program.zip(then).is_none_or(|(a, b)| a == b);
    let mut memory = Memory::default();
    for (name, length) in disk.list()? {
        let read = || {
            let mut bytes = vec![0; length as usize];
            disk.read(&name, 0, &mut bytes).map(|()| bytes).map_err(|it| unreadable(&name, it))
        };
        if name == SplitVote::FILE_NAME {
            // Damage that the log folder could not mend must stop nobody, since sound rules write this too.
            let split = serde_json::from_slice::<SplitVote>(&read()?)
                .inspect_err(|error| tracing::error!(%error, name, "a report is damaged"));
            let split = split.ok().filter(|it| may_be_this_build(it.program));
            memory.split = split.map(|it| it.result.into());
        } else if is_unstable_report(&name) && memory.unstable.is_none() {
            let unstable: Unstable =
                serde_json::from_slice(&read()?).map_err(|it| unreadable(&name, it))?;
            memory.unstable = may_be_this_build(unstable.program).then_some(unstable);
        }
    }
    Ok(memory)
}

fn is_unstable_report(name: &str) -> bool {
    let tick = name.strip_prefix(Unstable::FILE_PREFIX).and_then(|it| it.strip_suffix(".json"));
    tick.is_some_and(|tick| tick.parse::<u64>().is_ok())
}

fn unreadable(name: &str, error: impl Display) -> io::Error {
    io::Error::other(format!(
        "cannot read {name}: {error}; make it readable, or remove it if this build's rules are sound"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Tick;
    use hollowmere_state::{Folder, Instability};
    use std::{fs, os::unix::fs::symlink, path::Path};

    const BUILD: Option<Hash> = Some(Hash([1; 32]));
    const FIXED_BUILD: Option<Hash> = Some(Hash([2; 32]));
    const REPORT: &str = "unstable-6.json";

    /// Whether `program` stays stopped, beside a file that `make` has made under this name.
    fn is_stopped(
        program: Option<Hash>,
        name: &str,
        make: impl Fn(&Path) -> io::Result<()>,
    ) -> io::Result<bool> {
        let home = tempfile::tempdir().unwrap();
        make(&home.path().join(name)).unwrap();
        Ok(findings(&Folder::open(home.path()).unwrap(), program)?.unstable.is_some())
    }

    fn report_of(program: Option<Hash>) -> impl Fn(&Path) -> io::Result<()> {
        let (state_hashes, action, fields) = Default::default();
        let instability = Instability { tick: Tick(6), state_hashes, action, fields };
        let json = serde_json::to_vec(&Unstable { program, instability }).unwrap();
        move |path| fs::write(path, &json)
    }

    #[test]
    fn a_report_that_cannot_be_read_is_an_error_that_names_it() {
        for name in [REPORT, SplitVote::FILE_NAME] {
            let error = is_stopped(BUILD, name, |path| symlink(name, path)).unwrap_err();
            assert!(error.to_string().contains(name), "{error}");
        }
    }

    #[test]
    fn a_torn_report_frees_no_build_and_a_torn_note_stops_none() {
        let torn = |path: &Path| fs::write(path, "{");
        assert!(is_stopped(BUILD, REPORT, torn).is_err());
        assert!(!is_stopped(BUILD, SplitVote::FILE_NAME, torn).unwrap());
    }

    #[test]
    fn a_report_that_the_operator_has_renamed_stops_nobody() {
        for name in ["unstable-6.json.bak", "unstable-6 (copy).json"] {
            assert!(!is_stopped(BUILD, name, report_of(BUILD)).unwrap(), "{name}");
        }
    }

    #[test]
    fn only_a_build_that_is_known_to_be_another_is_free() {
        assert!(!is_stopped(FIXED_BUILD, REPORT, report_of(BUILD)).unwrap());
        for (now, then) in [(BUILD, BUILD), (None, BUILD), (BUILD, None)] {
            assert!(is_stopped(now, REPORT, report_of(then)).unwrap());
        }
    }
}
