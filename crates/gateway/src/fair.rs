//! A queue that shares whatever is scarce max-min fairly, at every level of a tree of senders.
//!
//! A sender is a path, such as network, address, connection. Siblings are served equal amounts, and
//! what one does not use goes to the others. So a sender gains nothing by coming first, by sending
//! more, or by splitting itself up below any level. Each node does fair queueing (Demers, Keshav
//! and Shenker, 1989), and a full queue drops from its longest branch.
//!
//! A sender that has nothing queued is forgotten once its siblings have been served as much.

use foldhash::HashMap;
use std::collections::{BTreeSet, VecDeque};

/// Costs and weights that round up to the same multiple of `GRAIN` tie, and the earlier arrival wins.
pub struct Fair<T, const GRAIN: u64 = 1> {
    root: Node<T, GRAIN>,
    arrivals: u64,
}

/// A node has either children, or items, or one lone item.
struct Node<T, const GRAIN: u64> {
    /// The cost of all items in and below this node.
    weight: u64,
    /// How far this node has been served, on its parent's clock.
    served: Service,
    /// How far each child would have been served, if all that was served had been split evenly.
    /// A new child starts from here, so its small item passes the large ones that still wait.
    clock: Service,
    /// Of any item that has come through here.
    cost_max: u64,
    /// Breaks ties, which a key must not do, since a sender can choose it.
    arrival: Arrival,
    children: HashMap<u64, Box<Self>>,
    /// By how far each child will have been served after its next item.
    by_turn: BTreeSet<Rank<Service>>,
    by_weight: BTreeSet<Rank<u64>>,
    /// The empty children that were served beyond the clock: how far, and their keys.
    ahead: BTreeSet<(Service, u64)>,
    items: VecDeque<(u64, T)>,
    lone: Option<Lone<T>>,
}

/// The only item in and below a node. Most senders are alone in their network, and this saves
/// them the nodes of the rest of their path.
struct Lone<T> {
    keys: [u64; PATH_MAX],
    key_count: usize,
    arrival: Arrival,
    cost: u64,
    item: T,
}

const PATH_MAX: usize = 4;

/// A figure, then the child's arrival and its key.
type Rank<Figure> = (Figure, Arrival, u64);

/// An item's rank, and its number.
type Arrival = (u64, u64);

/// A cost in fixed point, so that the smallest can be split among many.
type Service = u128;
const FRACTION_BITS: u32 = 32;

fn service(cost: u64) -> Service {
    Service::from(cost) << FRACTION_BITS
}

impl<T, const GRAIN: u64> Default for Fair<T, GRAIN> {
    fn default() -> Self {
        Self { root: Node::new(0, (0, 0)), arrivals: 0 }
    }
}

impl<T, const GRAIN: u64> Fair<T, GRAIN> {
    /// All paths in one queue must be equally long, and have four keys at most.
    pub fn push(&mut self, path: &[u64], cost: u64, item: T) {
        self.push_ranked(path, 0, cost, item);
    }

    /// Among equal senders, the item counts as having come before all of a higher rank.
    pub fn push_ranked(&mut self, path: &[u64], rank: u64, cost: u64, item: T) {
        self.arrivals += 1;
        self.root.push(path, cost, item, (rank, self.arrivals));
    }

    /// The cost of the item that [`Self::pop`] would return.
    pub fn next_cost(&self) -> Option<u64> {
        self.root.next_cost()
    }

    /// The oldest item of the sender whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        self.root.pop().map(|(_, item)| item)
    }

    /// The newest item of the sender that holds the most. Of equals, the latest to arrive loses.
    pub fn pop_heaviest(&mut self) -> Option<T> {
        self.root.pop_heaviest().map(|(_, item)| item)
    }

    /// A sender's oldest item, out of turn, if it meets the condition.
    pub fn pop_if(&mut self, path: &[u64], condition: impl FnOnce(&T) -> bool) -> Option<T> {
        let node = self.node(path)?;
        let oldest = node.items.front().map(|(_, item)| item);
        let oldest = oldest.or(node.lone.as_ref().map(|lone| &lone.item))?;
        if condition(oldest) {
            self.root.at(path, Node::pop_oldest).map(|(_, item)| item)
        } else {
            None
        }
    }

    /// Takes out all that a sender holds, which does not count as serving it.
    pub fn remove(&mut self, path: &[u64]) -> Vec<T> {
        if self.node(path).is_none() {
            return Vec::new();
        }
        self.root.at(path, |node| {
            std::iter::from_fn(|| node.pop_heaviest()).map(|(_, item)| item).collect()
        })
    }

    /// The cost of all that a sender holds. The empty path stands for everybody.
    pub fn weight(&self, path: &[u64]) -> u64 {
        self.node(path).map_or(0, |node| node.weight)
    }

    /// The most that any sender at the top level holds.
    pub fn weight_max(&self) -> u64 {
        self.root
            .by_weight
            .last()
            .map_or(self.root.weight, |(.., key)| self.root.children[key].weight)
    }

    pub fn is_empty(&self) -> bool {
        self.root.lone.is_none() && self.root.items.is_empty() && self.root.by_turn.is_empty()
    }

    /// The sender's node, or one above it that holds nothing else.
    fn node(&self, mut path: &[u64]) -> Option<&Node<T, GRAIN>> {
        let mut node = &self.root;
        while let Some((key, rest)) = path.split_first() {
            if let Some(lone) = &node.lone {
                return lone.path().starts_with(path).then_some(node);
            }
            (node, path) = (node.children.get(key)?, rest);
        }
        Some(node)
    }
}

