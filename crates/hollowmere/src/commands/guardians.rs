//! What owners and guardians do about recovery under `act`, and what `look` and `watch` tell them of it.

use super::{
    look::entity,
    social::{self, Who},
};
use crate::playing::Visit;
use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use hollowmere_client::recovery::Request;
use hollowmere_governance::upgrades::{UPGRADES_ID, Upgrades};
use hollowmere_protocol::{
    EntityId, Founding, Tick, Upgrade,
    account::Account,
    keys::PublicKey,
    recovery::{
        CLOCK_ID, Clock, GUARDIANS_MAX, Guard, Guardians, RecoveryError, RecoveryVerb, Sender,
        Timing,
    },
};
use serde_json::{Value, json};
use std::{collections::BTreeMap, time::Duration};

#[derive(clap::Subcommand)]
pub enum Deed {
    /// Name the citizens who can give you a new key if you lose yours. They take over after the delay.
    NameGuardians {
        /// Handles or ids.
        #[arg(required = true, num_args = 1..=GUARDIANS_MAX, value_parser = social::who, value_name = "CITIZEN")]
        citizens: Vec<Who>,
        /// How many of them must agree [default: more than half].
        #[arg(long, value_name = "COUNT")]
        needed: Option<u8>,
        /// For how long you can cancel a recovery.
        #[arg(long, default_value = "3days", value_parser = humantime::parse_duration, value_name = "TIME")]
        delay: Duration,
    },
    /// Have no guardians, after their delay.
    RemoveGuardians,
    /// Call off a change of guardians that is still waiting.
    KeepGuardians,
    /// As a guardian, approve a new key. First make sure, by voice or in person, who is asking.
    ApproveRecovery {
        /// What `hollowmere recover` or the page gave your ward.
        request: Request,
    },
    /// As a guardian, take back your approval.
    WithdrawApproval { ward: EntityId },
    /// End every approval of a new key for your citizen.
    CancelRecovery,
}

impl Deed {
    /// Fails with the reason if the verb would. A receipt says less.
    pub async fn verb(&self, visit: &Visit, sender: Sender<'_>) -> anyhow::Result<Vec<u8>> {
        let founding = &visit.founding;
        let verb = match *self {
            Self::NameGuardians { ref citizens, needed, delay } => {
                let ticks = delay.as_millis().div_ceil(founding.tick_ms.into());
                let needed = needed.unwrap_or(citizens.len() as u8 / 2 + 1);
                let ticks = ticks.try_into().unwrap_or(u32::MAX);
                let ids =
                    try_join_all(citizens.iter().map(|who| social::id_of(visit, who))).await?;
                RecoveryVerb::NameGuardians(Guardians::new(ids, needed, ticks))
            }
            Self::RemoveGuardians => RecoveryVerb::NameGuardians(Guardians::default()),
            Self::KeepGuardians => {
                let (_, guard, _) = present(visit, sender.account).await?;
                let now = named(founding, &guard.guardians);
                ensure!(guard.change.is_some(), "no change is waiting: you have {now}");
                RecoveryVerb::NameGuardians(guard.guardians)
            }
            Self::ApproveRecovery { request } => request.approval(),
            Self::WithdrawApproval { ward } => RecoveryVerb::WithdrawApproval { ward },
            // No lookup may hold this up.
            Self::CancelRecovery => return Ok(RecoveryVerb::CancelRecovery.encode()),
        };
        check_world(visit).await?;
        let mut others = BTreeMap::new();
        for id in verb.others().into_iter().filter(|&id| founding.world.may_be_slot(id)) {
            others.insert(id, account(visit, id).await?);
        }
        let (tick, clock) = entity(visit, CLOCK_ID, |_| true).await?;
        let now = Clock::of_record(&clock.record).moment(tick.next(), Timing::of(founding));
        let account_of = |id| others.get(&id).cloned().flatten();
        match verb.perform(sender, (&founding.world, &now), account_of) {
            Err(RecoveryError::BadDelay { min, max }) => {
                let [min, max] = [min, max].map(|ticks| span(founding, ticks.into()));
                bail!("in this world the delay must be from {min} to {max}")
            }
            checked => Ok(checked.map(|_| verb.encode())?),
        }
    }
}

