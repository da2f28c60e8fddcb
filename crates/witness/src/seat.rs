//! What a witness says for its seat by itself, so that the state can count on the seats as they are now.

use crate::{Handle, PhaseLabel, SavedTick};
use hollowmere_governance::{
    counting::{self, Counting},
    election::{self, Consent},
    pledges::{self, Statement, Statements, pledger_id},
};
use hollowmere_protocol::{
    CheckedAction, EntityId, HANDOVER_ID, Tick, keys::SecretKey, pledge::Pledge,
};
use std::convert::Infallible;

/// A word is sent anew after so many ticks, since it may be lost.
const AGAIN_TICKS: u64 = 8;
/// For so long a witness that has died still passes for ready.
const LIFE_TICKS: u64 = 2 * AGAIN_TICKS;

/// The citizen id, the sequence number and the verb of an action.
type Word = (EntityId, u64, Vec<u8>);

impl Handle {
    /// Consents to an elected removal that leaves this seat, for as long as the witness signs. In an older
    /// world it also says that this build has the [corrected counting](counting).
    /// `is_upgraded` tells by a peer's name whether it runs such a build now.
    pub async fn speak_for_seat(
        &self,
        key: &SecretKey,
        is_upgraded: impl Fn(&str) -> bool,
    ) -> Infallible {
        let (mut recent, mut again_at) = (self.watch(), Tick(0));
        while recent.changed().await.is_ok() {
            let newest = recent.borrow_and_update().newest_if_current().cloned();
            if let Some(newest) = newest.filter(|it| again_at <= it.certified.tick())
                && let expiry = newest.certified.tick() + LIFE_TICKS
                && let Some((id, sequence, verb)) = self.word(key, &newest, expiry, &is_upgraded)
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

    fn word(
        &self,
        key: &SecretKey,
        newest: &SavedTick,
        expiry: Tick,
        is_upgraded: impl Fn(&str) -> bool,
    ) -> Option<Word> {
        let (world, tick) = (&newest.world, newest.certified.tick().next());
        let committee = self.founding.committees.at(tick);
        let seat = committee.witness_with(&key.public())?;
        if Counting::of(world).is_corrected() {
            let card = &committee.cards()[usize::from(seat)];
            let consents = committee.next().is_none()
                && election::is_elected(world, card)
                && self.status.borrow().phase == PhaseLabel::Signing;
            return consents
                .then(|| (HANDOVER_ID, counting::consent_sequence(expiry), Consent::verb(card)));
        }
        // Where history is shared, the keeper's pledges say it.
        let last = Statements::read(world, seat, tick, &self.founding).pledge;
        // A word outlives its build, and the switch would split the vote beside a seat that has gone back.
        let awaited = counting::awaited_seats(world, tick, &self.founding);
        let are_all_words_true = (committee.witness_ids().zip(committee.cards()))
            .all(|(it, card)| it == seat || awaited.contains(&it) || is_upgraded(&card.name));
        // Old builds have certified the tick of the switch, and only another word brings it again.
        let is_overdue = awaited.is_empty() && committee.next().is_none();
        ((awaited.contains(&seat) || is_overdue)
            && are_all_words_true
            && pledges::sharing(world).is_none())
        .then(|| {
            let pledge = Pledge { nonce: Pledge::nonce_from(0), ..Pledge::default() };
            let sequence = last.map_or(0, |last| last.sequence + 1);
            (pledger_id(seat), sequence, Statement::Pledge(pledge).verb())
        })
    }
}
