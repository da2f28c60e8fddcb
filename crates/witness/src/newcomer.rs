//! A newcomer's one deed before it has a seat: to accept it, once it would be able to vote.

use crate::{Config, Recent, Role, replica::Lease};
use hollowmere_governance::{
    counting,
    election::{self, Consent},
    succession::{self, Acceptance},
};
use hollowmere_host::{Runtime, watch};
use hollowmere_network::Peers;
use hollowmere_ordering::{TICKS_AHEAD_MAX, is_epoch_untouched};
use hollowmere_protocol::{
    Action, Card, Committee, Epoch, Founding, HANDOVER_ID, Tick,
    keys::{PublicKey, WitnessKey},
};
use hollowmere_state::World;
use std::sync::Arc;

/// An acceptance is sent anew after so many ticks, since it may be lost, and expires while others are awaited.
const AGAIN_TICKS: u64 = 8;

/// Until its key is on a card, a witness is a follower. It accepts the seat for which a quorum has
/// nominated it once it has caught up, and then starts again as a witness.
#[derive(Clone)]
pub struct Newcomer {
    /// The name on its card.
    pub name: String,
    /// Its operator's. No seat with another cold key can take this card without a quorum.
    pub cold_key: Option<PublicKey>,
    /// Whom it follows.
    pub peers: Peers,
    /// Hands an action to some witness. It may be lost.
    pub submit: Arc<dyn Fn(Action) + Send + Sync>,
}

impl Newcomer {
    pub(crate) async fn accept(
        self,
        context: impl Runtime,
        founding: Arc<Founding>,
        key: WitnessKey,
        mut recent: watch::Receiver<Arc<Recent>>,
    ) -> Result<(), hollowmere_ordering::Error> {
        // With a lost log it could vote only once the world had moved without it, and beside a third
        // that is down the world never would.
        if !hollowmere_ordering::is_whole_before(&context, Epoch(1), None, &key).await? {
            // Only a current state shows that this is no successor who has lost its disk.
            let is_current = recent.wait_for(|it| it.newest_if_current().is_some()).await.is_ok();
            if is_current && founding.committees.seat_of(&key.ed25519().public()).is_none() {
                tracing::error!("this key's log is missing, so it accepts no seat: make a new key");
            }
            return Ok(());
        }
        let card = key.card(&self.name);
        let mut again_at = None;
        while recent.changed().await.is_ok() {
            let recent = recent.borrow_and_update().clone();
            if let Some(newest) = recent.newest_if_current()
                && again_at <= Some(newest.certified.tick())
                && let Some(verb) =
                    acceptance(&newest.world, (&key, &card), self.cold_key, &founding)
            {
                tracing::info!("accepting a seat");
                again_at = Some(newest.certified.tick() + AGAIN_TICKS);
                let expiry = newest.certified.tick() + Action::LIFE_TICKS / 2;
                let verb = verb.into();
                (self.submit)(Action::sign(
                    &founding,
                    key.ed25519(),
                    HANDOVER_ID,
                    counting::consent_sequence(expiry),
                    expiry,
                    verb,
                ));
            }
        }
        Ok(())
    }
}

/// For a newcomer that has just learned of its seat, with the last lease that it had as a follower.
///
/// A lease from early in the notice [shows](is_epoch_untouched) that no earlier process has voted with this key.
pub(crate) fn trust_its_log(Config { role, founding, mark, .. }: &Config, lease: Lease) {
    let Role::Witness { key, .. } = role else { return };
    if let Some(first) = first_committee(founding, key)
        && is_early(lease, first.first_tick())
    {
        mark.enter(first.epoch());
    }
}

pub(crate) fn first_committee<'a>(
    founding: &'a Founding,
    key: &WitnessKey,
) -> Option<&'a Arc<Committee>> {
    let key = key.ed25519().public();
    founding.committees.iter().find(|it| it.witness_with(&key).is_some())
}

/// With the margin that older builds need, which vote as soon as ordering reaches the epoch.
fn is_early(lease: Lease, first_tick: Tick) -> bool {
    lease != Lease::default() && is_epoch_untouched(lease.tick + (TICKS_AHEAD_MAX - 1), first_tick)
}

/// The verb with which this card accepts, if it is elected.
fn acceptance(
    world: &World,
    (key, card): (&WitnessKey, &Card),
    cold_key: Option<PublicKey>,
    founding: &Founding,
) -> Option<Vec<u8>> {
    match succession::elected(world, founding.committees.at(world.tick()))
        .filter(|elected| elected.card == card.hash())
    {
        Some(nomination) => Some(Acceptance::new(&nomination, card).verb()),
        None => election::is_elected(world, card).then(|| {
            Consent::verb_under((key, card), cold_key, counting::Counting::of(world), founding)
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_host::time::Now;

    #[test]
    fn only_a_lease_from_before_the_old_epoch_could_have_ended_makes_a_newcomer_sure() {
        let is_sure = |tick| is_early(Lease::new(Tick(tick), Now::default()), Tick(300));
        assert_eq!([100, 170, 171, 299, 400].map(is_sure), [true, true, false, false, false]);
        assert!(!is_early(Lease::default(), Tick(300)), "it has had no lease");
    }
}
