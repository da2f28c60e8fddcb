//! The chain of hand-overs on disk, a file for each. Runs side by side only ever add files.

use hollowmere_protocol::{Epoch, Founding, HandoverError, decode, encode};
use std::{
    env,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Debug, thiserror::Error)]
#[error("the chain of hand-overs in {} is refused: {error}", folder.display())]
pub struct KeptChainError {
    pub folder: PathBuf,
    pub error: HandoverError,
}

pub struct KeptChain {
    founding: Arc<Founding>,
    /// `None` for a user without a home.
    folder: Option<PathBuf>,
    /// The epoch that the files reach.
    epoch: Epoch,
}

impl KeptChain {
    /// Teaches `founding` what was kept.
    pub fn open(founding: &Arc<Founding>) -> Result<Self, KeptChainError> {
        let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let folder = state.map(|state| state.join(format!("hollowmere/{}.chain", founding.id())));
        let mut epoch = Epoch(0);
        while let Some(folder) = &folder
            && let Ok(bytes) = fs::read(folder.join(epoch.next().0.to_string()))
        {
            let handover = decode(&bytes).map_err(|_| HandoverError::Invalid);
            let learned = handover.and_then(|handover| founding.learn(handover));
            learned.map_err(|error| KeptChainError { folder: folder.clone(), error })?;
            epoch = epoch.next();
        }
        Ok(Self { founding: founding.clone(), folder, epoch })
    }

    /// Writes only if the chain has grown. What fails is said, and tried again the next time.
    pub fn save(&mut self) {
        let Some(folder) = &self.folder else { return };
        for handover in self.founding.committees.handovers_after(self.epoch) {
            if let Err(error) = write(folder, self.epoch.next(), &encode(&handover)) {
                let folder = folder.display();
                return eprintln!("Cannot keep the chain of hand-overs in {folder}: {error}");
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

/// A kill leaves the whole file or none.
fn write(folder: &Path, epoch: Epoch, bytes: &[u8]) -> io::Result<()> {
    let path = folder.join(epoch.0.to_string());
    if path.exists() {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    let draft = folder.join(format!("{:x}.new", rand::random::<u64>()));
    let mut file = File::create_new(&draft)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))
}
