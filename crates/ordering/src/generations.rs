//! Each generation of an epoch has its own log, so no vote or certificate of one is ever read in another.

use crate::{Error, engine::Journal, epochs};
use commonware_runtime::Storage;
use hollowmere_host::wal::Log;
use hollowmere_protocol::{Epoch, Generation, keys::WitnessKey};

pub fn log_name(epoch: Epoch, generation: Option<Generation>) -> String {
    let first = epochs::log_name(epoch);
    generation.map(|it| format!("{first}-reopened-{:.32}", it.id)).unwrap_or(first)
}

/// Begins a whole log. Only the process that has signed this generation's statement may call this,
/// since only that process knows that its key has not voted there.
pub async fn begin_generation(
    storage: &impl Storage,
    epoch: Epoch,
    generation: Generation,
    key: &WitnessKey,
) -> Result<(), Error> {
    // An earlier try may have been torn.
    delete_generation(storage, epoch, Some(generation)).await?;
    let name = log_name(epoch, Some(generation));
    Ok(Log::create(storage, &name, key.secret_number(), &Journal::first_entry()).await?)
}

pub async fn delete_generation(
    storage: &impl Storage,
    epoch: Epoch,
    generation: Option<Generation>,
) -> Result<(), Error> {
    Ok(Log::delete(storage, &log_name(epoch, generation)).await?)
}
