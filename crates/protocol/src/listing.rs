//! A page of a tick's applied actions, with proof that none was left out.
//!
//! The tree of receipts is ordered by citizen. A page proves the leaves at both ends of a range of
//! citizens, and those between that are not empty. Every sibling in its proof then lies wholly inside the
//! range or wholly outside, and the page is complete if those inside are all empty.

use crate::{
    ActionBody, Domain, ENTITY_DEPTH, EntityId, Hash, Header, Receipt, Receipts, Tick, TickRecord,
    merkle::{BadProof, Proof},
    receipt::leaf,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;

/// What a tick's receipts leave out of their actions' bodies, in the receipts' order.
#[derive(Clone, Debug, Default)]
pub struct Verbs {
    /// Each action's expiry, and where its verb ends in `bytes`.
    ends: Vec<(Tick, usize)>,
    bytes: Bytes,
}

impl Verbs {
    pub fn of(record: &TickRecord) -> Self {
        let (mut ends, mut bytes) = (Vec::new(), Vec::new());
        for (action, _) in record.inputs.iter().zip(&record.outcomes).filter(|it| it.1.is_some()) {
            bytes.extend_from_slice(&action.verb);
            ends.push((action.expiry, bytes.len()));
        }
        Self { ends, bytes: bytes.into() }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.ends[..]) + self.bytes.len()
    }

    fn get(&self, at: usize) -> Option<(Tick, Bytes)> {
        let &(expiry, end) = self.ends.get(at)?;
        let start = at.checked_sub(1).map_or(0, |before| self.ends[before].1);
        Some((expiry, self.bytes.slice(start..end)))
    }
}

/// All applied actions of the citizens from the first that was asked for up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct ActionsProof {
    pub through: EntityId,
    /// Each with its outcome, in the order of the tick's inputs.
    pub actions: Vec<(ActionBody, Bytes)>,
    pub proof: Proof,
}

impl ActionsProof {
    /// A page ends with the citizen who brings it to this many actions, unless the range ends first.
    pub const PAGE: usize = 50;

    /// The first page of `from..=through`, which must be ids in the tree and in that order.
    /// `None` if the verbs are not those of the receipts.
    pub fn new(
        header: &Header,
        (receipts, verbs): (&Receipts, &Verbs),
        from: EntityId,
        mut through: EntityId,
    ) -> Option<Self> {
        let world = *header.world.0.first_chunk()?;
        let mut actions: Vec<(ActionBody, Bytes)> = Vec::new();
        for (at, citizen, receipt) in receipts.between(from, through) {
            if actions.len() >= Self::PAGE && actions.last()?.0.citizen != citizen {
                through = citizen - 1;
                break;
            }
            let (&Receipt { key, sequence, .. }, (expiry, verb)) = (receipt, verbs.get(at)?);
            let body = ActionBody { world, citizen, key, sequence, expiry, verb };
            actions.push((body, receipt.outcome.clone()));
        }
        let proof = receipts.prove_all(&ids(from, &actions, through));
        Some(Self { through, actions, proof })
    }

    /// Checks this as the first page of `from..=through`.
    pub fn verify(
        &self,
        from: EntityId,
        through: EntityId,
        header: &Header,
    ) -> Result<(), BadProof> {
        let is_full = self.through < through && self.actions.len() >= Self::PAGE;
        let ids = ids(from, &self.actions, self.through);
        if !(is_full || self.through == through) || !ids.is_sorted() {
            return Err(BadProof);
        }
        let receipt = |(body, outcome): &(ActionBody, Bytes)| Receipt {
            action: Domain::ACTION.hash_encoded(body),
            key: body.key,
            sequence: body.sequence,
            outcome: outcome.clone(),
        };
        let leaves = ids.iter().map(|&id| {
            let own = self.actions.iter().filter(|(body, _)| body.citizen == id);
            (id, leaf(&Vec::from_iter(own.map(receipt))))
        });
        self.proof.verify(ENTITY_DEPTH, &Vec::from_iter(leaves), &header.receipts)?;

        // The proof that a tree would give if it were full outside the range.
        let fullest = Proof::build(ENTITY_DEPTH, &ids, |level, parent| {
            let inside = from >> (2 * level)..=self.through >> (2 * level);
            let node = |index| if inside.contains(&index) { Hash::EMPTY } else { Hash([1; 32]) };
            [0, 1, 2, 3].map(|child| node(4 * parent + child))
        });
        let mut bits = self.proof.present.iter().zip(fullest.present);
        if bits.all(|(present, allowed)| present & !allowed == 0) { Ok(()) } else { Err(BadProof) }
    }
}

