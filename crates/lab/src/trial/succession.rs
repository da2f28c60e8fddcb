//! What a trial's operators do to give a seat to a newcomer: each runs `hollowmere nominate`.

use std::{collections::BTreeMap, fs::File, process::Stdio};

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
    schedule::{Schedule, Succession},
    workload::Workload,
};

/// The command that each machine's operator has run, for each newcomer.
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
            let (own_seat, conditions) =
                (schedule.log().seat_of(machine), schedule.conditions(machine));
            let may_vote = cards[own_seat].name == world::witness_name(machine)
                && conditions.runs()
                && conditions.cheats.is_empty();
            let has_voted = match self.0.get_mut(&(machine, newcomer)) {
                Some(command) => command.0.try_wait()?.is_none_or(|status| status.success()),
                None => false,
            };
            if !may_vote || has_voted {
                continue;
            }
            let records = run::witness_folder(&layout.run, machine);
            let card = records.join(format!("card-of-{newcomer}.json"));
            run::write_json(
                &card,
                &world::key(workload, newcomer).card(&world::witness_name(newcomer)),
            )?;
            let gateway = layout.gateway_of(Place { seat, machine: newcomer })?;
            let (host, port) = witness::split(&gateway)?;
            let mut command = machine::this_program("shipped");
            command.args(["nominate", "--seat", &cards[seat].name, "--card"]).arg(card);
            command.args([
                format!("--address={host}:{}", port + 1),
                format!("--url=http://{gateway}"),
            ]);
            witness::add_settings(&mut command, layout, Place { seat: own_seat, machine })?;
            let log =
                File::options().create(true).append(true).open(records.join("nominate.log"))?;
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.0.insert((machine, newcomer), Owned(command.spawn()?));
        }
        Ok(())
    }
}
