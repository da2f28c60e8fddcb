//! `hollowmere version`: enough for two operators to tell whether they run the same thing.

use hollowmere_protocol::Domain;

use crate::Program;

pub fn run(Program { game, .. }: Program) -> anyhow::Result<()> {
    let program = std::fs::read(std::env::current_exe()?)?;
    println!("hollowmere {}", env!("CARGO_PKG_VERSION"));
    println!("rules      {}, versions 1 to {}", game.name(), game.version_newest());
    println!("program    {:.16}", Domain::named("hollowmere/program").hash(&program));
    Ok(())
}
