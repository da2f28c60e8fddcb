//! What a witness says for its seat by itself, so that the state can count on the seats as they are now.

use crate::{Handle, PhaseLabel, SavedTick};
use hollowmere_governance::{
    builds::Builds,
    election::{self, Consent},
    pledges::{self, Statement, Statements, pledger_id},
    upgrades::{self, Upgrades},
};
use hollowmere_protocol::{
    CheckedAction, EntityId, HANDOVER_ID, Tick, Upgrade, WitnessId,
    keys::{PublicKey, SecretKey},
    pledge::Pledge,
};
use hollowmere_state::World;
use std::convert::Infallible;

/// A word is sent anew after so many ticks, since it may be lost.
const AGAIN_TICKS: u64 = 8;
/// For so long a witness that has died still passes for ready.
const LIFE_TICKS: u64 = 2 * AGAIN_TICKS;

/// The citizen id, the sequence number and the verb of an action.
type Word = (EntityId, u64, Vec<u8>);

impl Handle {
    /// Pledges to the world's next [upgrade](upgrades) if this build has it and [`Builds`] allows it. Consents to an elected
    /// removal that leaves this seat, for as long as the witness signs. Beats while a delay of recovery is running.
    /// `links` gives what [`Self::builds_with`] takes.
    pub async fn speak_for_seat(
        &self,
        key: &SecretKey,
        links: impl Fn() -> Vec<(PublicKey, Upgrade)>,
    ) -> Infallible {
        let (mut recent, mut again_at, mut beat_at) = (self.watch(), Tick(0), Tick(0));
        while recent.changed().await.is_ok() {
            self.beat(key, &mut beat_at);
            self.builds_with(&links());
            let newest = recent.borrow_and_update().newest_if_current().cloned();
            if let Some(newest) = newest.filter(|it| again_at <= it.certified.tick())
                && let expiry = newest.certified.tick() + LIFE_TICKS
                && let Some((id, sequence, verb)) = self.word(key, &newest, expiry)
            {
                again_at = newest.certified.tick() + AGAIN_TICKS;
                let verb = verb.into();
                self.door.submit_own(CheckedAction::sign(
                    &self.founding,
                    key,
                    id,
                    sequence,
                    expiry,
                    verb,
                ));
            }
        }
        std::future::pending().await
    }

    /// Takes note of the present links, and returns all that this witness has seen of builds. `None` for a follower.
    pub fn builds_with(&self, links: &[(PublicKey, Upgrade)]) -> Option<Builds> {
        let tick = self.recent().newest().map_or(Tick(0), |it| it.certified.tick());
        let mut builds = self.builds.as_ref()?.lock();
        builds.handle_links(links, tick);
        Some(builds.clone())
    }

    /// The upgrade that this seat's pledges should name after `world`.
    pub(crate) fn to_pledge(&self, world: &World) -> Upgrade {
        let (builds, tick) = (self.builds.as_ref(), world.tick().next());
        builds.map_or(Upgrade::NONE, |it| it.lock().to_pledge(world, tick, &self.founding))
    }

    fn word(&self, key: &SecretKey, newest: &SavedTick, expiry: Tick) -> Option<Word> {
        let (world, tick) = (&newest.world, newest.certified.tick().next());
        let seat = self.founding.committees.at(tick).witness_with(&key.public())?;
        self.pledge(world, seat, tick).or_else(|| self.consent(world, seat, tick, expiry))
    }

    /// Where history is shared, the keeper's pledges name the upgrade.
    fn pledge(&self, world: &World, seat: WitnessId, tick: Tick) -> Option<Word> {
        let next = Upgrades::of(world).newest.next();
        (next <= self.build && pledges::sharing(world).is_none()).then_some(())?;
        let awaited = upgrades::awaited_seats(world, tick, &self.founding);
        // Older builds have certified the tick that opens the gate, and only another word brings it again.
        let is_overdue = awaited.is_empty() && self.founding.committees.at(tick).next().is_none();
        let (named, has_pledged) = (self.to_pledge(world), !awaited.contains(&seat));
        let is_due = if named == next { !has_pledged || is_overdue } else { has_pledged };
        is_due.then(|| {
            let pledge = Pledge { nonce: Pledge::nonce_from(named, 0), ..Pledge::default() };
            let last = Statements::read(world, seat, tick, &self.founding).pledge;
            let sequence = last.map_or(0, |last| last.sequence + 1);
            (pledger_id(seat), sequence, Statement::Pledge(pledge).verb())
        })
    }

    fn consent(&self, world: &World, seat: WitnessId, tick: Tick, expiry: Tick) -> Option<Word> {
        let committee = self.founding.committees.at(tick);
        let card = &committee.cards()[usize::from(seat)];
        let consents = Upgrades::of(world).has(Upgrade::CORRECTED_COUNTING)
            && committee.next().is_none()
            && election::is_elected(world, card)
            && self.status.borrow().phase == PhaseLabel::Signing;
        consents.then(|| (HANDOVER_ID, self.build.consent_sequence(expiry), Consent::verb(card)))
    }
}
