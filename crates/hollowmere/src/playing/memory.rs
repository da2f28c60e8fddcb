//! What no later run may go back behind: the chain of hand-overs, and the newest tick that was shown.
//!
//! Both are kept beside the citizen file, to travel with it, and in the user's folder for state, which all citizens
//! share. Commands that run side by side write under a lock, and only ever add to what they find.

use super::turn::{is_there, resolve};
use crate::{chain, files};
use anyhow::Context;
use hollowmere_protocol::{Epoch, Founding, Tick};
use std::{
    cell::Cell,
    env,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub struct Memory {
    /// The files' names less their last extension. One for each place where they are kept.
    stems: Vec<PathBuf>,
    /// The epoch that all the saved chains reach.
    epoch: Cell<Epoch>,
    newest: Cell<Tick>,
    has_warned: Cell<bool>,
}

impl Memory {
    /// Teaches `founding` the saved hand-overs.
    pub fn open(
        citizen_path: &Path,
        has_citizen: bool,
        founding: &Founding,
    ) -> anyhow::Result<Self> {
        let stem_of = |path: &Path| path.with_extension(format!("{:.8}", founding.id()));
        let (named, beside) = (stem_of(citizen_path), stem_of(&resolve(citizen_path)));
        let shared = state_folder().map(|folder| folder.join(founding.id().to_string()));
        let stems = Vec::from_iter(has_citizen.then_some(beside).into_iter().chain(shared));
        let (mut epochs, mut newest) = (Vec::new(), Tick(0));
        for place in [named].iter().filter(|named| !stems.contains(named)).chain(&stems) {
            let saved = read_chain(place, founding)?;
            epochs.extend(stems.contains(place).then_some(saved));
            let path = tick_path(place);
            if is_there(&path)? {
                let shown = File::open(&path)
                    .and_then(|file| file.lock_shared().and_then(|()| read_tick(&file)));
                newest =
                    newest.max(shown.with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        let epoch = epochs.into_iter().min().unwrap_or(Epoch(0));
        Ok(Self { stems, epoch: epoch.into(), newest: newest.into(), has_warned: false.into() })
    }

    pub fn newest(&self) -> Tick {
        self.newest.get()
    }

    pub fn raise(&self, tick: Tick) {
        if tick > self.newest.get() {
            self.newest.set(tick);
            self.write(|_, file| {
                // Always of one length, so that one write replaces all of it.
                let line = format!("{:020}\n", tick.max(read_tick(file)?).0);
                Ok(file.write_all_at(line.as_bytes(), 0)?)
            });
        }
    }

    /// Costs nothing unless the chain has grown.
    pub fn save_chain(&self, founding: &Founding) {
        let epoch = founding.committees.newest().epoch();
        if epoch > self.epoch.replace(epoch) {
            self.write(|stem, _| {
                read_chain(stem, founding)?;
                chain::write(&chain_path(stem), founding)
            });
        }
    }

    pub fn sync(&self) {
        for stem in &self.stems {
            // Only a power cut could show a failure here.
            let _ = File::open(tick_path(stem)).and_then(|file| file.sync_all());
        }
    }

    /// Looking works without a folder that can be written, and says what that costs.
    fn write(&self, change: impl Fn(&Path, &File) -> anyhow::Result<()>) {
        let write = |stem: &PathBuf| change(stem, &lock(stem)?);
        let written = Vec::from_iter(self.stems.iter().map(write));
        if let (Some(stem), Some(Err(error))) = (self.stems.first(), written.first())
            && !self.has_warned.replace(true)
        {
            let stem = stem.display();
            eprintln!("Cannot write {stem}.*, so a later run may be shown older things: {error:#}");
        }
    }
}

fn state_folder() -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(named.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("hollowmere"))
}

fn tick_path(stem: &Path) -> PathBuf {
    stem.with_added_extension("tick")
}

fn chain_path(stem: &Path) -> PathBuf {
    stem.with_added_extension("handovers.json")
}

fn lock(stem: &Path) -> io::Result<File> {
    stem.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).truncate(false).open(tick_path(stem))?;
    file.lock()?;
    Ok(file)
}

/// The file is empty until a tick is shown. It is not synced at each write, so a power cut may leave zeros.
fn read_tick(file: &File) -> io::Result<Tick> {
    match io::read_to_string(file)?.trim_matches('\0').trim() {
        "" => Ok(Tick(0)),
        text => text.parse().map(Tick).map_err(io::Error::other),
    }
}

/// Returns the epoch that the file reaches.
fn read_chain(stem: &Path, founding: &Founding) -> anyhow::Result<Epoch> {
    let path = chain_path(stem);
    if !is_there(&path)? {
        return Ok(Epoch(0));
    }
    let saved: Vec<_> = files::read_json(&path, "a chain of hand-overs")?;
    chain::learn_json(founding, &saved).with_context(|| path.display().to_string())?;
    Ok(Epoch(saved.len().try_into()?))
}
