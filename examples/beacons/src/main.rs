//! The whole program of an operator: `dev`, `found`, `witness`, `status`, `amend`, `replay` and so on.

fn main() -> std::process::ExitCode {
    hollowmere::Program::new(&beacons::Beacons).main()
}
