//! The threads for [work of the lowest priority](hollowmere_host::Tasks::at_leisure).

use hollowmere_host::Leisure;
use hollowmere_state::Threads;

pub fn on(threads: &Threads) -> Leisure {
    let threads = threads.clone();
    Box::new(move |job| threads.spawn(job))
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, tokio as runtime};
    use hollowmere_host::Tasks;
    use std::{sync::mpsc, time::Duration};
    use tokio::sync::oneshot;

    #[test]
    fn a_stop_does_not_wait_for_work_at_leisure() {
        let home = tempfile::tempdir().unwrap();
        let ((begin, begun), (release, released)) = (oneshot::channel(), mpsc::channel());
        // The limit only keeps a hung test from hanging for ever.
        let starved = move || (begin.send(()), released.recv_timeout(Duration::from_secs(120)));
        let config = runtime::Config::new().with_storage_directory(home.path());
        runtime::Runner::new(config).start(async |context| {
            let (tasks, leisure) = (Tasks::new(context), on(&Threads::new(1)));
            commonware_macros::select! {
                _ = tasks.at_leisure(leisure, starved) => {},
                _ = begun => {},
            }
        });
        assert!(release.send(()).is_ok(), "the runtime ended only after the work");
    }
}
