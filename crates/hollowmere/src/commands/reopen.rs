//! `hollowmere reopen`: the steps by which operators resume a world that cannot resume by itself.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, bail, ensure};
use hollowmere_protocol::{Certificate, Epoch, Founding, Hash, Tick, encode, keys::WitnessKey};
use hollowmere_witness::{
    PhaseLabel,
    reopening::{self, Accepted, Command, Draft},
};
use serde_json::Value;

use super::{
    advice::{self, flags, list},
    status,
};
use crate::{
    admin::{Reopen, Report},
    chain, files,
    node::{Identity, config, folder::Mounts},
};

#[derive(clap::Subcommand)]
pub enum Step {
    /// Step 1: make this witness sign nothing more. Run it again to begin a new round.
    Stop {
        /// Give up the uncertified ticks that this witness attested and nobody can supply, and
        /// whatever it cannot read. It is then not counted. With the tick that `status` names, also
        /// give up the certified ticks up to that one, which forks the world for whoever saw them.
        #[arg(long, value_name = "TICK")]
        waive: Option<Option<u64>>,
        #[command(flatten)]
        config: config::Args,
    },
    /// Show this witness a certificate, which no draft may then leave out.
    Show {
        /// A tick as GET /v1/ticks/… gives it, or as `verify --save` writes it.
        file: PathBuf,
        #[command(flatten)]
        config: config::Args,
    },
    /// Step 2: print the statement that the stopped witnesses would sign, and its hash.
    Draft {
        /// Leave these witnesses out.
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        without: Vec<String>,
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        config: config::Args,
    },
    /// Step 3: let this witness sign the draft that all its members' operators have agreed on.
    Approve {
        /// The draft's whole hash.
        hash: Hash,
        /// Accept that fewer than a quorum are counted, so that fewer cheats can fork the world.
        #[arg(long)]
        risk_a_fork: bool,
        /// Accept that at most a third are counted, so that it can fork although nobody cheats.
        #[arg(long, requires = "risk_a_fork")]
        even_without_cheats: bool,
        /// Accept that history keeps the holes that the draft names.
        #[arg(long)]
        give_up_ticks: bool,
        #[command(flatten)]
        config: config::Args,
    },
    /// Take the stop back, if this witness has neither signed nor restarted since.
    Cancel(config::Args),
    /// Say that the folders which `status` names are lost for good, and not just unmounted or unreadable.
    GiveUpFolders(config::Args),
}

pub async fn run(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Stop { waive, config } => Witness::of(config)?.stop(waive).await,
        Step::Show { file, config } => {
            let json: Value = files::read_json(&file, "JSON")?;
            let certificate = json.get("certificate").unwrap_or(&json).clone();
            let certificate: Certificate = serde_json::from_value(certificate)
                .with_context(|| format!("{} holds no tick's certificate", file.display()))?;
            let witness = Witness::of(config)?;
            chain::verify_enclosed(&witness.founding, &json)
                .with_context(|| file.display().to_string())?;
            witness.show(certificate).await
        }
        Step::Draft { without, json, config } => Witness::of(config)?.draft(&without, json).await,
        Step::Approve { hash, risk_a_fork, even_without_cheats, give_up_ticks, config } => {
            let accepted = Accepted {
                fork: risk_a_fork,
                fork_without_cheats: even_without_cheats,
                holes: give_up_ticks,
            };
            Witness::of(config)?.approve(hash, accepted).await
        }
        Step::Cancel(config) => {
            Witness::of(config)?.order(Command::Cancel).await?;
            println!("The stop is cancelled.");
            Ok(())
        }
        Step::GiveUpFolders(config) => {
            let config = config.load()?;
            // A node that waits for a disk takes no orders, and may not be running at all.
            let disks = Mounts::give_up(&config).context("cannot give up a disk")?;
            for (point, is_replaced) in &disks {
                match is_replaced {
                    true => {
                        println!("The disk that is at {} now is expected there.", point.display())
                    }
                    false => println!("No disk is expected at {} any more.", point.display()),
                }
            }
            if disks.is_empty() {
                Witness::with(config)?.order(Command::GiveUpFolders).await?;
            }
            println!("That is given up. `hollowmere status` names any next step.");
            Ok(())
        }
    }
}

/// The one on this machine.
struct Witness {
    founding: Founding,
    key: WitnessKey,
    url: String,
}

impl Witness {
    fn of(config: config::Args) -> anyhow::Result<Self> {
        Self::with(config.load()?)
    }

    fn with(config: config::Config) -> anyhow::Result<Self> {
        let founding = files::read_founding(&config.founding)?;
        let Identity { key, .. } =
            Identity::load(&config, &founding)?.context("a reopening needs your `key`")?;
        Ok(Self { founding, key, url: config::local_url(config.listen_admin) })
    }

    async fn report(&self) -> anyhow::Result<Report> {
        status::fetch(&self.url).await
    }

