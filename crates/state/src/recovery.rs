//! Runs the verbs of recovery by guardians. No call of the rules has a part in them.

use crate::{Note, Play, Storage, play::set_account};
use hollowmere_protocol::{
    ActionBody,
    account::{Account, AccountOutcome},
    recovery::{RecoveryVerb, Sender},
};

impl Play<'_> {
    /// `account` is the sender's, which the caller writes. `None` unless this tick knows the verb as such a one.
    pub(crate) fn recover(
        &self,
        storage: &mut impl Storage,
        action: &ActionBody,
        account: &mut Account,
    ) -> Option<AccountOutcome> {
        let (now, verb) = (self.recovery.as_ref()?, RecoveryVerb::decode(&action.verb)?);
        let account_of = |id| match verb.ward() {
            _ if !self.context.world.is_slot(id, self.context.added_slots) => None,
            Some(_) => Account::of_record(storage.record(id)?),
            // As the tick found them, so that naming seven citizens ties no turns together.
            None => Account::of_record(&storage.parent()?.record(id)?),
        };
        let sender = Sender { citizen: action.citizen, key: &action.key, account };
        let effect = match verb.perform(sender, (self.context.world, now), account_of) {
            Ok(effect) => effect,
            Err(error) => return Some(error.outcome()),
        };
        effect.due.into_iter().for_each(|due| storage.note(Note::Delay(due)));
        if effect.citizen == action.citizen {
            *account = effect.account;
        } else {
            set_account(storage, effect.citizen, &effect.account);
        }
        Some(AccountOutcome::KeysChanged)
    }
}
