//! A world for a game's unit tests. The `hollowmere` program runs it, so the tests need not compile the engine.

use crate::Project;
use hollowmere_game::{Area, EntityId, WorldParams};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    cell::RefCell,
    env,
    ffi::OsStr,
    io::{BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
    process::{Child, ChildStdout, Command, Stdio},
    sync::LazyLock,
};

/// The module of the package under test.
static MODULE: LazyLock<Result<PathBuf, String>> = LazyLock::new(|| {
    let folder = env::var_os("CARGO_MANIFEST_DIR").unwrap_or(".".into());
    Project::open(folder.as_ref()).and_then(|it| it.build()).map_err(|error| error.to_string())
});

/// A game's module on the executor that witnesses use, with its fuel, budgets and limits, in memory.
///
/// The program is `hollowmere` on the path, or what the variable `HOLLOWMERE` names. Each method panics
/// if it is misused.
pub struct TestWorld {
    program: RefCell<(Child, BufReader<ChildStdout>)>,
    shape: WorldParams,
}

/// A bug that the rules met in one call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub tick: u64,
    /// The citizen who acted, or the entity for which the rules were called.
    pub entity: EntityId,
    /// Such as `citizen 7's action 3 (verb 00ff)`.
    pub call: String,
    pub cause: String,
}

/// A line of JSON for `hollowmere test-world`, which answers with one. The first is `Found`, and each
/// other is the method of that name.
#[doc(hidden)]
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Without a version, the newest.
    Found(WorldParams, String, Option<u32>),
    KeyOf(String),
    Join(String),
    ActAsGuest(EntityId, Vec<u8>),
    ActTogether(Vec<(EntityId, Vec<u8>)>),
    Pass(u64),
    Tick,
    BeginVersion(u32),
    Record(EntityId),
    Body(EntityId),
    Page(EntityId, u32),
    AreaOf(EntityId),
    InArea(Area),
    Faults,
    FuelPercent,
}

impl TestWorld {
    /// Builds the package under test, and founds a world on its newest rules, with 3 x 3 areas,
    /// 16 founding citizens and 2,000 entities.
    #[expect(clippy::new_without_default, reason = "it builds a module and starts a process")]
    pub fn new() -> Self {
        Self::of_this_package(WorldParams::derive(1, 16, 2_000, 0), "", None)
    }

    /// `params` are the game's own, and `version` is that of its rules.
    pub fn founded(shape: WorldParams, params: &str, version: u32) -> Self {
        Self::of_this_package(shape, params, Some(version))
    }

    fn of_this_package(shape: WorldParams, params: &str, version: Option<u32>) -> Self {
        let module = MODULE.as_ref().unwrap_or_else(|error| panic!("{error}"));
        let program = env::var_os("HOLLOWMERE").unwrap_or("hollowmere".into());
        Self::run_by(&program, module, shape, params, version)
    }

    /// Any module, in any copy of the program. Without a version, the world has the newest.
    pub fn run_by(
        program: &OsStr,
        module: &Path,
        shape: WorldParams,
        params: &str,
        version: Option<u32>,
    ) -> Self {
        let mut command = Command::new(program);
        command.arg("test-world").arg(module);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = child.spawn().unwrap_or_else(|error| {
            panic!("cannot run {program:?}: {error}. Put it on the path, or name it in HOLLOWMERE")
        });
        let answers = BufReader::new(child.stdout.take().expect("it was piped"));
        let world = Self { program: RefCell::new((child, answers)), shape };
        world.ask::<()>(Request::Found(shape, params.into(), version));
        world
    }

    pub fn params(&self) -> &WorldParams {
        &self.shape
    }

    /// The public key with which this name [joins](Self::join).
    pub fn key_of(&self, name: &str) -> [u8; 32] {
        self.ask(Request::KeyOf(name.into()))
    }

    /// Runs a tick with a join for the first vacant slot. `None` if it was refused.
    pub fn join(&mut self, name: &str) -> Option<EntityId> {
        self.ask(Request::Join(name.into()))
    }

    /// Runs a tick with one action, signed by an owner's key, and returns its outcome.
    pub fn act(&mut self, citizen: EntityId, verb: &[u8]) -> Vec<u8> {
        self.act_together(&[(citizen, verb)]).remove(0)
    }

    /// The same with a guest key. The citizen's first such action takes one more tick, to add that key.
    pub fn act_as_guest(&mut self, citizen: EntityId, verb: &[u8]) -> Vec<u8> {
        self.ask(Request::ActAsGuest(citizen, verb.into()))
    }

    /// Runs them in one tick, in an order of citizens drawn by lot. Returns the outcome of each.
    pub fn act_together(&mut self, actions: &[(EntityId, impl AsRef<[u8]>)]) -> Vec<Vec<u8>> {
        let actions = actions.iter().map(|(citizen, verb)| (*citizen, verb.as_ref().into()));
        self.ask(Request::ActTogether(actions.collect()))
    }

    /// Runs so many ticks without actions.
    pub fn pass(&mut self, ticks: u64) {
        self.ask(Request::Pass(ticks))
    }

    /// The number of the last tick.
    pub fn tick(&self) -> u64 {
        self.ask(Request::Tick)
    }

    /// Makes this the version of the rules from the next tick on, as an amendment would.
    pub fn begin_version(&mut self, version: u32) {
        self.ask(Request::BeginVersion(version))
    }

    /// `None` if the id is vacant. [`hollowmere_game::Entity::of_record`] opens it.
    pub fn record(&self, id: EntityId) -> Option<Vec<u8>> {
        self.ask(Request::Record(id))
    }

    pub fn body(&self, id: EntityId) -> Option<Vec<u8>> {
        self.ask(Request::Body(id))
    }

    pub fn page(&self, id: EntityId, number: u32) -> Option<Vec<u8>> {
        self.ask(Request::Page(id, number))
    }

    pub fn area_of(&self, id: EntityId) -> Option<Area> {
        self.ask(Request::AreaOf(id))
    }

    /// The entities that are visible there, by rising id.
    pub fn in_area(&self, area: Area) -> Vec<EntityId> {
        self.ask(Request::InArea(area))
    }

    /// The panics, overspent budgets and bad writes so far: up to 16 of each tick.
    pub fn faults(&self) -> Vec<Fault> {
        self.ask(Request::Faults)
    }

    /// The most fuel that one action or join has used so far, in percent of what its price gives it.
    /// Above 100 an action needs a second try, which a flood can deny it, and a join is refused.
    pub fn fuel_percent(&self) -> u64 {
        self.ask(Request::FuelPercent)
    }

    fn ask<T: DeserializeOwned>(&self, request: Request) -> T {
        let (child, answers) = &mut *self.program.borrow_mut();
        let line = serde_json::to_string(&request).expect("every request is JSON") + "\n";
        let (requests, mut answer) = (child.stdin.as_mut().expect("it was piped"), String::new());
        // If either fails, the program has ended, and says why.
        let _ = requests.write_all(line.as_bytes()).and_then(|()| answers.read_line(&mut answer));
        serde_json::from_str(&answer).unwrap_or_else(|_| {
            drop(child.stdin.take());
            let _ = child.stderr.as_mut().expect("it was piped").read_to_string(&mut answer);
            panic!("{request:?} failed: {}", answer.trim())
        })
    }
}

impl Drop for TestWorld {
    /// Waiting closes the program's input, which ends it.
    fn drop(&mut self) {
        let _ = self.program.get_mut().0.wait();
    }
}
