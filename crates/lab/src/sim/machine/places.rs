//! What lies behind each of a machine's paths: the true disk, a stand-in or an error.
//!
//! A process keeps the log, the state and the key's folder that it started on, as open files do, and
//! learns of a change only by the witness's own check. The archive changes beneath it at once.

use std::{collections::BTreeMap, io, sync::Arc};

use hollowmere_witness::{CheckPlace, FindArchive};
use parking_lot::Mutex;

use crate::{
    sim::drive::Drive,
    workload::{Folder, Shows},
};

/// As long as the program takes to find that only a new process helps.
const AFRESH_MS: u64 = 2_500;

#[derive(Clone, Copy, PartialEq)]
struct Wrong {
    fault: usize,
    shows: Shows,
    is_bare: bool,
}

#[derive(Default)]
pub struct Places {
    /// By the faults in force.
    wanted: Arc<Mutex<BTreeMap<Folder, Wrong>>>,
    /// Old copies, by their faults.
    copies: BTreeMap<usize, Drive>,
    /// The stand-ins that the drive has now, each with the true folder that it hides.
    hidden: BTreeMap<Folder, (Wrong, Drive)>,
    /// Those that it had, oldest first.
    used: Vec<(Folder, Wrong, Drive)>,
    changed_ms: u64,
}

impl Places {
    pub fn misplace(&mut self, folder: Folder, fault: usize, how: (Shows, bool), copy: &Drive) {
        self.wanted.lock().insert(folder, Wrong { fault, shows: how.0, is_bare: how.1 });
        self.copies.insert(fault, copy.remount());
    }

    pub fn end(&mut self, fault: usize) {
        self.wanted.lock().retain(|_, wrong| wrong.fault != fault);
    }

    pub fn are_true(&self) -> bool {
        self.wanted.lock().is_empty() && self.hidden.is_empty()
    }

    /// Brings the drive into line with the faults. Returns whether that takes a new process first.
    pub fn tend(&mut self, drive: &Drive, is_running: bool, now_ms: u64) -> bool {
        let (wanted, mut is_stuck) = (self.wanted.lock().clone(), false);
        let failing = wanted.iter().filter(|it| it.1.shows == Shows::Error);
        *drive.failing.lock() = failing.map(|it| *it.0).collect();
        for folder in Folder::ALL {
            let new = wanted.get(&folder).copied().filter(|it| it.shows != Shows::Error);
            if new == self.hidden.get(&folder).map(|it| it.0) {
                continue;
            }
            if is_running && folder != Folder::Archive {
                // The program waits for a disk that is away, and reads its key's notes only at a start.
                is_stuck |= folder != Folder::Key && !new.is_some_and(|it| it.is_bare);
                continue;
            }
            if let Some((wrong, own)) = self.hidden.remove(&folder) {
                drive.exchange(folder, &own);
                self.used.push((folder, wrong, own));
            }
            if let Some(wrong) = new {
                let last = self.used.iter().rfind(|it| it.0 == folder);
                let other = match (wrong.shows, last) {
                    (Shows::Old, _) => self.copies[&wrong.fault].remount(),
                    (Shows::Used, Some((.., used))) => used.remount(),
                    _ => Drive::default(),
                };
                drive.exchange(folder, &other);
                self.hidden.insert(folder, (wrong, other));
            }
        }
        self.changed_ms = if is_stuck { self.changed_ms } else { now_ms };
        now_ms >= self.changed_ms + AFRESH_MS
    }

    /// The program begins no log and no state beneath a bare mount point.
    pub fn may_start(&self) -> bool {
        let is_new = |it: &Wrong| it.is_bare && it.shows == Shows::Empty;
        let wanted = self.wanted.lock();
        ![Folder::Log, Folder::State].iter().filter_map(|it| wanted.get(it)).any(is_new)
    }

    /// For a process that starts now.
    pub fn checks(&self) -> (CheckPlace, FindArchive) {
        let stand_ins = |wanted: &Mutex<BTreeMap<Folder, Wrong>>| {
            let of = |it| wanted.lock().get(&it).copied().filter(|it| it.shows != Shows::Error);
            [Folder::Log, Folder::State].map(of)
        };
        let (wanted, at_start) = (self.wanted.clone(), stand_ins(&self.wanted));
        let check = move || match stand_ins(&wanted) == at_start {
            true => Ok(()),
            false => Err(io::Error::other("a folder has been replaced")),
        };
        let wanted = self.wanted.clone();
        let find = move || match wanted.lock().get(&Folder::Archive) {
            None => Ok(0),
            Some(Wrong { shows: Shows::Error, .. }) => Err(io::Error::other("the disk fails")),
            Some(Wrong { is_bare: true, .. }) => Err(io::Error::other("its disk is not mounted")),
            Some(Wrong { fault, .. }) => Ok(*fault as u128 + 1),
        };
        (Arc::new(check), Arc::new(find))
    }

    pub fn hidden(&self) -> impl Iterator<Item = &Drive> {
        self.hidden.values().map(|it| &it.1)
    }

    /// The true folders that are hidden, and the stand-ins that have gone.
    pub fn away(&self) -> impl Iterator<Item = &Drive> {
        self.hidden().chain(self.used.iter().map(|it| &it.2))
    }

    /// The stand-ins on which a tick may rightly be left. Nobody has chosen a bare mount point as an archive.
    pub fn take_used(&mut self) -> impl Iterator<Item = Drive> + use<> {
        let used = std::mem::take(&mut self.used).into_iter();
        let counts =
            |folder, bare: bool| folder == Folder::Log || folder == Folder::Archive && !bare;
        used.filter(move |it| counts(it.0, it.1.is_bare))
            .map(|(folder, _, drive)| Drive::default().with_folder(folder, drive))
    }
}
