//! Which entities the extract of the tick before will have, when a tick is asked for before that one has come.
//!
//! They are those that it was asked for, unless the witness leaves some out. A wrong guess costs a round trip, so entities
//! that were left out are not asked for again until nothing has to be guessed.

use hollowmere_protocol::{EntityId, Tick};
use std::collections::BTreeSet;

pub struct Bases {
    /// The last that was asked for, and the entities of its extract.
    tick: Tick,
    ids: Vec<EntityId>,
    is_guess: bool,
    left_out: BTreeSet<EntityId>,
}

impl Bases {
    pub fn new(tick: Tick, ids: &[EntityId]) -> Self {
        Self { tick, ids: ids.into(), is_guess: false, left_out: BTreeSet::new() }
    }

    /// Returns the entities to ask the next tick for, and its base.
    pub fn ask_next(&mut self, mut wanted: Vec<EntityId>) -> (Vec<EntityId>, Vec<EntityId>) {
        if !std::mem::replace(&mut self.is_guess, true) {
            self.left_out.clear();
        }
        self.left_out.retain(|id| wanted.binary_search(id).is_ok());
        wanted.retain(|id| !self.left_out.contains(id));
        self.tick += 1;
        (wanted.clone(), std::mem::replace(&mut self.ids, wanted))
    }

    /// `came` is `None` for a tick without an extract.
    pub fn handle_extract(&mut self, tick: Tick, asked: &[EntityId], came: Option<&[EntityId]>) {
        if let Some(came) = came.filter(|came| came.len() < asked.len()) {
            self.left_out.extend(asked.iter().filter(|id| came.binary_search(id).is_err()));
        }
        if tick == self.tick {
            (self.ids, self.is_guess) = (came.unwrap_or_default().into(), false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_left_out_spoils_no_further_guess_and_is_asked_for_again_in_time() {
        let (all, light) = (vec![1, 2, 3], vec![1, 3]);
        let mut bases = Bases::new(Tick(0), &[1]);
        assert_eq!(bases.ask_next(all.clone()), (all.clone(), vec![1]));
        assert_eq!(bases.ask_next(all.clone()), (all.clone(), all.clone()));
        bases.handle_extract(Tick(1), &all, Some(&light));
        assert_eq!(bases.ask_next(all.clone()).0, light);
        assert_eq!(bases.ask_next(all.clone()), (light.clone(), light.clone()));
        bases.handle_extract(Tick(4), &light, Some(&light));
        assert_eq!(bases.ask_next(all.clone()), (all, light));
    }
}
