//! Files are opened by their paths, and missing folders are made. So a driver runs only while those paths
//! lead to the folders that its process has locked. Otherwise it would begin a second log beneath the
//! mount point of a disk that has dropped out, and never look at the first one again.

use crate::{
    Config,
    driver::{self, Error, Shared},
};
use commonware_macros::select;
use hollowmere_host::{Runtime, blocking};
use hollowmere_network::Asker;
use std::{convert::Infallible, io, sync::Arc, time::Duration};

const INTERVAL: Duration = Duration::from_millis(500);

/// Fails, with a sentence for the operator, unless the node's folders are in their places.
pub type CheckPlace = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

pub(crate) async fn check(context: &impl Runtime, place: &Option<CheckPlace>) -> Result<(), Error> {
    let Some(check) = place.clone() else { return Ok(()) };
    blocking(context, move || check()).await?.map_err(Error::Place)
}

pub(crate) async fn run_driver(
    context: impl Runtime,
    config: Config,
    asker: Option<Arc<Asker>>,
    shared: Shared,
) -> Result<Infallible, Error> {
    let place = config.check_place.clone();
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
        ended = run(context) => ended,
        moved = watch => moved,
    }
}
