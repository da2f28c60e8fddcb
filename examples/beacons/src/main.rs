//! The rules as native code, in a program with all that an operator needs: `dev`, `found`, `witness` and so on.

fn main() -> std::process::ExitCode {
    hollowmere::Program::new(&beacons::Beacons).main()
}
