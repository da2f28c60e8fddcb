//! Packed proofs without the proofs before them.
//!
//! A sibling differs from the last tick's exactly if a leaf below it has changed. So one table for each tick says what
//! to send to every player who stays on the same leaves, and the siblings that have not changed are never read.

use super::{begin_proof, write_change};
use crate::Hash;

/// The nodes of a tree that one tick changed: for each level from the leaves up, a bit for each node.
pub struct Changes(Vec<Vec<u64>>);

impl Changes {
    /// Will be asked only about leaves below `leaf_count`, and about their proofs.
    pub fn new(depth: u8, leaf_count: u32, changed: impl IntoIterator<Item = u32>) -> Self {
        let words = |level| vec![0u64; (leaf_count >> (2 * level)) as usize / 64 + 1];
        let mut levels = Vec::from_iter((0..depth).map(words));
        for leaf in changed {
            for (level, words) in levels.iter_mut().enumerate() {
                let index = leaf >> (2 * level);
                match words.get_mut(index as usize / 64) {
                    Some(word) if *word >> (index % 64) & 1 == 1 => break,
                    Some(word) => *word |= 1 << (index % 64),
                    None => {}
                }
            }
        }
        Self(levels)
    }

    #[inline]
    pub fn has(&self, leaf: u32) -> bool {
        self.children(0, leaf / 4) >> (leaf % 4) & 1 == 1
    }

    /// The lowest level at which a node on the leaf's path, or a sibling of one, has changed.
    pub fn lowest_level(&self, leaf: u32) -> u8 {
        let is_same = |&level: &u8| self.children(level, leaf >> (2 * level + 2)) == 0;
        (0..self.0.len() as u8).take_while(is_same).count() as u8
    }

    /// Packs the proof of up to nine rising `leaves` against their proof in the tick before. `family` is as for
    /// [`crate::merkle::Proof::build`], and is asked only where a sibling has changed.
    pub fn write_proof(
        &self,
        out: &mut Vec<u8>,
        leaves: &[u32],
        family: impl Fn(u8, u32) -> [Hash; 4],
    ) {
        let mut count = 0;
        self.climb(leaves, |_, _, siblings| count += ones(siblings));
        let (mask, mut passed) = (begin_proof(out, count), 0);
        self.climb(leaves, |level, parent, siblings| {
            let mut changed = siblings & self.children(level, parent);
            if changed != 0 {
                let family = family(level, parent);
                while changed != 0 {
                    let child = changed.trailing_zeros() as usize;
                    let at = passed + ones(siblings & ((1 << child) - 1));
                    write_change(out, mask, at, &family[child].0);
                    changed &= changed - 1;
                }
            }
            passed += ones(siblings);
        });
    }

    /// A bit for each changed child of `parent`. The children are of `level`.
    #[inline]
    fn children(&self, level: u8, parent: u32) -> u8 {
        (self.0[usize::from(level)][parent as usize / 16] >> (parent % 16 * 4) & 15) as u8
    }

    /// Visits the families of a proof in its order: each one's level, its parent, and a bit for each sibling in it.
    fn climb(&self, leaves: &[u32], mut visit: impl FnMut(u8, u32, u8)) {
        let (mut known, mut count) = ([0; 9], leaves.len());
        known[..count].copy_from_slice(leaves);
        for level in 0..self.0.len() as u8 {
            let (mut parents, mut siblings) = (0, 15);
            for at in 0..count {
                let parent = known[at] / 4;
                siblings &= !(1 << (known[at] % 4));
                if at + 1 == count || known[at + 1] / 4 != parent {
                    visit(level, parent, std::mem::replace(&mut siblings, 15));
                    known[parents] = parent;
                    parents += 1;
                }
            }
            count = parents;
        }
    }
}

#[inline]
fn ones(bits: u8) -> usize {
    bits.count_ones() as usize
}
