//! `hollowmere version`: enough for two operators to tell whether they run the same thing.

use hollowmere_governance::chunks::ModuleName;

use crate::Program;

pub fn run(Program { game, module, .. }: Program) -> anyhow::Result<()> {
    let program = hollowmere_state::this_program()?;
    println!("hollowmere {}", env!("CARGO_PKG_VERSION"));
    println!("rules      {}, versions 1 to {}", game.name(), game.version_newest());
    if let Some(module) = module.and_then(ModuleName::of) {
        println!("module     {}", module.hash);
    }
    println!("program    {program:.16}");
    Ok(())
}
