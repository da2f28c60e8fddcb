//! `hollowmere build`: a game's module, which is the same wherever it is built.

use std::path::PathBuf;

use hollowmere_kit::Project;

use crate::candidate::Candidate;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with the rules' Cargo.toml.
    #[arg(default_value = ".")]
    folder: PathBuf,
}

pub fn run(Args { folder }: Args) -> anyhow::Result<()> {
    let file = Project::open(&folder)?.build()?;
    let Candidate { name, module, .. } = Candidate::read(&file)?;
    let (game, version) = (module.about().name.escape_debug(), module.about().version_newest);
    println!("{}: version {version} of {game}, in {} bytes", file.display(), name.length);
    println!("module {}", name.hash);
    Ok(())
}