/// Most changes leave a child's place in one of the two orders as it was.
fn replace<K: Ord>(order: &mut BTreeSet<K>, old: Option<K>, new: Option<K>) {
    if old != new {
        if let Some(old) = old {
            order.remove(&old);
        }
        order.extend(new);
    }
}

impl<T> Lone<T> {
    fn path(&self) -> &[u64] {
        &self.keys[..self.key_count]
    }
}

impl<T, const GRAIN: u64> Node<T, GRAIN> {
    fn new(served: Service, arrival: Arrival) -> Self {
        Self {
            weight: 0,
            served,
            clock: 0,
            cost_max: 0,
            arrival,
            children: HashMap::default(),
            by_turn: BTreeSet::new(),
            by_weight: BTreeSet::new(),
            ahead: BTreeSet::new(),
            items: VecDeque::new(),
            lone: None,
        }
    }

    fn push(&mut self, path: &[u64], cost: u64, item: T, arrival: Arrival) {
        if let Some(lone) = self.lone.take() {
            self.weight = 0;
            self.push_down(&lone.keys[..lone.key_count], lone.cost, lone.item, lone.arrival);
        } else if self.children.is_empty() && self.items.is_empty() {
            let mut keys = [0; PATH_MAX];
            keys[..path.len()].copy_from_slice(path);
            self.weight = cost;
            self.lone = Some(Lone { keys, key_count: path.len(), arrival, cost, item });
            return;
        }
        self.push_down(path, cost, item, arrival);
    }

    fn push_down(&mut self, path: &[u64], cost: u64, item: T, arrival: Arrival) {
        let Some((&key, path)) = path.split_first() else {
            assert!(self.children.is_empty(), "all paths are equally long");
            self.weight += cost;
            return self.items.push_back((cost, item));
        };
        self.cost_max = self.cost_max.max(cost.next_multiple_of(GRAIN));
        self.children.entry(key).or_insert_with(|| Box::new(Self::new(self.clock, arrival)));
        self.change(key, |child| {
            if child.next_cost().is_none() {
                child.arrival = arrival;
            }
            child.push(path, cost, item, arrival);
        });
    }

    fn next_cost(&self) -> Option<u64> {
        match self.by_turn.first() {
            Some((.., key)) => self.children[key].next_cost(),
            None if self.lone.is_some() => Some(self.weight),
            None => self.items.front().map(|&(cost, _)| cost),
        }
    }

    fn pop(&mut self) -> Option<(u64, T)> {
        let popped = match self.by_turn.first() {
            Some(&(turn, _, key)) => {
                let split = service(self.next_cost()?) / self.children.len() as Service;
                // Children that leave unserved would let the clock fall behind without bound.
                self.clock = (self.clock + split).max(turn.saturating_sub(service(self.cost_max)));
                self.change(key, Self::pop)?
            }
            None => self.pop_oldest()?,
        };
        self.served += service(popped.0);
        Some(popped)
    }

    fn pop_heaviest(&mut self) -> Option<(u64, T)> {
        match self.by_weight.last() {
            Some(&(_, _, key)) => self.change(key, Self::pop_heaviest),
            None if self.lone.is_some() => self.pop_oldest(),
            None => self.items.pop_back().inspect(|(cost, _)| self.weight -= cost),
        }
    }

    fn pop_oldest(&mut self) -> Option<(u64, T)> {
        let lone = self.lone.take().map(|lone| (lone.cost, lone.item));
        lone.or_else(|| self.items.pop_front()).inspect(|(cost, _)| self.weight -= cost)
    }

    fn at<R>(&mut self, path: &[u64], change: impl FnOnce(&mut Self) -> R) -> R {
        match path.split_first().filter(|_| self.lone.is_none()) {
            Some((&key, path)) => self.change(key, |child| child.at(path, change)),
            None => change(self),
        }
    }

    /// Every change to a child goes through here, which keeps the weight and both orders true.
    fn change<R>(&mut self, key: u64, change: impl FnOnce(&mut Self) -> R) -> R {
        let child = self.children.get_mut(&key).expect("the caller found or made this child");
        let (served, (turn, weight)) = (child.served, child.ranks(key).unzip());
        self.weight -= child.weight;
        let result = change(child);
        self.weight += child.weight;
        let (new_turn, new_weight) = child.ranks(key).unzip();
        replace(&mut self.by_turn, turn, new_turn);
        replace(&mut self.by_weight, weight, new_weight);
        if turn.is_none() {
            self.ahead.remove(&(served, key));
        }
        if new_turn.is_none() {
            self.ahead.insert((child.served, key));
        }
        while let Some(&(served, key)) = self.ahead.first()
            && (served <= self.clock || self.by_turn.is_empty())
        {
            self.ahead.pop_first();
            self.children.remove(&key);
        }
        result
    }