async fn check_world(visit: &Visit) -> anyhow::Result<()> {
    let has_guardians = |record: &[u8]| Upgrades::from_record(Some(record)).has(Upgrade::GUARDIANS);
    let (_, upgrades) = entity(visit, UPGRADES_ID, |proof| has_guardians(&proof.record)).await?;
    if !has_guardians(&upgrades.record) {
        bail!("this world lacks {}, until all its witnesses run a newer build", Upgrade::GUARDIANS);
    }
    Ok(())
}

pub async fn account(visit: &Visit, id: EntityId) -> anyhow::Result<Option<Account>> {
    let (_, proof) = entity(visit, id, |proof| !proof.record.is_empty()).await?;
    Ok(Account::of_record(&proof.record))
}

/// The newest tick, the guard as it is then, and the clock's open ticks.
pub async fn present(visit: &Visit, account: &Account) -> anyhow::Result<(Tick, Guard, u64)> {
    let (tick, clock) = entity(visit, CLOCK_ID, |_| true).await?;
    let open = Clock::of_record(&clock.record).open;
    Ok((tick, Guard::of(account).at(open), open))
}

/// For `look guardians`: the JSON, and the text.
pub async fn look(visit: &Visit, citizen: Option<EntityId>) -> anyhow::Result<(Value, String)> {
    let id = citizen.map_or_else(|| visit.citizen().map(|own| own.citizen), Ok)?;
    let account = account(visit, id).await?.with_context(|| format!("{id} is no citizen"))?;
    let (tick, guard, open) = present(visit, &account).await?;
    let found = json!({
        "tick": tick, "citizen": id, "guardians": guard.guardians, "change": guard.change,
        "recoveries": guard.recoveries(), "open_ticks": open,
    });
    let mut lines = vec![format!("Citizen {id} has {}.", named(&visit.founding, &guard.guardians))];
    lines.extend(waiting(&visit.founding, &guard, open));
    Ok((found, lines.join("\n")))
}

/// Tells the citizen's player of all that an owner could cancel.
pub async fn warn(visit: &Visit, account: Option<&Account>) {
    let Some(account) = account else { return };
    let stored = Guard::of(account);
    if stored.change.is_none() && stored.approvals.is_empty() {
        return;
    }
    // Without the clock, too much is shown rather than too little.
    let (_, guard, open) = present(visit, account).await.unwrap_or((Tick(0), stored, 0));
    let lines = waiting(&visit.founding, &guard, open);
    if !lines.is_empty() {
        let remedy = if guard.change.is_some() { "keep-guardians" } else { "cancel-recovery" };
        eprintln!("{}\nIf that is not your wish: hollowmere act {remedy}", lines.join("\n"));
    }
}

fn waiting(founding: &Founding, guard: &Guard, open: u64) -> Vec<String> {
    let left = |due: u64| span(founding, due.saturating_sub(open));
    let change = guard.change.iter().map(|change| {
        format!(
            "In about {} the citizen will have {}.",
            left(change.due),
            named(founding, &change.to)
        )
    });
    let recoveries = guard.recoveries().into_iter().map(|recovery| {
        let then = match recovery.due {
            None => format!("{} approvals are needed", guard.guardians.needed),
            Some(due) if due <= open => "It can become an owner's key at any moment".into(),
            Some(due) => format!("It can become an owner's key in about {}", left(due)),
        };
        let (key, by) = (fingerprint(&recovery.key), list(&recovery.guardians));
        format!("Recovery: the new key {key} is approved by {by}. {then}.")
    });
    change.chain(recoveries).collect()
}

fn named(founding: &Founding, Guardians { citizens, needed, delay_ticks }: &Guardians) -> String {
    if citizens.is_empty() {
        return "no guardians".into();
    }
    let (all, delay) = (list(citizens), span(founding, (*delay_ticks).into()));
    format!("the guardians {all}, of whom {needed} can add a key after {delay}")
}

pub fn list(citizens: &[EntityId]) -> String {
    Vec::from_iter(citizens.iter().map(EntityId::to_string)).join(", ")
}

/// To the minute, from two minutes on.
pub fn span(founding: &Founding, ticks: u64) -> String {
    let seconds = ticks.saturating_mul(founding.tick_ms.into()).div_ceil(1000);
    let seconds = if seconds < 120 { seconds } else { seconds.div_ceil(60) * 60 };
    humantime::format_duration(Duration::from_secs(seconds)).to_string()
}

/// Short enough to read aloud, and too long for anybody to find another key with the same.
pub fn fingerprint(key: &PublicKey) -> String {
    Vec::from_iter(key.0[..10].chunks(2).map(hex::encode)).join(" ")
}
