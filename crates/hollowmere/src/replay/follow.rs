//! Keeps a replay at the world's newest tick. Sources that are away cost time, and only a bad tick or a disk ends it.

use std::{convert::Infallible, sync::Arc, thread::sleep, time::Duration};

use hollowmere_protocol::{Founding, Tick, TickRecord};
use hollowmere_state::Executed;

use super::{
    Export, Replay, Source,
    source::{Silent, Unavailable},
};

/// Between two rounds. Each writes the newest files of an export again.
const PAUSE: Duration = Duration::from_secs(2);

impl Source {
    /// As [`Self::open`], but waits for sources that are away, as after a reboot of their machine and this one.
    pub fn open_to_follow(founding: &Arc<Founding>, locations: &[String]) -> anyhow::Result<Self> {
        let mut has_said = false;
        loop {
            match Self::open(founding, locations) {
                Err(error) if error.is::<Silent>() => {
                    if !std::mem::replace(&mut has_said, true) {
                        eprintln!("Waiting: {error}.");
                    }
                    sleep(PAUSE);
                }
                opened => return opened,
            }
        }
    }
}

impl Replay {
    /// As [`Self::run`], without an end. Calls `each_round` whenever all ticks that the source has shown are replayed and readable.
    pub fn follow(
        &mut self,
        source: &mut Source,
        mut each: impl FnMut(&TickRecord, &Executed),
        mut each_round: impl FnMut(&Self),
    ) -> anyhow::Result<Infallible> {
        let mut stalled_after: Option<Tick> = None;
        loop {
            let has_answer = source.refresh()?;
            let (newest, mut trouble) = (source.newest(), None);
            if newest > self.certified.tick() {
                match self.run(source, newest, &mut each) {
                    Ok(()) => each_round(self),
                    Err(error) if error.is::<Unavailable>() => {
                        // The export may have failed too, which would otherwise go unsaid.
                        self.export.as_ref().map_or(Ok(()), Export::check)?;
                        trouble = Some(format!("{error:#}"));
                    }
                    Err(error) => return Err(error),
                }
            }
            let trouble = trouble.or((!has_answer).then(|| "no source answers".into()));
            match (trouble, stalled_after, self.certified.tick()) {
                (Some(trouble), None, tick) => {
                    eprintln!("Waiting after tick {tick}: {trouble}.");
                    stalled_after = Some(tick);
                }
                (None, Some(before), tick) if tick > before => {
                    eprintln!("Following again, at tick {tick}.");
                    stalled_after = None;
                }
                _ => {}
            }
            sleep(PAUSE);
        }
    }
}