    /// `None` if the node is empty.
    fn ranks(&self, key: u64) -> Option<(Rank<Service>, Rank<u64>)> {
        let turn = self.served + service(self.next_cost()?.next_multiple_of(GRAIN));
        Some(((turn, self.arrival, key), (self.weight.div_ceil(GRAIN), self.arrival, key)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use std::collections::BTreeMap;

    fn count(items: impl Iterator<Item = Option<char>>, of: &str) -> Vec<usize> {
        let items: Vec<_> = items.flatten().collect();
        of.chars().map(|name| items.iter().filter(|&&item| item == name).count()).collect()
    }

    #[test]
    fn neither_coming_first_nor_splitting_up_nor_dear_items_win_a_larger_share() {
        let mut fair = Fair::<_>::default();
        (0..1_000).for_each(|address| fair.push(&[1, address], 1, 's'));
        (0..1_000).for_each(|_| fair.push(&[2, 0], 5, 'd'));
        (0..1_000).for_each(|_| fair.push(&[3, 0], 1, 'g'));
        (0..10).for_each(|_| fair.push(&[3, 1], 1, 'm'));
        assert_eq!(count((0..220).map(|_| fair.pop()), "sdgm"), [100, 20, 90, 10]);
    }

    #[test]
    fn a_sender_with_one_item_at_a_time_pays_for_its_size() {
        let mut fair = Fair::<_>::default();
        (0..1_000).for_each(|_| fair.push(&[1], 1, 's'));
        fair.push(&[2], 100, 'l');
        let next = |_| {
            let item = fair.pop();
            if item == Some('l') {
                fair.push(&[2], 100, 'l');
            }
            item
        };
        assert_eq!(count((0..505).map(next), "sl"), [500, 5]);
    }

    #[test]
    fn a_small_item_passes_large_ones_that_came_before_it() {
        let mut fair = Fair::<_>::default();
        (0..72).for_each(|key| fair.push(&[key], 1_000, 'l'));
        for _ in 0..70 {
            assert_eq!(fair.pop(), Some('l'));
            fair.push(&[99], 5, 's');
            assert_eq!(fair.pop(), Some('s'));
        }
    }

    #[test]
    fn cheap_newcomers_without_end_do_not_starve_a_dear_item() {
        let mut fair = Fair::<_>::default();
        fair.push(&[0], 8, 'd');
        (1..10).for_each(|key| fair.push(&[key], 1, 'c'));
        let next = |key| {
            fair.push(&[key], 1, 'c');
            fair.pop()
        };
        assert_eq!(count((10..1_000).map(next), "d"), [1]);
    }

    #[test]
    fn whatever_is_done_in_whatever_order_each_item_comes_out_once_and_nothing_is_left() {
        let (mut fair, mut inside) = (Fair::<_>::default(), BTreeMap::new());
        let mut rng = StdRng::seed_from_u64(1);
        for item in 0..50_000 {
            let path = [(); 3].map(|()| rng.random_range(0..3));
            let out = match rng.random_range(0..20) {
                0..11 => {
                    let cost = [0, 1, 8, 4_000_000][rng.random_range(0..4)];
                    fair.push(&path, cost, item);
                    inside.insert(item, cost);
                    Vec::new()
                }
                11..16 => Vec::from_iter(fair.pop()),
                16 | 17 => Vec::from_iter(fair.pop_heaviest()),
                18 => Vec::from_iter(fair.pop_if(&path, |item| item % 2 == 0)),
                _ => fair.remove(&path[..rng.random_range(1..4)]),
            };
            for item in out {
                inside.remove(&item).expect("it came out once");
            }
            assert_eq!(fair.weight(&[]), inside.values().sum::<u64>());
            assert_eq!(fair.is_empty(), inside.is_empty());
            assert_eq!(
                fair.root.children.is_empty() && fair.root.lone.is_none(),
                inside.is_empty()
            );
        }
    }

    #[test]
    fn room_is_made_by_whoever_holds_the_most_and_of_equals_by_the_latest() {
        let mut fair = Fair::<_>::default();
        (0..50).for_each(|address| fair.push(&[1, address], 1, 's'));
        (0..20).for_each(|_| fair.push(&[2, 0], 1, 'h'));
        assert_eq!(count((0..30).map(|_| fair.pop_heaviest()), "sh"), [30, 0]);
        assert_eq!(fair.pop_heaviest(), Some('h'));
        assert_eq!([&[][..], &[1], &[2, 0], &[3]].map(|path| fair.weight(path)), [39, 20, 19, 0]);
        assert_eq!((fair.remove(&[1]).len(), fair.remove(&[2, 0]).len()), (20, 19));
        assert!(fair.is_empty() && fair.root.children.is_empty() && fair.root.by_weight.is_empty());
    }
}
