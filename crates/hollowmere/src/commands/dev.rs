//! `hollowmere dev`: runs a small world, or gives an order to the one that is running.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::{
    Program,
    dev::{
        self,
        controls::{Order, View},
    },
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    control: Option<Control>,
    /// The world's folder.
    #[arg(long, global = true, default_value = "dev-world", value_name = "FOLDER")]
    dir: PathBuf,
    /// The page's port; 0 takes any free one.
    #[arg(long, default_value_t = 7700)]
    port: u16,
    #[command(flatten)]
    options: dev::Options,
}

#[derive(clap::Subcommand)]
enum Control {
    /// Kill witnesses of the running world, by number.
    Stop {
        #[arg(required = true)]
        witnesses: Vec<usize>,
    },
    /// Start them again.
    Start {
        #[arg(required = true)]
        witnesses: Vec<usize>,
    },
    /// Split the network into sides, such as `0,1 2,3`.
    Split {
        #[arg(required = true, value_parser = parse_side)]
        sides: Vec<std::vec::Vec<usize>>,
    },
    /// End the split.
    Heal,
}

fn parse_side(text: &str) -> Result<Vec<usize>, std::num::ParseIntError> {
    text.split(',').map(str::parse).collect()
}

pub async fn run(program: Program, args: Args) -> anyhow::Result<()> {
    let (verb, order) = match args.control {
        None => return dev::run(program, &args.dir, args.port, &args.options).await,
        Some(Control::Stop { witnesses }) => ("stop", Order { witnesses, ..Order::default() }),
        Some(Control::Start { witnesses }) => ("start", Order { witnesses, ..Order::default() }),
        Some(Control::Split { sides }) => ("split", Order { sides, ..Order::default() }),
        Some(Control::Heal) => ("heal", Order::default()),
    };
    for witness in send(&args.dir, verb, &order).await?.witnesses {
        let state = if witness.running { "running" } else { "stopped" };
        println!("{:<12}{state}  side {}  {}", witness.name, witness.side, witness.url);
    }
    Ok(())
}

async fn send(folder: &Path, verb: &str, order: &Order) -> anyhow::Result<View> {
    let absent = || {
        let folder = folder.display();
        format!(
            "no dev world is running in {folder}; start one with `hollowmere dev`, or pass its --dir"
        )
    };
    let address = std::fs::read_to_string(folder.join(dev::ADDRESS_FILE)).with_context(absent)?;
    let request = super::local_http()?.post(format!("{address}dev/{verb}")).json(order);
    let response = request.send().await.with_context(absent)?;
    ensure!(response.status().is_success(), "{}", response.text().await?);
    Ok(response.json().await?)
}
