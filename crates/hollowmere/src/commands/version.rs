//! `hollowmere version`: enough for two operators to tell whether they run the same thing.

use crate::Program;

pub fn run(Program { game, .. }: Program) -> anyhow::Result<()> {
    let program = hollowmere_state::this_program()?;
    println!("hollowmere {}", env!("CARGO_PKG_VERSION"));
    println!("rules      {}, versions 1 to {}", game.name(), game.version_newest());
    println!("program    {program:.16}");
    Ok(())
}
