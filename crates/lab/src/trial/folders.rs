//! What a trial does to a witness's files from outside: copy, wipe, measure and damage them.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use hollowmere::node::folder::files_in;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;

use crate::faults::{Unsynced, flips};

const CHUNK_BYTES: usize = 1 << 20;
const MEMORY: &str = "/dev/shm";
const MARKS: &str = "hollowmere-lab-";

/// A trial that was killed has left its marks behind. Those of a living one are renewed every second.
pub fn delete_abandoned_marks() {
    for entry in fs::read_dir(MEMORY).into_iter().flatten().flatten() {
        let age =
            entry.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        if entry.file_name().to_string_lossy().starts_with(MARKS)
            && age.is_some_and(|age| age > Duration::from_hours(24))
        {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

/// All that one witness stores. The log and the state may be on different disks.
#[derive(Clone, Debug)]
pub struct Folders {
    pub state: PathBuf,
    pub log: PathBuf,
    pub archive: PathBuf,
}

impl Folders {
    /// History goes beside the log, since neither may be lost and the state may fill its disk.
    pub fn under(state_disk: &Path, log_disk: &Path) -> Self {
        let (state, archive) = (state_disk.join("state"), log_disk.join("archive"));
        Self { state, log: log_disk.join("log"), archive }
    }

    pub fn each(&self) -> [&Path; 3] {
        [&self.state, &self.log, &self.archive].map(PathBuf::as_path)
    }

    /// Other folders on the same disks.
    pub fn beside(&self, suffix: &str) -> Self {
        let [state, log, archive] = self.each().map(|folder| folder.with_extension(suffix));
        Self { state, log, archive }
    }

    /// For a newcomer who gets this witness's seat, on the same disks.
    pub fn of_newcomer(&self, machine: usize) -> Self {
        let name = format!("newcomer-{machine}");
        Self::under(&self.state.with_file_name(&name), &self.log.with_file_name(&name))
    }

    pub fn key(&self) -> PathBuf {
        self.state.with_file_name("key")
    }

    pub fn addresses(&self) -> PathBuf {
        self.state.with_file_name("addresses.txt")
    }

    /// In memory, and named after the log's whole path, since trials that run side by side may have the same keys.
    pub fn marks(&self) -> PathBuf {
        let log = std::path::absolute(&self.log).expect("the working folder exists");
        let name = blake3::hash(log.as_os_str().as_encoded_bytes());
        Path::new(MEMORY).join(format!("{MARKS}{:.32}", name.to_hex()))
    }

    /// What a reboot does, beyond ending the process.
    pub fn lose_marks(&self) -> io::Result<()> {
        unless_missing(fs::remove_dir_all(self.marks()))
    }

    /// Where a witness that loses power leaves what it had not synced.
    pub fn unsynced(&self) -> PathBuf {
        self.state.with_file_name("unsynced")
    }

    /// Where a witness notes the bytes that its links have sent, after its process id.
    pub fn sent(&self) -> PathBuf {
        self.state.with_file_name("sent")
    }

    /// A witness that was down already has left nothing: what it wrote counts as written back.
    pub fn lose_unsynced(&self) -> io::Result<usize> {
        let Ok(bytes) = fs::read(self.unsynced()) else { return Ok(0) };
        fs::remove_file(self.unsynced())?;
        hollowmere_protocol::decode::<Unsynced>(&bytes)
            .map_err(std::io::Error::other)?
            .lose(&files_in(&self.log), &files_in(&self.state))
    }

    pub fn wipe(&self) -> io::Result<()> {
        self.each().into_iter().try_for_each(|folder| unless_missing(fs::remove_dir_all(folder)))
    }

    pub fn replace_with(&self, other: &Self) -> io::Result<()> {
        self.wipe()?;
        let mut pairs = other.each().into_iter().zip(self.each());
        pairs.try_for_each(|(from, to)| unless_missing(fs::rename(from, to)))
    }

    pub fn mirror_to(&self, other: &Self) -> io::Result<()> {
        self.each().into_iter().zip(other.each()).try_for_each(|(from, to)| mirror(from, to))
    }

    /// Flips one bit in each of `count` bytes, also under a running witness.
    pub fn corrupt(&self, count: u64, seed: u64) -> io::Result<()> {
        let lengths = |folder| files(folder).into_iter().map(|(path, about)| (path, about.len()));
        let stores = self.each().map(|folder| lengths(folder).collect::<Vec<_>>());
        for flip in flips(&stores, count, &mut Xoshiro256PlusPlus::seed_from_u64(seed)) {
            let damage = || {
                let file = File::options().read(true).write(true).open(flip.file)?;
                let mut byte = [0];
                file.read_exact_at(&mut byte, flip.offset)?;
                file.write_all_at(&[byte[0] ^ flip.mask], flip.offset)
            };
            unless_missing(damage())?;
            tracing::debug!(?flip, "flipped a bit");
        }
        Ok(())
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.each().into_iter().flat_map(files).map(|(_, about)| about.blocks() * 512).sum()
    }

    /// History has a bound of its own, which takes long to reach.
    pub fn log_bytes(&self) -> u64 {
        let history = files_in(&self.log).join("history");
        let others = files(&self.log).into_iter().filter(|(path, _)| !path.starts_with(&history));
        others.map(|(_, about)| about.len()).sum()
    }
}

/// A running witness may remove or shorten a file at any time.
fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => Ok(()),
        _ => Err(error),
    })
}

