//! The citizen file is written only once the new key is an owner's. Until then the key waits in a draft, from
//! which a later run goes on.

use super::{
    guardians::{self, fingerprint, list, span},
    social::{self, Who},
};
use crate::{
    files,
    playing::{
        self, CitizenFile, Visit,
        turn::{self, Turn},
    },
};
use anyhow::{Context, bail, ensure};
use hollowmere_client::{
    Follow,
    recovery::{self, Guard, Guardians, Request},
};
use hollowmere_protocol::{EntityId, FoundingRecord, Tick, account::Account};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::path::Path;

const NO_GUARDIANS: &str = "an owner has removed the guardians, so nobody can approve this request";

#[derive(clap::Args)]
pub struct Args {
    /// The handle or the id of the citizen whose keys you have lost.
    #[arg(value_parser = social::who)]
    citizen: Who,
    /// Print the request and how far it has come, and stop unless the delay is over.
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    playing: playing::Args,
}

/// No other command can read this as a citizen file.
#[derive(Serialize, Deserialize)]
struct Draft {
    unconfirmed: CitizenFile,
}

pub async fn run(Args { citizen, no_wait, playing }: Args) -> anyhow::Result<()> {
    let path = &playing.citizen_file;
    let _turn = Turn::take(path)?;
    let draft_path = turn::beside(path, "recovering");
    let draft = turn::is_there(&draft_path)?.then(|| files::read_json(&draft_path, "a recovery"));
    let draft = draft.transpose()?.map(|draft: Draft| draft.unconfirmed);
    // A run may have been killed between writing the citizen file and removing its draft.
    let is_written = draft.as_ref().is_some_and(|draft| draft.is_at(path));
    if !is_written && (turn::is_there(path)? || path.is_symlink()) {
        ensure!(
            draft.is_none(),
            "{} holds the key of your request, and needs the name {}: move that file away, keep it, \
             and run this again",
            draft_path.display(),
            path.display()
        );
        bail!("{} exists; name a new file with --as FILE", path.display());
    }
    let visit = playing.visit_as(draft.clone()).await?;
    let ward = social::id_of(&visit, &citizen).await?;
    ensure!(visit.founding.world.may_be_slot(ward), "{ward} is no citizen");
    let account = guardians::account(&visit, ward).await?;
    let account = account.with_context(|| format!("{ward} is no citizen"))?;
    let (tick, guard, open) = guardians::present(&visit, &account).await?;
    let mut own = match draft {
        Some(draft) => {
            let other = visit.citizen()?.citizen;
            ensure!(other == ward, "{} is the recovery of citizen {other}", draft_path.display());
            draft
        }
        None => begin(&visit, (ward, &account, &guard), path, &draft_path)?,
    };

    let request = Request { ward, key: own.key().public() };
    if !account.is_owner(&request.key) {
        ensure!(!coming(&guard).citizens.is_empty(), NO_GUARDIANS);
        let recovery = guard.recovery_of(&request.key);
        let asked = json!({ "request": request.to_string(), "recovery": recovery, "tick": tick, "open_ticks": open });
        playing.report(&asked, || {
            let (all, check) = (&coming(&guard).citizens, fingerprint(&request.key));
            format!(
                "Send this to your guardians ({}), and tell them by voice that it is yours:\n\n  \
                 hollowmere act approve-recovery {request}\n\nThe key begins {check}. Keep {}, which \
                 holds it. You can stop this command, and run it again later.",
                list(all),
                draft_path.display()
            )
        });
        if no_wait && recovery.and_then(|it| it.due).is_none_or(|due| open < due) {
            eprintln!("{}", progress(&visit, request, &guard, open).1);
            return Ok(());
        }
    }

    let mut player = visit.player(Follow::Citizen(ward), Some(own.key()));
    let mut told = None;
    let tell = |guard: &Guard, open| {
        let (stage, text) = progress(&visit, request, guard, open);
        if told.replace(stage) != Some(stage) {
            eprintln!("{text}");
        }
    };
    let seen = recovery::claim(&mut player, request.key, tell).await?;
    let account = playing::account(&seen).expect("the tick shows the new owner");
    ensure!(own.is_of(&account), "citizen {ward} has lapsed, and its number is a stranger's now");
    visit.remember_beside(path, seen.tick())?;
    if !is_written {
        own.safe_until = Some(account.safe_until(&visit.founding.world));
        own.create(path)?;
    }
    std::fs::remove_file(draft_path)?;
    playing.report(&json!({ "citizen": ward, "tick": seen.tick(), "file": path }), || {
        format!(
            "You are citizen {ward} again, and {} holds an owner's key.\nThe lost keys still work. \
             `look me` lists them, and `act revoke KEY` ends each.",
            path.display()
        )
    });
    Ok(())
}

/// The guardians that the citizen has, or is about to.
fn coming(guard: &Guard) -> &Guardians {
    guard.change.as_ref().map_or(&guard.guardians, |change| &change.to)
}

/// Saves a new key, before anybody hears of it.
fn begin(
    visit: &Visit,
    (ward, account, guard): (EntityId, &Account, &Guard),
    path: &Path,
    draft_path: &Path,
) -> anyhow::Result<CitizenFile> {
    ensure!(
        !coming(guard).citizens.is_empty(),
        "citizen {ward} has no guardians, so nobody can recover it"
    );
    let (urls, record) = (visit.remotes.urls().to_vec(), FoundingRecord::clone(&visit.founding));
    let mut unconfirmed = CitizenFile::new(ward, urls, record);
    unconfirmed.safe_until = Some(account.safe_until(&visit.founding.world));
    visit.remember_beside(path, Tick(0))?;
    let draft = Draft { unconfirmed };
    turn::create(draft_path, &draft)
        .with_context(|| format!("cannot create {}", draft_path.display()))?;
    Ok(draft.unconfirmed)
}

/// The count of approvals, which is `None` while none can be given, and that in words.
fn progress(visit: &Visit, request: Request, guard: &Guard, open: u64) -> (Option<usize>, String) {
    let left = |due: u64| span(&visit.founding, due.saturating_sub(open));
    if coming(guard).citizens.is_empty() {
        return (None, format!("Waiting, but {NO_GUARDIANS}."));
    }
    if let Some(change) = &guard.change {
        return (
            None,
            format!("New guardians take over in about {}. Ask them then.", left(change.due)),
        );
    }
    let recovery = guard.recovery_of(&request.key);
    let count = recovery.as_ref().map_or(0, |it| it.guardians.len());
    let text = match recovery.and_then(|it| it.due) {
        Some(due) => format!("Approved. Unless an owner cancels, wait about {}.", left(due)),
        None => format!("Approvals so far: {count} of {}.", guard.guardians.needed),
    };
    (Some(count), text)
}
