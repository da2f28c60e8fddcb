use hollowmere_state::Disk;
use parking_lot::Mutex;
use std::{collections::BTreeMap, io};

/// A disk in memory that knows what was synced.
#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<String, MemoryFile>>,
}

#[derive(Clone, Default)]
struct MemoryFile {
    synced: Vec<u8>,
    /// Writes since the last sync, oldest first.
    unsynced: Vec<(usize, Vec<u8>)>,
    current: Vec<u8>,
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

impl MemoryDisk {
    /// What a loss of power would leave: all that was synced, and each later write for which
    /// `survives` says so. Also the way to copy a disk.
    pub fn after_power_loss(&self, mut survives: impl FnMut() -> bool) -> Self {
        let mut files = self.files.lock().clone();
        for file in files.values_mut() {
            for (offset, bytes) in file.unsynced.drain(..).filter(|_| survives()) {
                overwrite(&mut file.synced, offset, &bytes);
            }
            file.current = file.synced.clone();
        }
        Self { files: Mutex::new(files) }
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let files = self.files.lock();
        Ok(files.iter().map(|(name, file)| (name.clone(), file.current.len() as u64)).collect())
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let files = self.files.lock();
        let file = files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let bytes = file.current.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.entry(name.into()).or_default();
        overwrite(&mut file.current, offset as usize, bytes);
        file.unsynced.push((offset as usize, bytes.into()));
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.entry(name.into()).or_default();
        for (offset, bytes) in file.unsynced.drain(..) {
            overwrite(&mut file.synced, offset, &bytes);
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }
}
