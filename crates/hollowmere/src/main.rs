use std::process::ExitCode;

use hollowmere::commands::Command;

#[global_allocator]
static ALLOCATOR: hollowmere::memory::Allocator = hollowmere::memory::Allocator;

fn main() -> ExitCode {
    hollowmere::main(Command::run)
}