/// Every file below the folder, sorted.
pub fn files(folder: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(about) if about.is_dir() => found.extend(files(&entry.path())),
            Ok(about) => found.push((entry.path(), about)),
            Err(_) => {}
        }
    }
    found.sort_by(|a, b| a.0.cmp(&b.0));
    found
}

/// Makes `to` equal to `from`, writing only what differs. So a copy taken under a running witness
/// becomes a consistent one by a second pass, for which the witness stands still only briefly.
pub fn mirror(from: &Path, to: &Path) -> io::Result<()> {
    let moved =
        |path: &Path, old: &Path, new: &Path| new.join(path.strip_prefix(old).unwrap_or(path));
    for (path, _) in files(to) {
        if !moved(&path, to, from).exists() {
            fs::remove_file(path)?;
        }
    }
    for (path, _) in files(from) {
        let copy = moved(&path, from, to);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        unless_missing(if copy.exists() {
            patch(&path, &copy)
        } else {
            fs::copy(&path, &copy).map(drop)
        })?;
    }
    Ok(())
}

fn patch(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (File::open(from)?, File::options().read(true).write(true).open(to)?);
    let length = from.metadata()?.len();
    to.set_len(length)?;
    let buffers = || (vec![0; CHUNK_BYTES], vec![0; CHUNK_BYTES]);
    (0..length.div_ceil(CHUNK_BYTES as u64)).into_par_iter().try_for_each_init(
        buffers,
        |(new, old), chunk| {
            let offset = chunk * CHUNK_BYTES as u64;
            let size = CHUNK_BYTES.min((length - offset) as usize);
            from.read_exact_at(&mut new[..size], offset)?;
            to.read_exact_at(&mut old[..size], offset)?;
            if new[..size] == old[..size] { Ok(()) } else { to.write_all_at(&new[..size], offset) }
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contents(folders: &Folders) -> Vec<Vec<u8>> {
        folders
            .each()
            .into_iter()
            .flat_map(files)
            .map(|(path, _)| fs::read(path).unwrap())
            .collect()
    }

    #[test]
    fn history_does_not_count_towards_the_log() {
        let root = tempfile::tempdir().unwrap();
        let folders = Folders::under(root.path(), root.path());
        for (partition, length) in [("history", 100), ("lanes", 7)] {
            let folder = files_in(&folders.log).join(partition);
            fs::create_dir_all(&folder).unwrap();
            fs::write(folder.join("0"), vec![0; length]).unwrap();
        }
        assert_eq!(folders.log_bytes(), 7);
    }

    #[test]
    fn a_rollback_restores_the_disk_of_the_second_pass_and_corruption_flips_single_bits() {
        let root = tempfile::tempdir().unwrap();
        let folders = Folders::under(root.path(), root.path());
        let earlier = folders.beside("earlier");
        folders.each().iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
        fs::write(folders.state.join("pages"), vec![1; 3 * CHUNK_BYTES]).unwrap();
        fs::write(folders.log.join("old"), "pruned soon").unwrap();
        folders.mirror_to(&earlier).unwrap();
        fs::write(folders.state.join("pages"), vec![0; CHUNK_BYTES + 7]).unwrap();
        fs::remove_file(folders.log.join("old")).unwrap();
        fs::write(folders.log.join("new"), [0; 999]).unwrap();
        folders.mirror_to(&earlier).unwrap();
        let expected = contents(&folders);

        folders.corrupt(6, 1).unwrap();
        let bits = |file: &Vec<u8>| file.iter().map(|byte| byte.count_ones()).sum::<u32>();
        assert!(contents(&folders).iter().map(bits).eq([3, 3]));
        folders.replace_with(&earlier).unwrap();
        assert_eq!(contents(&folders), expected);
    }
}
