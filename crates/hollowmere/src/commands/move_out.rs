//! `hollowmere move-out`: ends this machine's trust in its log, before the key runs anywhere else.

use anyhow::{Context, ensure};
use hollowmere_witness::StandingWord;

use crate::{
    files,
    node::{
        config,
        folder::{DataFolder, Mounts},
        key_file, mark,
    },
};

pub fn run(args: config::Args) -> anyhow::Result<()> {
    let config = args.load()?;
    config.refuse_root_in_anothers_folder()?;
    let founding = files::read_founding(&config.founding)?;
    let path = config.key.as_ref().context("moving out needs your `key`")?;
    let key = key_file::read(path)?.ed25519().public();
    ensure!(
        config.standing_word == StandingWord::None,
        "a move makes your `standing_word` false; take it out of the settings that stay here first"
    );
    let _stopped = DataFolder::lock_on(&Mounts::of(&config), &config.log_folder)?;
    // The service may be handed the key that this command reads from a file.
    for beside in [path, &config.home.join(config::FILE_NAME)] {
        mark::move_out(&config.mark_folder, &config.seal_beside(beside), &founding, key)?;
    }
    Mounts::forget_all(&config).context("cannot forget this machine's disks")?;
    println!(
        "This key may now run elsewhere. If it ever starts here again, it is unsure of this log: \
         do not vouch for it."
    );
    Ok(())
}
