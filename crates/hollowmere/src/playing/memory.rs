//! What no later run may go back behind: the chain of hand-overs, and the newest tick that was shown.
//!
//! Both are kept beside the citizen file, to travel with it, and in the user's folder for state, which all citizens
//! share. The chain there is the libraries' [`KeptChain`], so what a command has learnt also protects the user's bots.
//! Commands that run side by side write under a lock, and only ever add to what they find.

use super::turn::{is_there, resolve};
use crate::{chain, files};
use anyhow::Context;
use hollowmere_client::{KeptChain, state_folder};
use hollowmere_protocol::{Epoch, Founding, Tick};
use std::{
    cell::{Cell, RefCell},
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

pub struct Memory {
    /// The files' names less their last extension. One for each place where they are kept.
    stems: Vec<PathBuf>,
    kept: RefCell<KeptChain>,
    /// The stem beside the citizen file, if there is one.
    beside: Option<PathBuf>,
    /// The epoch that the chain there reaches.
    epoch: Cell<Epoch>,
    newest: Cell<Tick>,
    has_warned: Cell<bool>,
}

impl Memory {
    /// Teaches `founding` the saved hand-overs.
    pub fn open(
        citizen_path: &Path,
        has_citizen: bool,
        founding: &Arc<Founding>,
    ) -> anyhow::Result<Self> {
        let stem_of = |path: &Path| path.with_extension(format!("{:.8}", founding.id()));
        let named = stem_of(citizen_path);
        let beside = has_citizen.then(|| stem_of(&resolve(citizen_path)));
        let shared = state_folder().map(|folder| folder.join(founding.id().to_string()));
        let stems = Vec::from_iter(beside.clone().into_iter().chain(shared));
        let (mut epoch, mut newest) = (Epoch(0), Tick(0));
        for place in [named].iter().filter(|named| !stems.contains(named)).chain(&stems) {
            // Version 0.1.0 kept such a file in the folder for state too.
            let saved = read_chain(place, founding)?;
            if beside.as_ref() == Some(place) {
                epoch = saved;
            }
            let path = tick_path(place);
            if is_there(&path)? {
                let shown = File::open(&path)
                    .and_then(|file| file.lock_shared().and_then(|()| read_tick(&file)));
                newest =
                    newest.max(shown.with_context(|| format!("cannot read {}", path.display()))?);
            }
        }
        let kept = KeptChain::open(founding)?.into();
        Ok(Self {
            stems,
            kept,
            beside,
            epoch: epoch.into(),
            newest: newest.into(),
            has_warned: false.into(),
        })
    }

    pub fn newest(&self) -> Tick {
        self.newest.get()
    }

    pub fn raise(&self, tick: Tick) {
        if tick > self.newest.get() {
            self.newest.set(tick);
            self.write(&self.stems, |_, file| {
                // Always of one length, so that one write replaces all of it.
                let line = format!("{:020}\n", tick.max(read_tick(file)?).0);
                Ok(file.write_all_at(line.as_bytes(), 0)?)
            });
        }
    }

    /// Costs nothing unless the chain has grown.
    pub fn save_chain(&self, founding: &Founding) {
        self.kept.borrow_mut().save();
        let epoch = founding.committees.newest().epoch();
        if epoch > self.epoch.replace(epoch) {
            self.write(self.beside.as_slice(), |stem, _| {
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
    fn write(&self, stems: &[PathBuf], change: impl Fn(&Path, &File) -> anyhow::Result<()>) {
        let write = |stem: &PathBuf| change(stem, &lock(stem)?);
        let written = Vec::from_iter(stems.iter().map(write));
        if let (Some(stem), Some(Err(error))) = (stems.first(), written.first())
            && !self.has_warned.replace(true)
        {
            let stem = stem.display();
            eprintln!("Cannot write {stem}.*, so a later run may be shown older things: {error:#}");
        }
    }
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
