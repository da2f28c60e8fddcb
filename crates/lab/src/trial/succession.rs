//! What a trial's operators do to change the committee: each runs `hollowmere nominate`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::Result;
use hollowmere_protocol::Founding;

use super::{
    machine::{self, Owned},
    site::Layout,
    witness::{self, Place},
    world,
};
use crate::{
    run,
    schedule::{Resizing, Schedule, Succession},
    workload::Workload,
};

/// The command that each machine's operator has run, for each newcomer or change of size.
#[derive(Default)]
pub struct Nominations(BTreeMap<(usize, usize), Owned>);

impl Nominations {
    /// Runs the command for each of `voters` that can vote, unless it is running or has succeeded.
    pub fn cast(
        &mut self,
        workload: &Workload,
        layout: &Layout,
        (schedule, chain): (&Schedule, &Founding),
        voters: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let Some(Succession { seat, newcomer, .. }) = schedule.nominee(chain) else {
            self.0.clear();
            return Ok(());
        };
        let cards = chain.committees.newest().cards();
        for machine in voters {
            let place = Place { seat: schedule.log().seat_of(machine), machine };
            if cards[place.seat].name != world::witness_name(machine) {
                continue;
            }
            self.run((layout, schedule), place, newcomer, |command| {
                let card = write_card(workload, layout, machine, newcomer)?;
                let (address, url) = address_and_url(layout, Place { seat, machine: newcomer })?;
                command.args(["--seat", &cards[seat].name, "--address", &address, "--url", &url]);
                command.arg("--card").arg(card);
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The same for the next change of size.
    pub fn resize(
        &mut self,
        workload: &Workload,
        layout: &Layout,
        (schedule, chain): (&Schedule, &Founding),
        voters: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let seatings = &workload.seatings;
        let Some(Resizing { epoch, added, removed }) =
            schedule.resizing(seatings, chain, run::unix_ms())
        else {
            self.0.clear();
            return Ok(());
        };
        let place = |machine| Place { seat: machine, machine };
        for voter in voters.filter(|voter| seatings.of(epoch).contains(voter)) {
            self.run((layout, schedule), place(voter), epoch.0 as usize, |command| {
                command.args(
                    removed.iter().map(|&it| format!("--remove={}", world::witness_name(it))),
                );
                for &newcomer in &added {
                    let (card, name) = (
                        write_card(workload, layout, voter, newcomer)?,
                        world::witness_name(newcomer),
                    );
                    let (address, url) = address_and_url(layout, place(newcomer))?;
                    fs::write(
                        card.with_file_name(format!("{name}.address")),
                        format!("{name} {address} {url}"),
                    )?;
                    command.arg("--add").arg(card);
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn run(
        &mut self,
        (layout, schedule): (&Layout, &Schedule),
        voter: Place,
        subject: usize,
        add_choice: impl FnOnce(&mut Command) -> Result<()>,
    ) -> Result<()> {
        let conditions = schedule.conditions(voter.machine);
        let has_voted = match self.0.get_mut(&(voter.machine, subject)) {
            Some(command) => command.0.try_wait()?.is_none_or(|status| status.success()),
            None => false,
        };
        if !conditions.runs() || !conditions.cheats.is_empty() || has_voted {
            return Ok(());
        }
        let mut command = machine::this_program("shipped");
        add_choice(command.arg("nominate"))?;
        witness::add_settings(&mut command, layout, voter)?;
        let log = run::witness_folder(&layout.run, voter.machine).join("nominate.log");
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.0.insert(
            (voter.machine, subject),
            Owned(layout.placement_of(voter).spawn(&mut command)?),
        );
        Ok(())
    }
}

fn write_card(
    workload: &Workload,
    layout: &Layout,
    voter: usize,
    newcomer: usize,
) -> Result<PathBuf> {
    let path = run::witness_folder(&layout.run, voter).join(format!("card-of-{newcomer}.json"));
    run::write_json(&path, &world::key(workload, newcomer).card(&world::witness_name(newcomer)))?;
    Ok(path)
}

fn address_and_url(layout: &Layout, place: Place) -> Result<(String, String)> {
    let gateway = layout.gateway_of(place)?;
    let (host, port) = witness::split(&gateway)?;
    Ok((format!("{host}:{}", port + 1), format!("http://{gateway}")))
}
