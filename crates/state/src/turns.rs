//! Running the game's actions. The result is defined as: citizen after citizen, in an order drawn
//! by lot, and each citizen's actions in the order of the inputs.
//!
//! Most turns touch only their own citizen and perhaps one tree or creature. So all turns are first
//! guessed side by side, each against the parent alone. Then, in order, a guess is taken if nothing
//! that it looked at has been written by then, and otherwise the turn runs again. The rules' hints
//! only say what to guess with: a turn that strays beyond them loses its guess.

use crate::{
    Damaged, Threads, World,
    cache::{BATCH, touch, touch_bytes},
    draft::{Draft, Edit},
    request,
};
use hollowmere_protocol::{Action, Domain, EntityId, Hash, Tick};
use hollowmere_rules::{self as rules, Ledger};
use std::{cell::Cell, ops::Range};

/// One for each action; `None` where it gets no receipt.
pub(crate) type Outcomes = Vec<Option<Vec<u8>>>;

pub(crate) struct Game<'a> {
    pub world_id: Hash,
    pub tick: Tick,
    pub params: &'a rules::Params,
    pub rules: rules::Tick,
    pub parent: &'a World,
    pub actions: &'a [Action],
}

/// One citizen's actions in this tick.
struct Turn<'a> {
    actions: Range<usize>,
    /// Its citizen and its target, as the guess left them. Without a guess, as they were.
    edits: Edits<'a>,
    is_guessed: bool,
}

type Edits<'a> = [Option<Edit<'a>>; 2];

impl<'a> Game<'a> {
    pub fn play(mut self, threads: &Threads) -> Result<(Draft<'a>, Outcomes), Damaged> {
        let mut outcomes = vec![None; self.actions.len()];
        let mut end = 0;
        let stretches = self.actions.chunk_by(|a, b| a.citizen == b.citizen).map(|own| {
            end += own.len();
            end - own.len()..end
        });
        let stretches: Vec<_> = stretches.collect();
        let mut rest = &mut outcomes[..];
        let batches = stretches.chunks(BATCH).map(|batch| {
            let count = batch[batch.len() - 1].end - batch[0].start;
            (batch, rest.split_off_mut(..count).expect("there is an outcome for each action"))
        });
        let mut batches =
            threads.map(batches.collect(), |(batch, outcomes)| self.guess(batch, outcomes));

        let turns = batches.iter_mut().flat_map(|(lots, turns)| lots.iter().copied().zip(turns));
        let mut turns: Vec<_> =
            turns.enumerate().map(|(at, (lot, turn))| ((lot, at), turn)).collect();
        threads.sort(&mut turns, |turn| turn.0);
        let mut draft = Draft::new(self.parent, self.actions.len());
        for turns in turns.chunks_mut(BATCH) {
            self.touch(turns.iter().map(|turn| &*turn.1));
            for (_, turn) in turns {
                if turn.is_guessed
                    && turn.edits.iter().flatten().all(|edit| !draft.has_written(edit.id))
                {
                    turn.edits
                        .iter_mut()
                        .filter_map(Option::take)
                        .for_each(|edit| draft.take(edit));
                    continue;
                }
                turn.edits.iter().flatten().for_each(|edit| draft.expect(edit));
                for at in turn.actions.clone() {
                    outcomes[at] = self.rules.apply(&mut draft, request(&self.actions[at]))?;
                }
            }
        }
        Ok((draft, outcomes))
    }

    /// No leader and no timing can choose it.
    fn lot(&self, citizen: EntityId) -> u64 {
        const TURN: Domain = Domain::named("hollowmere/turn");
        let hash = TURN.hash_encoded(&(self.world_id, self.tick, citizen));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }

