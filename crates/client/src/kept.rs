//! The chain of hand-overs on disk, a file for each. Runs side by side only ever add files.

use crate::durable::{self, Readers};
use hollowmere_protocol::{Epoch, Founding, HandoverError, decode, encode};
use std::{
    env, fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Debug, thiserror::Error)]
#[error("the chain of hand-overs in {} is refused: {error}", folder.display())]
pub struct KeptChainError {
    pub folder: PathBuf,
    /// A [`HandoverError`], or why a file cannot be read.
    pub error: Box<dyn std::error::Error + Send + Sync>,
}

/// Where all of a user's clients keep what they have learnt. `None` for a user without a home.
pub fn state_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(named.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("hollowmere"))
}

/// The user's one chain for a world, which the command line and the clients in all three languages share.
pub struct KeptChain {
    founding: Arc<Founding>,
    /// `None` for a user without a home.
    folder: Option<PathBuf>,
    /// The epoch that the files reach.
    epoch: Epoch,
    has_warned: bool,
}

impl KeptChain {
    /// Teaches `founding` what was kept.
    pub fn open(founding: &Arc<Founding>) -> Result<Self, KeptChainError> {
        let folder = state_folder().map(|state| state.join(format!("{}.chain", founding.id())));
        Self::open_in(folder, founding)
    }

    fn open_in(folder: Option<PathBuf>, founding: &Arc<Founding>) -> Result<Self, KeptChainError> {
        let mut epoch = Epoch(0);
        while let Some(folder) = &folder {
            let refused = |error| KeptChainError { folder: folder.clone(), error };
            let Some(bytes) = read(folder, epoch.next()).map_err(|it| refused(it.into()))? else {
                break;
            };
            let handover = decode(&bytes).map_err(|_| HandoverError::Invalid);
            handover.and_then(|it| founding.learn(it)).map_err(|it| refused(it.into()))?;
            epoch = epoch.next();
        }
        Ok(Self { founding: founding.clone(), folder, epoch, has_warned: false })
    }

    /// Writes only if the chain has grown. What fails is said once, and tried again the next time.
    pub fn save(&mut self) {
        let Some(folder) = &self.folder else { return };
        for handover in self.founding.committees.handovers_after(self.epoch) {
            if let Err(error) = write(folder, self.epoch.next(), &encode(&handover)) {
                if !std::mem::replace(&mut self.has_warned, true) {
                    let folder = folder.display();
                    eprintln!("Cannot keep the chain of hand-overs in {folder}: {error}");
                }
                return;
            }
            self.epoch = self.epoch.next();
        }
    }
}

impl Drop for KeptChain {
    fn drop(&mut self) {
        self.save();
    }
}

/// To go on without a file that is there would be to trust the keys that its hand-over retired.
fn read(folder: &Path, epoch: Epoch) -> Result<Option<Vec<u8>>, String> {
    fs::read(folder.join(epoch.0.to_string())).map(Some).or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(None),
        _ => Err(format!(
            "cannot read file {}: {error}; make it readable, or set XDG_STATE_HOME to another folder",
            epoch.0
        )),
    })
}

fn write(folder: &Path, epoch: Epoch, bytes: &[u8]) -> io::Result<()> {
    durable::create_folder(folder)?;
    let path = folder.join(epoch.0.to_string());
    match durable::create(&path, bytes, Readers::All) {
        // Another run was first, and may have been killed before its sync.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => durable::sync_parent(&path),
        written => written,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_hand_over_that_cannot_be_read_is_not_the_end_of_the_chain() {
        let (home, founding) = (tempfile::tempdir().unwrap(), TestCommittee::of(4).founding);
        let open = || KeptChain::open_in(Some(home.path().into()), &founding);
        assert!(open().is_ok());
        std::os::unix::fs::symlink("1", home.path().join("1")).unwrap();
        assert!(open().is_err_and(|error| error.to_string().contains("cannot read file 1")));
    }
}