/// The leaves that a page proves.
fn ids(from: EntityId, actions: &[(ActionBody, Bytes)], through: EntityId) -> Vec<EntityId> {
    let citizens = actions.iter().map(|(body, _)| body.citizen);
    let mut ids = Vec::from_iter([from].into_iter().chain(citizens).chain([through]));
    ids.dedup();
    ids
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, keys::PublicKey};

    const LAST: EntityId = (1 << (2 * ENTITY_DEPTH)) - 1;

    /// Citizens 5, 12, 19 and so on have three actions each.
    fn tick(action_count: u32) -> (Header, Receipts, Verbs) {
        let (mut receipts, mut ends) = (Vec::new(), Vec::new());
        for at in 0..action_count {
            let (citizen, key, sequence) = (5 + at / 3 * 7, PublicKey([1; 32]), u64::from(at));
            let (expiry, verb) = (Tick(sequence), vec![at as u8].into());
            let body = ActionBody { world: [0; 4], citizen, key, sequence, expiry, verb };
            let action = Domain::ACTION.hash_encoded(&body);
            receipts.push((citizen, Receipt { action, key, sequence, outcome: vec![7].into() }));
            ends.push((expiry, at as usize + 1));
        }
        let (receipts, none) = (Receipts::new(receipts), Hash::EMPTY);
        let header = Header {
            world: none,
            tick: Tick(1),
            epoch: Epoch(0),
            previous: none,
            inputs: none,
            receipts: receipts.root(),
            entities: none,
            scenes: none,
        };
        let bytes = (0..action_count).map(|at| at as u8).collect();
        (header, receipts, Verbs { ends, bytes })
    }

    #[test]
    fn the_pages_of_a_tick_hold_each_action_once() {
        for action_count in [0, 1, 51, 18_000] {
            let (header, receipts, verbs) = tick(action_count);
            let (mut from, mut seen) = (0, Vec::new());
            while from <= LAST {
                let page = ActionsProof::new(&header, (&receipts, &verbs), from, LAST).unwrap();
                assert_eq!(page.verify(from, LAST, &header), Ok(()));
                assert!(page.actions.len() <= 51);
                seen.extend(page.actions.iter().map(|(body, _)| body.sequence));
                from = page.through + 1;
            }
            assert_eq!(seen, Vec::from_iter(0..u64::from(action_count)));
        }
    }

    #[test]
    fn a_page_that_hides_or_changes_anything_is_refused() {
        let (header, receipts, verbs) = tick(30);
        let honest = ActionsProof::new(&header, (&receipts, &verbs), 6, 60).unwrap();
        let lie = |change: &dyn Fn(&mut ActionsProof)| {
            let mut page = honest.clone();
            change(&mut page);
            // Every leaf that is shown has a true path to the root.
            let mut ids = ids(6, &page.actions, page.through);
            ids.sort();
            ids.dedup();
            page.proof = receipts.prove_all(&ids);
            page.verify(6, 60, &header)
        };
        assert_eq!(lie(&|_| {}), Ok(()));
        for hidden in (12..60).step_by(7) {
            assert!(lie(&|page| page.actions.retain(|it| it.0.citizen != hidden)).is_err());
        }
        assert!(lie(&|page| drop(page.actions.remove(4))).is_err());
        assert!(lie(&|page| page.actions.rotate_left(3)).is_err());
        assert!(lie(&|page| page.actions[0].0.verb = vec![9].into()).is_err());
        assert!(lie(&|page| page.actions[0].1 = vec![9].into()).is_err());
        let cut_short = |page: &mut ActionsProof| {
            page.actions.truncate(3);
            page.through = 12;
        };
        assert!(lie(&cut_short).is_err());
    }
}
