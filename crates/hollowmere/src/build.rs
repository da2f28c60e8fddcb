//! Which build of the program this is.

use hollowmere_protocol::{Domain, Hash};

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Of the program's own file.
pub fn hash() -> std::io::Result<Hash> {
    Ok(Domain::named("hollowmere/program").hash(&std::fs::read(std::env::current_exe()?)?))
}

/// What a witness tells its peers, for their operators.
pub fn name() -> String {
    match hash() {
        Ok(hash) => format!("{VERSION} {hash:.16}"),
        Err(error) => format!("{VERSION} ({})", error.kind()),
    }
}
