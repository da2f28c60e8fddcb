//! Begins a replay at a certified state from an archive, instead of at the founding.
//!
//! A quorum has signed that state's hash, and its entities are held against that. Whether it follows from
//! the ticks before it is not checked, so the replay's folder remembers where it began.

use super::Source;
use anyhow::{Context, ensure};
use futures::future::join_all;
use hollowmere_history::StateSource;
use hollowmere_protocol::{Founding, Header, Tick, decode, encode};
use hollowmere_state::{Folder, Store, Threads, import};
use std::{fs, io, path::Path, sync::Arc};

/// The ending of the file beside the state's folder that holds the header at which it began.
const NOTE: &str = "start";
/// For one source, since a cheat could offer a false state for every tick.
const TRIES_MAX: u32 = 3;

/// Puts the newest sound state that is no later than `since` into `folder`, unless a replay has begun
/// there. If the source has none, the replay will begin at the founding.
/// Returns the header of the state that is taken on a quorum's word, if any.
pub fn prepare(
    source: &Source,
    since: Option<Tick>,
    (founding, threads): (&Founding, &Threads),
    folder: &Path,
    progress: impl Fn(u64, u64),
) -> anyhow::Result<Option<Header>> {
    let note = folder.with_extension(NOTE);
    if Store::header_on(&Folder::open(folder)?, founding).map_or(true, |it| it.is_some()) {
        let start = note.try_exists()?.then(|| anyhow::Ok(decode::<Header>(&fs::read(&note)?)?));
        let start = start.transpose().with_context(|| format!("cannot read {}", note.display()))?;
        let began_at = start.map_or(Tick(0), |it| it.tick);
        ensure!(
            began_at <= since.unwrap_or_default(),
            "the replay in {} began at tick {began_at}; pass `--since {began_at}`, or another --work",
            folder.display()
        );
        return Ok(start);
    }
    let newest_by = async |place: StateSource, tick| {
        let found = place.newest_by(founding, tick).await;
        found.inspect_err(|error| println!("One source's states are left out: {error}.")).ok()?
    };
    let since = since.into_iter().filter(|&since| since > Tick(0));
    let asks = since.flat_map(|tick| source.state_sources().into_iter().map(move |it| (it, tick)));
    let states = source.block_on(join_all(asks.map(|(place, tick)| newest_by(place, tick))));
    let mut states = Vec::from_iter(states.into_iter().flatten().rev().map(|state| (state, 1)));
    loop {
        states.sort_by_key(|(state, _)| state.certified.tick());
        let Some((state, try_count)) = states.pop() else { break };
        let header = state.certified.header;
        hollowmere_state::discard(&Folder::open(folder)?)?;
        // Before the state, so that no later run takes it for one that was replayed.
        fs::write(&note, encode(&header))?;
        [&note, &folder.with_file_name("")]
            .iter()
            .try_for_each(|it| fs::File::open(it)?.sync_all())?;
        let parts = (0..state.part_count).map(|number| {
            progress(number.into(), state.part_count.into());
            source.block_on(state.part(founding, number)).map_err(io::Error::other)
        });
        match import(parts, &state.certified, Arc::new(Folder::open(folder)?), threads) {
            Ok(()) => return Ok(Some(header)),
            Err(error) => println!("A state of tick {} is of no use: {error}.", header.tick),
        }
        if try_count < TRIES_MAX {
            let earlier = source.block_on(newest_by(state.source, header.tick.saturating_sub(1)));
            states.extend(earlier.map(|state| (state, try_count + 1)));
        }
    }
    if note.try_exists()? {
        hollowmere_state::discard(&Folder::open(folder)?)?;
        fs::remove_file(note)?;
    }
    Ok(None)
}
