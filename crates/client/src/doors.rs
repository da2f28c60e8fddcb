//! What the doors have said to a newcomer's expired joins, and when that is enough to say why it cannot enter.

use crate::{Gateway, JoinError};
use hollowmere_protocol::api::Reason;
use std::collections::BTreeMap;

/// Of each door that was tried. `None` if it did not refuse.
pub type Answers = BTreeMap<Gateway, Option<Reason>>;

/// Whether a door that refuses a join for this reason would refuse it again.
pub fn shuts_out(reason: Reason) -> bool {
    matches!(reason, Reason::JoinElsewhere | Reason::Unauthorised)
}

#[derive(Default)]
pub struct Doors(Answers);

impl Doors {
    /// A door that cannot take the join's slot sends it elsewhere whoever asks, so that says nothing of the newcomer.
    /// `owner` is `None` for a common slot.
    pub fn handle_expiry(&mut self, answers: Answers, owner: Option<Gateway>) {
        self.0.extend(answers.into_iter().filter(|&(door, answer)| {
            owner.is_none_or(|owner| owner == door) || answer == Some(Reason::Unauthorised)
        }));
    }

    /// A follower sends every join elsewhere.
    pub async fn forget_followers<F: Future<Output = bool>>(
        &mut self,
        is_follower: impl Fn(Gateway) -> F,
    ) {
        let shut = self.0.iter().filter(|(_, answer)| **answer == Some(Reason::JoinElsewhere));
        let shut = Vec::from_iter(shut.map(|(&door, _)| door));
        let asked = Vec::from_iter(shut.iter().map(|&door| is_follower(door)));
        let found = futures::future::join_all(asked).await;
        for (door, _) in shut.iter().zip(found).filter(|(_, is_follower)| *is_follower) {
            self.0.remove(door);
        }
    }

    /// A refusal may be a lie, and a door that was not reached may be open. So enough must agree.
    pub fn verdict(&self, known_count: usize) -> JoinError {
        let needed = (known_count / 3 + 1).clamp(3, 8).min(known_count);
        let count = |answer| self.0.values().filter(|&&it| it == answer).count();
        let is_agreed = |reason| count(None) == 0 && count(Some(reason)) >= needed;
        if is_agreed(Reason::Unauthorised) {
            JoinError::Refused
        } else if is_agreed(Reason::JoinElsewhere) {
            JoinError::NoDoor
        } else {
            JoinError::Expired
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ELSEWHERE: Option<Reason> = Some(Reason::JoinElsewhere);
    const REFUSED: Option<Reason> = Some(Reason::Unauthorised);

    fn verdict(answers: &[Option<Reason>], known_count: usize) -> JoinError {
        let mut doors = Doors::default();
        doors.handle_expiry(answers.iter().copied().enumerate().collect(), None);
        doors.verdict(known_count)
    }

    #[test]
    fn one_door_does_not_speak_for_the_others() {
        assert!(matches!(verdict(&[ELSEWHERE], 1), JoinError::NoDoor));
        assert!(matches!(verdict(&[ELSEWHERE], 2), JoinError::Expired));
        assert!(matches!(verdict(&[REFUSED], 4), JoinError::Expired));
        assert!(matches!(verdict(&[ELSEWHERE; 3], 4), JoinError::NoDoor));
        assert!(matches!(verdict(&[ELSEWHERE; 7], 64), JoinError::Expired));
        let with = |one, others| verdict(&[one, others, others, others], 4);
        assert!(matches!(with(REFUSED, ELSEWHERE), JoinError::NoDoor));
        assert!(matches!(with(ELSEWHERE, REFUSED), JoinError::Refused));
        assert!(matches!(with(None, ELSEWHERE), JoinError::Expired));
    }

    #[tokio::test]
    async fn followers_do_not_speak_for_the_witnesses() {
        let mut doors = Doors::default();
        doors.handle_expiry((0..4).map(|door| (door, ELSEWHERE)).collect(), None);
        doors.forget_followers(async |door| door == 0).await;
        assert!(matches!(doors.verdict(7), JoinError::NoDoor));
        doors.forget_followers(async |door| door == 1).await;
        assert!(matches!(doors.verdict(7), JoinError::Expired));
    }

    #[test]
    fn only_its_owner_can_refuse_the_join_for_a_doors_own_slot() {
        let mut doors = Doors::default();
        for owner in 0..3 {
            assert!(matches!(doors.verdict(4), JoinError::Expired));
            doors.handle_expiry((0..4).map(|door| (door, ELSEWHERE)).collect(), Some(owner));
        }
        assert!(matches!(doors.verdict(4), JoinError::NoDoor));
    }
}
