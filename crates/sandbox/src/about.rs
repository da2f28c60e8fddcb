//! What a module says of itself. It is asked once, since no outcome could stand in for a later failure.

use crate::{
    Invalid,
    instance::{Compiled, Request},
};
use hollowmere_guest::abi::{Answer, Head, entry};
use hollowmere_state::fuel;

const FUEL: u64 = 32 * fuel::PER_UNIT;
/// Each tick looks through the versions since the last migration.
const VERSION_MAX: u32 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct About {
    /// The game's, as in a founding record.
    pub name: String,
    pub version_newest: u32,
    /// The versions that begin with a migration, rising.
    pub migrations: Vec<u32>,
}

impl About {
    pub(crate) fn ask(compiled: &Compiled) -> Result<Self, Invalid> {
        let request =
            Request { entry: entry::ABOUT, head: Head::default(), params: "", input: &[] };
        match compiled.call(request, &mut { FUEL }, Self::decode) {
            Ok(Some(Self { version_newest: version, .. })) if version > VERSION_MAX => {
                Err(Invalid(format!(
                    "its newest version is {version}, and {VERSION_MAX} is the highest"
                )))
            }
            Ok(about) => about.ok_or(Invalid("its answer to `about` is malformed".into())),
            Err(stop) => Err(Invalid(format!("its call of `about` failed: {stop}"))),
        }
    }

    fn decode(answer: Answer, bytes: &[u8]) -> Option<Self> {
        let (&length, rest) = bytes.split_first()?;
        let (name, rest) = rest.split_at_checked(length.into())?;
        let (migrations, []) = rest.as_chunks() else { return None };
        let migrations = Vec::from_iter(migrations.iter().copied().map(u32::from_le_bytes));
        let (name, version_newest) = (str::from_utf8(name).ok()?.to_owned(), answer.word);
        (!name.is_empty() && version_newest > 0 && migrations.is_sorted_by(|a, b| a < b))
            .then_some(Self { name, version_newest, migrations })
    }
}
