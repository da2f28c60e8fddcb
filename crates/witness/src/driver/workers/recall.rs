//! Reads what earlier processes of this build found out about its rules, from the incidents' files.

use crate::{
    Config,
    replica::{Memory, SplitVote, Unstable},
};
use hollowmere_state::Disk;
use serde::de::DeserializeOwned;
use std::io;

/// A file that cannot be read is logged and left alone. The witness goes on as on an empty disk, where
/// the inquiry after each start is all that keeps a restart from being a second try.
pub fn recall(Config { disk, executor, executes_twice, .. }: &Config) -> io::Result<Memory> {
    let mut memory = Memory { executes_twice: *executes_twice, ..Memory::default() };
    for (name, length) in disk.list()? {
        if name == SplitVote::FILE_NAME {
            let split = read::<SplitVote>(&**disk, &name, length);
            memory.split =
                split.filter(|it| it.program == executor.program()).map(|it| it.result.into());
        } else if name.starts_with(Unstable::FILE_PREFIX) && memory.unstable.is_none() {
            let unstable = read::<Unstable>(&**disk, &name, length);
            memory.unstable = unstable.filter(|it| it.program == executor.program());
        }
    }
    Ok(memory)
}

fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str, length: u64) -> Option<T> {
    let mut bytes = vec![0; length as usize];
    let read = disk.read(name, 0, &mut bytes).and_then(|()| Ok(serde_json::from_slice(&bytes)?));
    read.inspect_err(|error| tracing::error!(%error, name, "a report cannot be read")).ok()
}
