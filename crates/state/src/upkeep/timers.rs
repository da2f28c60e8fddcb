//! The waiting timers: a B+ tree in the engine's pages, from which only the first is ever taken.
//!
//! The tree is part of the state, so its shape is part of the protocol. A tick's new timers are
//! inserted in rising order, whatever the order in which they were set.

use super::{TIMER_PAGE_IDS, TIMERS_ID};
use crate::{Damaged, Parent, Storage};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_game::{PAGES_MAX, TIMERS_MAX, steps};
use hollowmere_governance::{tagged, untagged};
use hollowmere_protocol::{EntityId, FoundingRecord, decode, encode};
use std::collections::{BTreeMap, btree_map::Entry};

/// Of 16 bytes each. A node with more is halved, so all but the first of a level are half full.
const ENTRIES_MAX: usize = 255;

// There is room for `TIMERS_MAX`, and for all that one tick's actions, settlements and upkeep can add.
const _: () = assert!(
    (TIMER_PAGE_IDS.end - TIMER_PAGE_IDS.start) * PAGES_MAX * 126
        > TIMERS_MAX + 3 * FoundingRecord::TICK_WORK_MAX * (steps::PER_UNIT / steps::WAKE)
);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserializeBounded,
)]
pub struct Timer {
    pub tick: u64,
    pub id: EntityId,
}

/// The record of [`TIMERS_ID`]. A page's address counts through the pages of [`TIMER_PAGE_IDS`].
#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
struct Head {
    count: u32,
    /// So that a tick in which no timer is due reads no page.
    first: Option<Timer>,
    root: Option<u32>,
    /// The first of the unused pages.
    free: Option<u32>,
    page_count: u32,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Node {
    Leaf(Vec<Timer>),
    /// Each child's first timer, and its address.
    Branch(Vec<(Timer, u32)>),
    /// With the next unused page.
    Free(Option<u32>),
}

impl Node {
    fn first(&self) -> Option<Timer> {
        match self {
            Self::Leaf(timers) => timers.first().copied(),
            Self::Branch(children) => Some(children.first()?.0),
            Self::Free(_) => None,
        }
    }
}

pub(crate) fn timer_count(parent: &dyn Parent) -> u32 {
    parent.record(TIMERS_ID).as_deref().and_then(untagged::<Head>).map_or(0, |head| head.count)
}

pub(crate) struct Timers {
    head: Head,
    /// Those that were opened, until [`Self::save`].
    nodes: BTreeMap<u32, Node>,
}

fn page_at(address: u32) -> (EntityId, u32) {
    (TIMER_PAGE_IDS.start + address / PAGES_MAX, address % PAGES_MAX)
}

fn upper_half<T>(entries: &mut Vec<T>) -> Option<Vec<T>> {
    (entries.len() > ENTRIES_MAX).then(|| entries.split_off(entries.len() / 2))
}

impl Timers {
    pub fn open(storage: &impl Storage) -> Self {
        let head = storage.record(TIMERS_ID).map(|it| untagged(it).expect("the engine wrote it"));
        Self { head: head.unwrap_or_default(), nodes: BTreeMap::new() }
    }

    pub fn is_due(&self, tick: u64) -> bool {
        self.head.first.is_some_and(|first| first.tick <= tick)
    }

    pub fn insert_all(
        &mut self,
        storage: &mut impl Storage,
        mut timers: Vec<Timer>,
    ) -> Result<(), Damaged> {
        timers.sort_unstable();
        for timer in timers {
            let first = self.head.first.map_or(timer, |first| first.min(timer));
            let mut root = match self.head.root {
                Some(root) => root,
                None => self.allocate(storage, Node::Leaf(Vec::new()))?,
            };
            if let Some(sibling) = self.insert_under(storage, root, timer)? {
                root = self.allocate(storage, Node::Branch(vec![(first, root), sibling]))?;
            }
            (self.head.first, self.head.root) = (Some(first), Some(root));
        }
        Ok(())
    }

    /// Takes the first timer. There must be one.
    pub fn pop(&mut self, storage: &mut impl Storage) -> Result<Timer, Damaged> {
        let (first, root) = self.head.first.zip(self.head.root).expect("a timer is waiting");
        self.head.first = self.pop_under(storage, root)?;
        self.head.root = self.head.first.and(Some(root));
        self.head.count -= 1;
        Ok(first)
    }

    pub fn save(self, storage: &mut impl Storage) {
        if !self.nodes.is_empty() {
            storage.set_record(TIMERS_ID, tagged(&self.head));
        }
        for (address, node) in self.nodes {
            let (id, number) = page_at(address);
            storage.set_page(id, number, encode(&node));
        }
    }

