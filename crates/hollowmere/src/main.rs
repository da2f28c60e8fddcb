use std::process::ExitCode;

use hollowmere::commands::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    hollowmere::main(Command::run)
}
