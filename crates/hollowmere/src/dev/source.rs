//! Where the rules of a game in the making come from, and whether they have been edited.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use hollowmere_kit::Project;

use crate::candidate::Candidate;

const POLL: Duration = Duration::from_millis(200);

pub struct Source {
    /// A module's file, or a Cargo package's folder.
    path: PathBuf,
    is_package: bool,
    /// That, and the folders of its dependencies on this machine.
    watched: Vec<PathBuf>,
    /// As they were before the last build.
    stamps: Stamps,
}

type Stamps = BTreeMap<PathBuf, (SystemTime, u64)>;

impl Source {
    pub fn new(path: &Path, is_package: bool) -> Self {
        Self { path: path.into(), is_package, watched: vec![path.into()], stamps: Stamps::new() }
    }

    pub async fn build(&mut self) -> anyhow::Result<Candidate> {
        self.stamps = self.stamp();
        let mut file = self.path.clone();
        if self.is_package {
            let project = tokio::task::spawn_blocking(move || Project::open(&file)).await??;
            self.watched = project.folders()?;
            self.stamps = self.stamp();
            file = tokio::task::spawn_blocking(move || project.build()).await??;
        }
        tokio::task::spawn_blocking(move || Candidate::read(&file)).await?
    }

    /// Returns once a file differs from what the last build saw.
    pub async fn edited(&self) {
        while self.stamp() == self.stamps {
            tokio::time::sleep(POLL).await;
        }
    }

    fn stamp(&self) -> Stamps {
        let mut stamps = Stamps::new();
        for path in &self.watched {
            match self.is_package {
                true => ["Cargo.toml", "Cargo.lock", "build.rs", "src"]
                    .iter()
                    .for_each(|part| add_stamps(&path.join(part), &mut stamps)),
                false => add_stamps(path, &mut stamps),
            }
        }
        stamps
    }
}

/// Leaves out hidden files, in which editors keep what is not saved yet.
fn add_stamps(path: &Path, stamps: &mut Stamps) {
    let Ok(about) = fs::metadata(path) else { return };
    if let (true, Ok(modified)) = (about.is_file(), about.modified()) {
        stamps.insert(path.into(), (modified, about.len()));
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    let shown = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    shown.for_each(|entry| add_stamps(&entry.path(), stamps));
}
