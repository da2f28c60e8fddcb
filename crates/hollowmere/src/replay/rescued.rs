//! Passing ticks whose records are destroyed, by the inputs that witnesses rescued.
//!
//! Such inputs come with no certificate. But the next record's header holds the state hash of the
//! tick before it, and that covers all earlier inputs. So they count only if they lead to that hash.

use super::Export;
use anyhow::{Context, anyhow, bail, ensure};
use hollowmere_governance::{counting::Counting, succession};
use hollowmere_protocol::{Founding, HandoverError, Header, Inputs, Tick};
use hollowmere_state::{Execute, World};

/// The inputs of consecutive ticks, in each version that the sources have. None is trusted.
#[derive(Default)]
pub struct Rescued(pub(super) Vec<Vec<Inputs>>);

impl Rescued {
    /// Executes the ticks between `base` and the certified header `next`, which are usually none.
    /// Returns the world and the header from which `next` goes on.
    pub(super) fn execute(
        &self,
        (founding, executor): (&Founding, &impl Execute),
        base: (World, Header),
        next: &Header,
        export: Option<&mut Export>,
    ) -> anyhow::Result<(World, Header)> {
        let (first, last) = (base.1.tick.next(), next.tick - 1);
        if first > last {
            return Ok(base);
        }
        let execute = |version: &Vec<Inputs>, switch_from, mut export: Option<&mut Export>| {
            let step = |parent, inputs| {
                execute_one(founding, executor, parent, inputs, switch_from, export.as_deref_mut())
            };
            version.iter().try_fold(base.clone(), step)
        };
        // Only the hash tells whether old builds have certified some of these ticks without a switch.
        let prove = |version| {
            let mut switch_from = first;
            loop {
                let (world, header) = execute(version, switch_from, None)?;
                if header.state_hash() == next.previous {
                    return Ok((version, switch_from, (world, header)));
                }
                match Counting::of(&world) {
                    Counting::Corrected { first_tick } if first_tick > switch_from => {
                        switch_from = first_tick;
                    }
                    _ => bail!("they do not give the hash that tick {} certifies", next.tick),
                }
            }
        };
        let none = Err(anyhow!("there are none"));
        let passed = self.0.iter().fold(none, |passed, it| passed.or_else(|_| prove(it)));
        let (version, switch_from, passed) = passed
            .with_context(|| format!("the rescued inputs of ticks {first} to {last} are bad"))?;
        // Only now are they known to be true.
        if export.is_some() {
            execute(version, switch_from, export)?;
        }
        eprintln!(
            "Ticks {first} to {last} have no record. Tick {} proves their rescued inputs.",
            next.tick
        );
        Ok(passed)
    }
}

/// No tick before `switch_from` switches the counting.
fn execute_one(
    founding: &Founding,
    executor: &impl Execute,
    (world, parent): (World, Header),
    inputs: &Inputs,
    switch_from: Tick,
    export: Option<&mut Export>,
) -> anyhow::Result<(World, Header)> {
    let tick = parent.tick.next();
    check_chain(founding, &world, &parent)?;
    ensure!(
        super::checked::are_signed(inputs.iter(), founding) && inputs.has_true_seed(founding, tick),
        "tick {tick} has a false signature"
    );
    let executed = executor.execute(&world, &parent, inputs)?;
    let executed =
        executed.unswitched.as_deref().filter(|_| tick < switch_from).unwrap_or(&executed);
    if let Some(export) = export {
        export.add_tick(inputs, executed)?;
    }
    Ok((executed.world.clone(), executed.header))
}

/// A seat that changes hands in the tick after `parent` must be the one that the state names. The
/// executor asserts this, and only a forged chain can make it false.
pub(super) fn check_chain(
    founding: &Founding,
    world: &World,
    parent: &Header,
) -> anyhow::Result<()> {
    let tick = parent.tick.next();
    let change = founding.committees.at(tick).change();
    if let Some(change) = change.filter(|change| change.first_tick == tick) {
        let is_stated = succession::newest_change(world).as_ref() == Some(change);
        ensure!(is_stated, HandoverError::TwoChains(change.epoch));
    }
    Ok(())
}
