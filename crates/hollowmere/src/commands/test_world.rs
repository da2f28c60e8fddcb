//! `hollowmere test-world`: runs the world of one `hollowmere_kit::TestWorld`, which starts this command.

use std::{
    io,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::{Context as _, bail, ensure};
use hollowmere_game::{Call, Context, Json, Subject};
use hollowmere_kit::{Fault, Request};
use hollowmere_sandbox::Module;
use hollowmere_solo::TestWorld;
use hollowmere_state::{
    CallLedger, Described, Discipline, Ending, Entry, Hint, Loader, Rulebook, Rules, World, fuel,
};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    module: PathBuf,
}

pub fn run(Args { module }: Args) -> anyhow::Result<()> {
    let wasm =
        std::fs::read(&module).with_context(|| format!("cannot read {}", module.display()))?;
    let rules = Gauged { module: Module::load(&wasm)?, fuel_percent: AtomicU64::new(0) };
    let rules: &'static Gauged = Box::leak(Box::new(rules));
    let mut requests = io::stdin().lines().map(|line| {
        serde_json::from_str(&line?)
            .context("this program and hollowmere-kit are of different versions")
    });
    let Some(Request::Found(shape, params, version)) = requests.next().transpose()? else {
        bail!("the first request must found a world");
    };
    let about = rules.module.about();
    let context = Context {
        params: &params,
        version: rules.check_version(version.unwrap_or(about.version_newest))?,
        ..Context::new(&shape)
    };
    let checked = shape.check().map_err(String::from).and_then(|()| rules.check(&context));
    checked.map_err(anyhow::Error::msg).context("the world cannot be founded")?;
    let mut world = TestWorld::on(Rulebook::Loader(rules), &about.name, context);
    println!("null");
    requests.try_for_each(|request| answer(&mut world, rules, request?).map(|it| println!("{it}")))
}

fn answer(world: &mut TestWorld, rules: &Gauged, request: Request) -> anyhow::Result<Json> {
    Ok(match request {
        Request::Found(..) => bail!("the world is founded already"),
        Request::KeyOf(name) => json!(TestWorld::key_of(&name)),
        Request::Join(name) => json!(world.join(&name)),
        Request::ActAsGuest(citizen, verb) => json!(world.act_as_guest(citizen, &verb)),
        Request::ActTogether(actions) => json!(world.act_together(&actions)),
        Request::Pass(ticks) => json!(world.pass(ticks)),
        Request::Tick => json!(world.tick()),
        Request::BeginVersion(version) => json!(world.begin_version(rules.check_version(version)?)),
        Request::Record(id) => json!(world.record(id)),
        Request::Body(id) => json!(world.body(id)),
        Request::Page(id, number) => json!(world.page(id, number)),
        Request::AreaOf(id) => json!(world.area_of(id)),
        Request::InArea(area) => json!(world.in_area(area)),
        Request::Faults => json!(Vec::from_iter(world.faults().iter().cloned().map(|it| {
            Fault { tick: it.tick.0, entity: it.entity, call: it.call, cause: it.cause }
        }))),
        Request::FuelPercent => json!(rules.fuel_percent.load(Ordering::Relaxed)),
    })
}

/// A module that notes how much of its own fuel the heaviest action has used.
#[derive(Debug)]
struct Gauged {
    module: Module,
    fuel_percent: AtomicU64,
}

impl Gauged {
    fn check_version(&self, version: u32) -> anyhow::Result<u32> {
        let newest = self.module.about().version_newest;
        ensure!((1..=newest).contains(&version), "the module has versions 1 to {newest}");
        Ok(version)
    }
}

impl Loader for Gauged {
    fn rules(&self, _: u32, _: Option<&World>) -> Option<&dyn Rules> {
        Some(self)
    }
}

impl Rules for Gauged {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        left: &mut u64,
    ) -> Ending {
        let given = *left;
        let ending = self.module.call(context, entry, ledger, left);
        // A call that fails leaves no fuel, however little it has used.
        if let Entry::Apply(call) | Entry::Join(call, _) = entry
            && !matches!(ending, Ending::Trapped(_))
        {
            let used = given - *left + u64::from(matches!(ending, Ending::OutOfFuel));
            let percent = (100 * used).div_ceil(u64::from(call.price()) * fuel::PER_UNIT);
            self.fuel_percent.fetch_max(percent, Ordering::Relaxed);
        }
        ending
    }

    fn hint(&self, context: &Context, calls: &[Call], hints: &mut [Hint]) {
        self.module.hint(context, calls, hints);
    }

    fn describe(&self, context: &Context, subject: Subject, units: u32) -> Described {
        self.module.describe(context, subject, units)
    }

    fn check(&self, context: &Context) -> Result<(), String> {
        self.module.check(context)
    }

    fn discipline(&self, version: u32) -> Discipline {
        self.module.discipline(version)
    }

    fn migrates(&self, version: u32) -> bool {
        self.module.migrates(version)
    }
}
