//! `hollowmere version`: enough for two operators to tell whether they run the same thing.

use crate::{Program, build};

pub fn run(Program { game, .. }: Program) -> anyhow::Result<()> {
    let hash = build::hash()?;
    println!("hollowmere {}", build::VERSION);
    println!("rules      {}, versions 1 to {}", game.name(), game.version_newest());
    println!("program    {hash:.16}");
    Ok(())
}
