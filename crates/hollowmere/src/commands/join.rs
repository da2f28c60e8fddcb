//! The citizen file is written only once a receipt proves that our own join made the citizen. Until then the key
//! waits in a draft, from which a second run goes on.

use crate::{
    files,
    playing::{
        self, CitizenFile, Visit,
        turn::{self, Turn},
        words,
    },
};
use anyhow::{Context, bail, ensure};
use hollowmere_client::{Fate, Follow, JoinError, Newcomer, made_citizen};
use hollowmere_gateway::json;
use hollowmere_protocol::{Action, FoundingRecord, Tick, decode, encode};
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{fs, io, path::Path};

#[derive(clap::Args)]
pub struct Args {
    /// What others will call you.
    name: String,
    #[command(flatten)]
    playing: playing::Args,
}

/// No other command can read this as a citizen file.
#[derive(Serialize, Deserialize)]
struct Draft {
    #[serde(with = "hex")]
    join: Vec<u8>,
    unconfirmed: CitizenFile,
}

pub async fn run(Args { name, playing }: Args) -> anyhow::Result<()> {
    let path = &playing.citizen_file;
    let mut turn = Turn::take(path)?;
    let draft_path = turn::beside(path, "joining");
    let draft =
        turn::is_there(&draft_path)?.then(|| files::read_json::<Draft>(&draft_path, "a join"));
    let draft = draft.transpose()?;
    // A run may have been killed between writing the citizen file and removing its draft. Another key of
    // that citizen will not do: it may be a guest's, and the draft the last copy of the owner's.
    let is_written = draft.as_ref().is_some_and(|draft| draft.unconfirmed.is_at(path));
    ensure!(
        is_written || !(turn::is_there(path)? || path.is_symlink()),
        "{} exists; for another citizen, pass --as FILE",
        path.display()
    );
    let recovery = turn::beside(path, "recovering");
    ensure!(
        draft.is_some() || !turn::is_there(&recovery)?,
        "{} holds a recovery that will need this file's name; for another citizen, pass --as FILE",
        recovery.display()
    );
    let mut visit = playing.visit_as(draft.as_ref().map(|draft| draft.unconfirmed.clone())).await?;
    super::game::learn_rules(&mut visit).await;

    let earlier = match draft {
        Some(draft) => resume(&visit, draft, &draft_path).await?,
        None => None,
    };
    let (mut citizen, join, fate) = match earlier {
        Some(joined) => joined,
        // A new key could go nowhere.
        None if is_written => {
            bail!("{} exists; for another citizen, pass --as FILE", path.display())
        }
        None => draw(&visit, &name, path, &draft_path).await?,
    };
    visit.remember_beside(path, fate.tick())?;
    if !is_written {
        turn.reserve(&join)?;
        citizen.has_joined = true;
        citizen.create(path)?;
    }
    fs::remove_file(draft_path)?;

    let (id, fate) = (join.citizen, json::Fate::new(visit.describer(), &join, Some(&fate), vec![]));
    let joined = json!({ "citizen": id, "tick": fate.tick, "outcome": fate.outcome, "file": path });
    playing.report(&joined, || {
        let (fate, path) = (words::fate(&join, &fate), path.display());
        format!("{fate}\nYou are citizen {id}. Keep {path} safe: it holds your only key.")
    });
    Ok(())
}

type Joined = (CitizenFile, Action, Fate);

/// `None` if the join of the interrupted run is proved to have made no citizen, or one for which its key no longer acts.
async fn resume(visit: &Visit, draft: Draft, draft_path: &Path) -> anyhow::Result<Option<Joined>> {
    let keep = || format!("keep {}, and run this again", draft_path.display());
    let join: Action = decode(&draft.join)?;
    eprintln!("An earlier `join` was interrupted. Waiting for its fate.");
    let mut player = visit.player(Follow::Citizen(visit.citizen()?.citizen), None);
    let seen = visit.outlast(&mut player, &join).await.with_context(keep)?;
    let Some(fate) = visit.fate(&join, true).await.with_context(keep)?.filter(made_citizen) else {
        eprintln!("It made no citizen. Joining anew.");
        return Ok(None);
    };
    // Other keys prove no lapse: this draft may be a backup, and hold the last copy of an owner's key.
    let mut citizen = draft.unconfirmed;
    citizen.has_joined = true;
    if !playing::account(&seen).is_some_and(|account| citizen.is_live_in(&account)) {
        eprintln!("Its key no longer acts for its citizen. Joining anew.");
        return Ok(None);
    }
    eprintln!("It has made your citizen, with the name that was given then.");
    Ok(Some((citizen, join, fate)))
}

async fn draw(visit: &Visit, name: &str, path: &Path, draft_path: &Path) -> anyhow::Result<Joined> {
    // Without the game's rules, no command could play the new citizen.
    if visit.module.is_none() {
        visit.check_game()?;
    }
    let urls = visit.remotes.urls();
    let mut citizen = CitizenFile::new(0, urls.to_vec(), FoundingRecord::clone(&visit.founding));
    let key = citizen.key();
    // A draft is replaced only once its join is proved to have made no citizen.
    let save = |join: &Action| {
        citizen.citizen = join.citizen;
        let draft = Draft { join: encode(join), unconfirmed: citizen.clone() };
        let saved = visit.remember_beside(path, Tick(0));
        let saved = saved.and_then(|()| turn::replace(draft_path, &draft));
        saved.map_err(|error| io::Error::other(format!("{error:#}")))
    };
    let (founding, say) = (visit.founding.clone(), |wait| eprintln!("{}", words::line(wait)));
    match hollowmere_client::join_in_line(founding, urls.into(), &key, name, save, say).await {
        Ok(Newcomer { join, fate, .. }) => Ok((citizen, join, fate)),
        Err(error) => {
            // Two chains end a join without a fate.
            if !matches!(error, JoinError::Act(_)) && draft_path.exists() {
                fs::remove_file(draft_path)?;
            }
            Err(error.into())
        }
    }
}