    async fn order(&self, command: Command) -> anyhow::Result<()> {
        let challenge = self.report().await?.reopening.challenge;
        let order = Reopen::sign(&self.founding, &self.key, challenge, command);
        let request = super::local_http()?.post(format!("{}/reopen", self.url));
        let answer = request.json(&order).send().await?;
        ensure!(answer.status().is_success(), "the witness refused: {}", answer.text().await?);
        Ok(())
    }

    async fn stop(&self, waive: Option<Option<u64>>) -> anyhow::Result<()> {
        let stop = match waive {
            Some(Some(tick)) => Command::Waive(Tick(tick)),
            _ => Command::Stop { waive: waive.is_some() },
        };
        let Report { status, due, quorum, .. } = self.report().await?;
        ensure!(
            status.phase != PhaseLabel::Signing || due.since(status.saved) > 2,
            "the world is moving, so it needs no reopening"
        );
        self.order(stop.clone()).await?;
        for _ in 0..300 {
            // A witness whose disk was full starts afresh once it has room, and is silent meanwhile.
            if let Ok(Report { own_name, reopening, .. }) = self.report().await {
                if own_name.is_some_and(|name| reopening.stopped.contains(&name)) {
                    println!(
                        "This witness has stopped. Once {quorum} have, run `hollowmere reopen draft`."
                    );
                    return Ok(());
                }
                if reopening.step == reopening::Step::Running {
                    // A refusal ends when the new process has read its log folder.
                    let _ = self.order(stop.clone()).await;
                }
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("the witness has not confirmed the stop within 30 s; see its log, and try again")
    }

    async fn show(&self, certificate: Certificate) -> anyhow::Result<()> {
        let tick = certificate.header.tick;
        for handover in self.founding.committees.handovers_after(Epoch(0)) {
            self.order(Command::ShowHandover(encode(&handover))).await?;
        }
        self.order(Command::Show(Box::new(certificate))).await?;
        for _ in 0..300 {
            if self.report().await?.reopening.kept >= tick {
                println!("This witness signs nothing that leaves out tick {tick}.");
                return Ok(());
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        bail!("the witness has not saved the certificate within 30 s; see its log, and try again")
    }

    async fn draft(&self, without: &[String], as_json: bool) -> anyhow::Result<()> {
        let committee =
            self.founding.committees.at(self.report().await?.reopening.certified.next());
        let seat_of = |name: &String| {
            let mut seats = committee.witness_ids().zip(committee.cards());
            let seat = seats.find(|(_, card)| card.name == *name).map(|(seat, _)| seat);
            seat.with_context(|| format!("no witness is called {name:?}"))
        };
        self.order(Command::Without(without.iter().map(seat_of).collect::<Result<_, _>>()?))
            .await?;
        let report = self.report().await?;
        let next = advice::next_step(&report).unwrap_or_else(|| "the world is moving".into());
        let draft = report.reopening.draft.with_context(|| format!("there is no draft: {next}"))?;
        if as_json {
            println!("{}", serde_json::to_string_pretty(&draft)?);
        } else {
            println!("{}next     {next}", describe(&draft));
        }
        Ok(())
    }

    async fn approve(&self, hash: Hash, accepted: Accepted) -> anyhow::Result<()> {
        if let Some(draft) = self.report().await?.reopening.draft.filter(|it| it.hash == hash) {
            ensure!(
                accepted.covers(draft.needs),
                "this draft has risks, and a fork does not mend.\n{}Read docs/reopening.md. To go on \
                 all the same, add{}",
                describe(&draft),
                flags(draft.needs)
            );
        }
        self.order(Command::Approve { hash, accepted }).await?;
        println!(
            "Your witness now checks the draft against its own disks, and signs it if they agree. \
             The world goes on once every member has signed. Do not restart this witness until \
             then. `hollowmere status` says whether it has signed, and whom it waits for."
        );
        Ok(())
    }
}

fn describe(draft: &Draft) -> String {
    let Draft { hash, base, base_hash, counted, needs, .. } = draft;
    let mut text = format!("draft    {hash}\n");
    text += &format!("members  {}\n", list(&draft.members));
    text += &format!("base     tick {base}, {base_hash}\n");
    text += &format!("         whose state is with {}\n", list(&draft.base_holders));
    text += &format!("counted  {counted} of {} members\n", draft.members.len());
    if needs.fork_without_cheats {
        text += "risk     if anybody holds a certificate of a later tick, this forks the world\n";
    } else if needs.fork {
        let cheats = draft.cheats_to_fork;
        text += &format!("risk     this can fork the world if {cheats} or more members cheat\n");
    }
    if needs.holes {
        let run = |run: &[Tick]| match run {
            [first, .., last] => format!("{first} to {last}"),
            _ => run[0].to_string(),
        };
        let runs = Vec::from_iter(draft.holes.chunk_by(|one, next| one.next() == *next).map(run));
        text +=
            &format!("holes    no member has the records of these ticks: {}\n", runs.join(", "));
    }
    text
}
