//! One process of bots, which on many machines also judges its own records.

use anyhow::Result;

use crate::{bots, check};

/// Plays one shard of a workload's bots against running witnesses. Shard 0 also observes.
#[derive(clap::Args)]
pub struct Shard {
    #[command(flatten)]
    bots: bots::Args,
    /// Afterwards, fetch the history from the witnesses and write this shard's verdict.
    #[arg(long)]
    judge: bool,
}

impl Shard {
    pub fn run(&self) -> Result<()> {
        let bots::Args { dir, shard, addresses, .. } = &self.bots;
        let (plan, files) = bots::run(&self.bots)?;
        if self.judge {
            check::judge_shard(&plan, &files, addresses)?
                .write(&check::verdict_file(dir, *shard))?;
        }
        Ok(())
    }
}
