//! Lets the nodes and players of a simulation, which share one thread, share the results of BLS checks.
//!
//! A verdict is kept under every byte that it depends on, so a repeated check gets the very answer
//! that the library gave the first time. Only the simulator switches this on: a real node seldom
//! repeats a check. `journal/test-suite.md` has the gain.

use std::{cell::RefCell, collections::BTreeMap};

/// The table then starts afresh. Checks are repeated within seconds, and this lasts for minutes.
const VERDICTS_MAX: usize = 1 << 14;

thread_local! {
    static VERDICTS: RefCell<Option<BTreeMap<[u8; 32], bool>>> = const { RefCell::new(None) };
}

/// From now on, this thread computes the verdict on each BLS signature only once.
pub fn share_verdicts_on_this_thread() {
    VERDICTS.with_borrow_mut(|verdicts| _ = verdicts.get_or_insert_default());
}

/// `inputs` must be all that `check` depends on.
pub(super) fn recall_or<'a>(
    inputs: impl IntoIterator<Item = &'a [u8]>,
    check: impl FnOnce() -> bool,
) -> bool {
    VERDICTS.with_borrow_mut(|verdicts| {
        let Some(verdicts) = verdicts else { return check() };
        let mut hasher = blake3::Hasher::new();
        for input in inputs {
            hasher.update(&(input.len() as u64).to_le_bytes()).update(input);
        }
        if verdicts.len() >= VERDICTS_MAX {
            verdicts.clear();
        }
        *verdicts.entry(hasher.finalize().into()).or_insert_with(check)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Hash,
        keys::{BlsSignature, Namespace, ProvenKey, WitnessKey},
    };

    #[test]
    fn a_check_is_repeated_unless_the_thread_shares_verdicts() {
        let is_repeated = || recall_or([&b"a"[..]], || true) && !recall_or([&b"a"[..]], || false);
        assert!(is_repeated());
        share_verdicts_on_this_thread();
        assert!(!is_repeated());
    }

    #[test]
    fn a_shared_verdict_covers_no_other_key_message_or_signature() {
        share_verdicts_on_this_thread();
        let secrets = [1, 2].map(|byte| WitnessKey::from_seed(&[byte; 32]));
        let cards = secrets.each_ref().map(|it| it.card(""));
        let [ada, bram] =
            cards.each_ref().map(|it| ProvenKey::new(&it.bls, &it.possession).unwrap());
        let [here, there] = ["here", "there"].map(|it| Namespace::new(it, &Hash([0; 32])));
        let shares = secrets.each_ref().map(|it| it.sign_bls(&here, b"yes"));
        let sum = BlsSignature::sum(&shares).unwrap();
        for _ in 0..2 {
            assert!(sum.verify(&[&ada, &bram], &here, b"yes"));
            assert!(!sum.verify(&[&ada], &here, b"yes"));
            assert!(!sum.verify(&[&ada, &ada], &here, b"yes"));
            assert!(!sum.verify(&[&ada, &bram], &there, b"yes"));
            assert!(!sum.verify(&[&ada, &bram], &here, b"no"));
            assert!(!shares[0].verify(&[&ada, &bram], &here, b"yes"));
            let without_namespace = Namespace(Vec::new());
            assert!(!cards[0].possession.verify(&[&ada], &without_namespace, &cards[0].bls.0));
        }
    }
}