    /// Returns the turns with their lots. `outcomes` are those of just these stretches.
    fn guess(
        &self,
        stretches: &[Range<usize>],
        outcomes: &mut [Option<Vec<u8>>],
    ) -> (Vec<u64>, Vec<Turn<'a>>) {
        let first = stretches[0].start;
        touch_bytes(self.actions[first..][..outcomes.len()].iter().map(|action| &action.verb[..]));
        let mut pages = Vec::new();
        let wanted = stretches.iter().map(|stretch| {
            let citizen = self.actions[stretch.start].citizen;
            let mut target = None;
            for action in &self.actions[stretch.clone()] {
                let reads = rules::reads(self.params, &request(action));
                target = target.or(reads.record.filter(|&id| id != citizen));
                pages.extend(reads.page);
            }
            [Some(citizen), target]
        });
        let wanted: Vec<_> = wanted.collect();
        self.parent.expect_pages(&pages);
        let ids: Vec<_> = wanted.iter().flatten().flatten().copied().collect();
        let mut found = self.parent.look_up(&ids).into_iter();

        let turns = stretches.iter().zip(wanted).map(|(stretch, ids)| {
            let mut alone = Alone {
                edits: ids.map(|id| Some(Edit::new(id?, found.next()?))),
                strayed: Cell::new(false),
            };
            // An order book is wanted by so many that a guess would be wasted.
            let is_guessed = ids[1].is_none_or(|target| target >= self.params.first_thing())
                && self.run_alone(&mut alone, stretch, &mut outcomes[stretch.start - first..]);
            let turn = Turn { actions: stretch.clone(), edits: alone.edits, is_guessed };
            (self.lot(self.actions[stretch.start].citizen), turn)
        });
        turns.unzip()
    }

    /// Says whether the guess is any good. A join is not, since joins in a tick are counted.
    fn run_alone(
        &self,
        alone: &mut Alone,
        stretch: &Range<usize>,
        outcomes: &mut [Option<Vec<u8>>],
    ) -> bool {
        let mut rules = self.rules.clone();
        for (action, outcome) in self.actions[stretch.clone()].iter().zip(outcomes) {
            let Ok(guessed) = rules.apply(alone, request(action)) else { return false };
            *outcome = guessed;
        }
        !alone.strayed.get() && rules == self.rules
    }

    fn touch<'t>(&self, turns: impl Iterator<Item = &'t Turn<'t>> + Clone) {
        let edits = |turn: &'t Turn| turn.edits.iter().flatten();
        touch(turns.clone().map(|turn| {
            edits(turn).fold(turn.actions.end, |mixed, edit| mixed ^ edit.id as usize)
        }));
        let unguessed = turns.filter(|turn| !turn.is_guessed);
        let actions = unguessed.clone().flat_map(|turn| &self.actions[turn.actions.clone()]);
        touch_bytes(actions.map(|action| &action.verb[..]));
        touch_bytes(unguessed.flat_map(edits).map(Edit::record));
    }
}

/// The parent as one turn sees it, with only the entities that it was expected to need.
struct Alone<'a> {
    edits: Edits<'a>,
    strayed: Cell<bool>,
}

impl<'a> Alone<'a> {
    fn edit(&mut self, id: EntityId) -> Option<&mut Edit<'a>> {
        let edit = self.edits.iter_mut().flatten().find(|edit| edit.id == id);
        *self.strayed.get_mut() |= edit.is_none();
        edit
    }
}

impl Ledger for Alone<'_> {
    type Error = Damaged;

    fn record(&self, id: EntityId) -> Option<&[u8]> {
        let edit = self.edits.iter().flatten().find(|edit| edit.id == id);
        self.strayed.update(|strayed| strayed || edit.is_none());
        Some(edit?.record()).filter(|record| !record.is_empty())
    }

    fn set_record(&mut self, id: EntityId, record: Vec<u8>) {
        if let Some(edit) = self.edit(id) {
            edit.set_record(record);
        }
    }

    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.edit(id).map_or(Ok(None), |edit| edit.page(number))
    }

    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>) {
        if let Some(edit) = self.edit(id) {
            edit.set_page(number, page);
        }
    }
}