    /// Returns the node's new sibling, if it was split.
    fn insert_under(
        &mut self,
        storage: &mut impl Storage,
        address: u32,
        timer: Timer,
    ) -> Result<Option<(Timer, u32)>, Damaged> {
        let sibling = match self.node(storage, address)? {
            Node::Leaf(timers) => {
                let Err(at) = timers.binary_search(&timer) else { return Ok(None) };
                timers.insert(at, timer);
                let sibling = upper_half(timers).map(Node::Leaf);
                self.head.count += 1;
                sibling
            }
            Node::Branch(children) => {
                let at = children.partition_point(|child| child.0 <= timer).saturating_sub(1);
                let (first, child) = children[at];
                children[at].0 = first.min(timer);
                let Some(new) = self.insert_under(storage, child, timer)? else { return Ok(None) };
                let children = self.children(address);
                children.insert(at + 1, new);
                upper_half(children).map(Node::Branch)
            }
            Node::Free(_) => unreachable!("the tree has no unused page"),
        };
        let Some(sibling) = sibling else { return Ok(None) };
        Ok(Some((sibling.first().expect("it is half full"), self.allocate(storage, sibling)?)))
    }

    /// Returns the node's first timer afterwards. A node that has none is freed.
    fn pop_under(
        &mut self,
        storage: &mut impl Storage,
        address: u32,
    ) -> Result<Option<Timer>, Damaged> {
        match self.node(storage, address)? {
            Node::Leaf(timers) => _ = timers.remove(0),
            Node::Branch(children) => {
                let child = children[0].1;
                match self.pop_under(storage, child)? {
                    Some(first) => self.children(address)[0].0 = first,
                    None => _ = self.children(address).remove(0),
                }
            }
            Node::Free(_) => unreachable!("the tree has no unused page"),
        }
        let first = self.nodes[&address].first();
        if first.is_none() {
            self.nodes.insert(address, Node::Free(self.head.free.replace(address)));
        }
        Ok(first)
    }

    fn allocate(&mut self, storage: &mut impl Storage, node: Node) -> Result<u32, Damaged> {
        let address = self.head.free.unwrap_or(self.head.page_count);
        if self.head.free.is_some() {
            let Node::Free(next) = *self.node(storage, address)? else {
                unreachable!("the list has only unused pages")
            };
            self.head.free = next;
        } else {
            assert!(TIMER_PAGE_IDS.contains(&page_at(address).0), "the timers are bounded");
            self.head.page_count += 1;
        }
        self.nodes.insert(address, node);
        Ok(address)
    }

    fn node(&mut self, storage: &mut impl Storage, address: u32) -> Result<&mut Node, Damaged> {
        Ok(match self.nodes.entry(address) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(place) => {
                let (id, number) = page_at(address);
                let node = storage.page(id, number)?.and_then(|page| decode(&page).ok());
                place.insert(node.expect("the engine wrote it"))
            }
        })
    }

    fn children(&mut self, address: u32) -> &mut Vec<(Timer, u32)> {
        let Some(Node::Branch(children)) = self.nodes.get_mut(&address) else {
            unreachable!("the caller has opened this branch")
        };
        children
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{World, draft::Draft};
    use hollowmere_testing::Random;
    use std::collections::BTreeSet;

    #[test]
    fn timers_come_out_once_and_in_order_and_their_pages_are_used_again() {
        let (world, mut random, mut model) = (World::default(), Random(1), BTreeSet::new());
        let (storage, mut page_counts) = (&mut Draft::new(&world), Vec::new());
        for round in 0..24 {
            let mut timers = Timers::open(storage);
            // The first of each eight rounds makes three levels, and the last leaves nothing.
            let count = if round % 8 == 0 { 50_000 } else { random.below(3_000) };
            let timer = |_| Timer { tick: random.below(1_000).into(), id: random.below(1_000) };
            let new = Vec::from_iter((0..count).map(timer));
            model.extend(new.iter().copied());
            timers.insert_all(storage, new).unwrap();
            for _ in 0..if round % 8 == 7 { model.len() } else { model.len() / 4 } {
                assert_eq!(timers.pop(storage).ok(), model.pop_first());
            }
            assert_eq!(timers.head.count as usize, model.len());
            assert_eq!(timers.head.first, model.first().copied());
            page_counts.push(timers.head.page_count);
            assert!(timers.nodes.values().all(|node| encode(node).len() <= 4096));
            timers.save(storage);
        }
        assert!(page_counts[23] < page_counts[0] * 9 / 8, "{page_counts:?}");
    }
}
