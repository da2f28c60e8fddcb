//! `hollowmere relay`: serves a witness's players without its key or its state.

use super::{block_on, witness::stdin_closed};
use crate::{Program, node::config, relay::RelayNode};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: config::Args,
    /// Stop when standard input closes, so as not to outlive the program that started it.
    #[arg(long, help_heading = "Options")]
    until_stdin_closes: bool,
}

pub fn run(program: Program, Args { config, until_stdin_closes }: Args) -> anyhow::Result<()> {
    crate::process::prepare()?;
    let node = RelayNode::open(program, config.load()?)?;
    block_on(async {
        tokio::select! {
            stopped = node.serve(Box::new(node.relay.feed()), node.relay.clone()) => stopped,
            () = stdin_closed(), if until_stdin_closes => Ok(()),
        }
    })
}
