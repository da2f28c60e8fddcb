//! What the model checks of cuts and of the pacemaker share.
//!
//! A witness meets the same situation in very many states of the whole. So what it may do there is
//! worked out once, with the shipped code, and the checker combines the three honest witnesses' outcomes.

use stateright::{Checker, Model};
use std::{
    collections::{BTreeSet, HashMap},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Deref,
    sync::{Arc, RwLock},
};

pub fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// A value that is cheap to copy, and is compared by its fingerprint.
pub struct Shared<T>(u64, Arc<T>);

impl<T: Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        Self(fingerprint(&value), Arc::new(value))
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0, self.1.clone())
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.hash(hasher);
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.1
    }
}

/// The outcomes of each situation that a witness has been in.
pub struct Outcomes<T>(RwLock<HashMap<u64, Arc<[T]>>>);

impl<T> Outcomes<T> {
    pub fn new() -> Self {
        Self(RwLock::default())
    }

    pub fn of(&self, situation: &impl Hash, work_out: impl FnOnce() -> Vec<T>) -> Arc<[T]> {
        let key = fingerprint(situation);
        let known = self.0.read().unwrap().get(&key).cloned();
        known.unwrap_or_else(|| {
            let outcomes = work_out().into();
            self.0.write().unwrap().entry(key).or_insert(outcomes).clone()
        })
    }
}

/// Every way to pick one outcome for each honest witness.
pub fn combine<T: Clone>([first, second, third]: [Arc<[T]>; 3], picks: &mut Vec<[T; 3]>) {
    for one in &*first {
        for two in &*second {
            picks.extend(third.iter().map(|three| [one.clone(), two.clone(), three.clone()]));
        }
    }
}

/// Explores all states, or until each property has an example. Prints the examples and returns their names.
pub fn explore<M, T>(model: M, tell: impl Fn(&T) -> Option<String>) -> BTreeSet<&'static str>
where
    M: Model<Action = [T; 3]> + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    T: Clone + PartialEq,
{
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found = BTreeSet::new();
    for (name, path) in checker.discoveries() {
        println!("{name}:");
        for (step, outcomes) in path.into_actions().iter().enumerate() {
            for line in outcomes.iter().filter_map(&tell) {
                println!("  step {step}: {line}");
            }
        }
        found.insert(name);
    }
    found
}
