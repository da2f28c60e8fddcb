//! `hollowmere init`: an operator's key, card and configuration, made on the operator's own machine.

use std::{fs, path::PathBuf};

use crate::{
    ceremony, files,
    node::{config, key_file},
};

#[derive(clap::Args)]
pub struct Args {
    /// The name by which the others will know this witness.
    name: String,
    /// Where to put the files.
    #[arg(long, default_value = ".", value_name = "FOLDER")]
    dir: PathBuf,
}

pub fn run(Args { name, dir }: Args) -> anyhow::Result<()> {
    ceremony::check_name(&name)?;
    fs::create_dir_all(&dir)?;
    let key = key_file::create(&dir.join("witness.key"), &rand::random())?;
    files::write_json(&dir.join(format!("{name}.card.json")), &key.card(&name))?;
    if !dir.join(config::FILE_NAME).exists() {
        fs::write(dir.join(config::FILE_NAME), config::TEMPLATE)?;
    }
    println!("witness.key: your secret. Back it up, for it cannot be replaced. Never send it.");
    println!("{name}.card.json: your card. Publish it.");
    println!("{}: your settings.", config::FILE_NAME);
    Ok(())
}
