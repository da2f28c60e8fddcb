//! The world's modules of rules, as this node sees them.

use hollowmere_governance::{amendment::Schedule, chunks::ModuleName, modules::Shelves};
use hollowmere_protocol::Tick;
use hollowmere_sandbox::Library;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Modules {
    /// `None` if the rules in force are native.
    pub in_force: Option<ModuleName>,
    pub upload: Option<Upload>,
    /// Why the coming module will not take effect, once this node has found that out.
    pub flaw: Option<String>,
    /// Why this node could not compile the coming module.
    pub failure: Option<String>,
    /// The last amendment's module, if it proved invalid at its first tick.
    pub refused: Option<ModuleName>,
}

#[derive(Serialize, Deserialize)]
pub struct Upload {
    pub module: ModuleName,
    pub since: Tick,
    pub received_bytes: u32,
    /// The founding module is in force already, and goes into history for replays.
    pub is_founding: bool,
}

impl Modules {
    pub(super) fn of(
        shelves: &Shelves,
        schedule: &Schedule,
        tick: Tick,
        library: &Library,
    ) -> Self {
        let coming = shelves.coming(schedule, tick);
        let flaw = coming.and_then(|it| library.flaw_of(it.module()?, it.amendment.version));
        Self {
            in_force: shelves.module_at(schedule, tick),
            upload: shelves.upload.map(|upload| Upload {
                module: upload.module,
                since: upload.opened,
                received_bytes: upload.received_bytes,
                is_founding: shelves.is_uploading_founding_module(),
            }),
            flaw: flaw.map(|flaw| flaw.to_string()),
            failure: coming.and_then(|it| library.failure_of(it.module()?)).map(String::from),
            refused: shelves.refused,
        }
    }

    /// For the operator.
    pub fn sentences(&self) -> impl Iterator<Item = String> {
        let upload = self.upload.as_ref().map(|upload| {
            let Upload { module: ModuleName { hash, length }, since, received_bytes, .. } = upload;
            let progress = format!("{hash:.16} has {received_bytes} of {length} bytes");
            match upload.is_founding {
                true => format!("{progress} in history, where a replay needs it"),
                false => format!(
                    "{progress} uploaded since tick {since}; only a witness whose operator has run \
                     `amend --module` sends it"
                ),
            }
        });
        let flaw = self.flaw.as_ref().map(|flaw| {
            format!("THE ADOPTED ONE WILL NOT TAKE EFFECT: {}", flaw.replace(char::is_control, " "))
        });
        let refused =
            self.refused.map(|it| format!("{:.16} was invalid, so the old rules stayed", it.hash));
        let failure = self.failure.as_ref().map(|why| {
            format!("THIS NODE MAY STOP AT THE ADOPTED ONE'S FIRST TICK: {why}; mend that, and restart it")
        });
        [upload, flaw, failure, refused].into_iter().flatten()
    }
}
