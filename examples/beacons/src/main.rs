//! The rules as native code, for a world that an earlier release founded on them. A new world runs their module on
//! the stock program, and needs nothing like this.

fn main() -> std::process::ExitCode {
    hollowmere::Program::new(&beacons::Beacons).main()
}
