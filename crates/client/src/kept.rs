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
        if let Some(folder) = &folder {
            let refused = |error| KeptChainError { folder: folder.clone(), error };
            let last = last_kept(folder).map_err(|it| refused(unreadable("the folder", &it)))?;
            while epoch < last {
                epoch = epoch.next();
                let bytes = fs::read(file_of(folder, epoch))
                    .map_err(|it| refused(unreadable(&format!("file {}", epoch.0), &it)))?;
                let handover = decode(&bytes).map_err(|_| HandoverError::Invalid);
                handover.and_then(|it| founding.learn(it)).map_err(|it| refused(it.into()))?;
            }
        }
        Ok(Self { founding: founding.clone(), folder, epoch, has_warned: false })
    }

    /// Writes only if the chain has grown. What fails is said once, and tried again the next time.
    pub fn save(&mut self) {
        let Some(folder) = &self.folder else { return };
        let unsaved = |epoch| self.founding.committees.handovers_after(epoch);
        // A folder that was deleted meanwhile gets the whole chain, since one with a hole is refused.
        if !unsaved(self.epoch).is_empty() && !file_of(folder, self.epoch).exists() {
            self.epoch = Epoch(0);
        }
        for handover in unsaved(self.epoch) {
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

/// Every file up to this one is needed: to go on without one would be to trust the keys that its hand-over retired.
fn last_kept(folder: &Path) -> io::Result<Epoch> {
    let mut entries = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            // A link that leads nowhere may stand for a volume that is not mounted.
            let is_cut_off = folder.ancestors().any(|it| it.is_symlink() && !it.exists());
            return if is_cut_off { Err(error) } else { Ok(Epoch(0)) };
        }
        entries => entries?,
    };
    entries.try_fold(Epoch(0), |last, entry| {
        Ok(last.max(Epoch(entry?.file_name().to_string_lossy().parse().unwrap_or(0))))
    })
}

fn unreadable(what: &str, error: &io::Error) -> Box<dyn std::error::Error + Send + Sync> {
    let advice = "make it readable, or set XDG_STATE_HOME to another folder";
    format!("cannot read {what}: {error}; {advice}").into()
}

fn file_of(folder: &Path, epoch: Epoch) -> PathBuf {
    folder.join(epoch.0.to_string())
}

fn write(folder: &Path, epoch: Epoch, bytes: &[u8]) -> io::Result<()> {
    durable::create_folder(folder)?;
    let path = file_of(folder, epoch);
    match durable::create(&path, bytes, Readers::All) {
        // Another run was first, and may have been killed before its sync.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => durable::sync_parent(&path),
        written => written,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Tick;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_hand_over_that_cannot_be_read_is_not_the_end_of_the_chain() {
        let (home, founding) = (tempfile::tempdir().unwrap(), TestCommittee::of(4).founding);
        let open = || KeptChain::open_in(Some(home.path().into()), &founding);
        assert!(open().is_ok());
        std::os::unix::fs::symlink("1", home.path().join("1")).unwrap();
        assert!(open().is_err_and(|error| error.to_string().contains("cannot read file 1")));
    }

    #[test]
    fn a_folder_that_was_deleted_gets_the_whole_chain() {
        let (home, mut committee) = (tempfile::tempdir().unwrap(), TestCommittee::of(4));
        let mut kept = KeptChain::open_in(Some(home.path().into()), &committee.founding).unwrap();
        for first_tick in [300, 600] {
            fs::remove_dir_all(home.path()).unwrap();
            committee.hand_over(3, Tick(first_tick));
            kept.save();
        }
        assert!(["1", "2"].iter().all(|name| home.path().join(name).exists()));
    }

    fn refusal_of(folder: PathBuf) -> Option<String> {
        let opened = KeptChain::open_in(Some(folder), &TestCommittee::of(4).founding);
        opened.err().map(|error| error.to_string())
    }

    #[test]
    fn a_chain_with_a_hole_is_refused() {
        let home = tempfile::tempdir().unwrap();
        fs::write(home.path().join("2.new"), []).unwrap();
        assert_eq!(refusal_of(home.path().into()), None);
        fs::write(home.path().join("2"), []).unwrap();
        assert!(refusal_of(home.path().into()).unwrap().contains("cannot read file 1"));
    }

    #[test]
    fn a_chain_behind_a_dangling_link_is_refused() {
        let home = tempfile::tempdir().unwrap();
        let link = home.path().join("link");
        std::os::unix::fs::symlink("volume", &link).unwrap();
        for folder in [link.clone(), link.join("chain")] {
            assert!(refusal_of(folder).unwrap().contains("cannot read the folder"));
        }
        fs::create_dir(home.path().join("volume")).unwrap();
        assert_eq!(refusal_of(link.join("chain")), None);
    }
}
