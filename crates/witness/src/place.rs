//! A run of the driver has judged only the folders that it began on, so it reads and writes no others: the
//! node holds the log and the state open, and each call to the archive holds the folder that was approved.
//!
//! So no check here keeps a file in its place. The checks notice that the operator has taken a folder away,
//! or put another in its place. A run ends if the log or the state is away. Without the archive it goes on,
//! and ends if another takes its place.

use crate::{
    Config,
    driver::{self, Error, Shared},
};
use commonware_macros::select;
use hollowmere_host::{Runtime, blocking};
use hollowmere_network::Asker;
use std::{
    convert::Infallible,
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::sync::Notify;

const INTERVAL: Duration = Duration::from_millis(500);

/// Fails, with a sentence for the operator, unless the log and the state are in their places.
pub type CheckPlace = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;
/// Tells the folder at the archive's path from any other by a number, and fails while its disk is not mounted.
pub type FindArchive = Arc<dyn Fn() -> io::Result<u128> + Send + Sync>;

pub(crate) async fn check(context: &impl Runtime, place: &Option<CheckPlace>) -> Result<(), Error> {
    let Some(check) = place.clone() else { return Ok(()) };
    blocking(context, move || check()).await?.map_err(Error::Place)
}

/// Makes the archive fail while its disk is away. If `replaced` is given, also while another folder
/// than the first is there, which is then notified.
pub(crate) fn guard_archive(config: &mut Config, replaced: Option<Arc<Notify>>) {
    let (Some(find), first) = (config.find_archive.clone(), OnceLock::new()) else { return };
    config.history.archive = config.history.archive.guarded(move || {
        let found = find()?;
        let Some(replaced) = replaced.as_ref().filter(|_| found != *first.get_or_init(|| found))
        else {
            return Ok(found);
        };
        replaced.notify_one();
        Err(archive_replaced())
    });
}

fn archive_replaced() -> io::Error {
    io::Error::other("another folder has taken the archive's place")
}

pub(crate) async fn run_driver(
    context: impl Runtime,
    mut config: Config,
    asker: Option<Arc<Asker>>,
    shared: Shared,
) -> Result<Infallible, Error> {
    let (place, replaced) = (config.check_place.clone(), Arc::<Notify>::default());
    guard_archive(&mut config, Some(replaced.clone()));
    // An unoptimised build keeps many copies of a future on the stack, and this one is large.
    let run = move |context| Box::pin(driver::run(context, config, asker, shared));
    if place.is_none() {
        return run(context).await;
    }
    let clock = context.child("place");
    check(&clock, &place).await?;
    let watch = async {
        loop {
            clock.sleep(INTERVAL).await;
            check(&clock, &place).await?;
        }
    };
    select! {
        () = replaced.notified() => Err(Error::Place(archive_replaced())),
        ended = run(context) => ended,
        moved = watch => moved,
    }
}
