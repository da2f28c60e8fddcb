//! Operators who vote for one module after another, whatever else happens, and the seeds that have them.

use std::sync::LazyLock;

use hollowmere_governance::{
    amendment::{Amendment, Schedule},
    chunks::ModuleName,
    modules::Shelves,
    proposal::{Proposal, Source},
};
use hollowmere_protocol::{Founding, Tick};
use hollowmere_rules::{MODULE, VERSION_MODULE};
use hollowmere_state::World;

/// This seed plus `n` is the seed `n` in a world that goes from native rules to modules.
pub const FIRST_WITH_MODULES: u64 = 5 * super::FIRST_NEWLY_FOUNDED;
/// This seed plus `n` is the same in a world that is founded on a module.
pub const FIRST_FOUNDED_ON_A_MODULE: u64 = FIRST_WITH_MODULES + super::FIRST_NEWLY_FOUNDED;
pub const NOTICE_TICKS: u32 = 2;
/// Votes name a multiple of this, so that operators who look at different moments agree.
const ROUND_TICKS: u64 = 10;
/// A light seed's own cap would make one upload last for the whole run.
const TICK_WORK: u32 = 24_000;

/// Two editions of Hollowmere, and a module that is cut short.
static MODULES: LazyLock<[(ModuleName, Vec<u8>); 3]> = LazyLock::new(|| {
    let edition = |mark| [MODULE, &[0, 2, 1, mark]].concat();
    [edition(b'a'), edition(b'b'), MODULE[..3_000].into()]
        .map(|wasm| (ModuleName::of(&wasm).expect("it is not too long"), wasm))
});

pub fn draw(seed: u64) -> String {
    let text = super::draw(seed % super::FIRST_NEWLY_FOUNDED);
    let keeps_cap = ["tick_work", "flood", "hoard", "stuff"].iter().any(|it| text.contains(it));
    let cap = (!keeps_cap).then(|| format!("tick_work = {TICK_WORK}"));
    let rules = (seed >= FIRST_FOUNDED_ON_A_MODULE).then(|| "rules = 'module'".into());
    let world = cap.into_iter().chain(rules).map(|line| ("world", line));
    world.chain([("simulator", "adopts_modules = true".into())]).fold(
        text,
        |text, (table, line)| {
            text.replace(&format!("\n[{table}]\n"), &format!("\n[{table}]\n{line}\n"))
                .replace(&format!("\n{table} = {{ "), &format!("\n{table} = {{ {line}, "))
        },
    )
}

/// A third of the operators never give their witness the file.
pub fn offered(machine: usize, module: ModuleName) -> Option<Vec<u8>> {
    let found = MODULES.iter().find(|it| it.0 == module && !machine.is_multiple_of(3));
    found.map(|it| it.1.clone())
}

/// What operators vote for after `world`: the first edition, the invalid module, the second, and so on.
/// Each raises the version while it can, so that a witness which ran the wrong one would differ.
pub fn next_proposal(world: &World, founding: &Founding) -> Option<Proposal> {
    let (tick, schedule, shelves) =
        (world.tick(), Schedule::of(world, founding), Shelves::of(world));
    schedule.coming(tick).is_none().then_some(())?;
    let [first, second, invalid] = MODULES.each_ref().map(|it| it.0);
    let module = match shelves.module_at(&schedule, tick) {
        Some(module) if module == first && shelves.refused.is_none() => invalid,
        Some(module) if module == first => second,
        _ => first,
    };
    let earliest = tick.0 + u64::from(NOTICE_TICKS) + ROUND_TICKS / 2;
    let first_tick = Tick(earliest.next_multiple_of(ROUND_TICKS));
    let version = VERSION_MODULE.min(schedule.version_at(tick) + 1);
    let amendment = Amendment { version, first_tick, tick_work: 0 };
    Some(Proposal { amendment, source: Some(Source::Module(module)) })
}
