//! Which turns belong together, going by the game's hints.

use crate::{Play, Threads, call};
use foldhash::{HashMap, HashMapExt};
use hollowmere_game::Context;
use hollowmere_protocol::{Action, EntityId};
use std::ops::Range;

const HINTS_AT_ONCE: usize = 1024;

/// Of one action.
#[derive(Clone, Copy, Default)]
pub(super) struct Hint {
    pub citizen: EntityId,
    pub target: Option<EntityId>,
    pub page: Option<(EntityId, u32)>,
    may_settle: bool,
}

/// One citizen's actions in this tick. Turns are numbered by rising citizen.
pub(super) struct Turn {
    pub citizen: EntityId,
    actions: Range<u32>,
    /// A group has the number of one of its turns.
    pub group: u32,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// Its group has other turns.
    Shared,
    /// Alone in its group.
    Single,
    /// Alone, and expected to touch only its citizen and to wait for no settlement.
    Private,
}

impl Turn {
    pub fn actions(&self) -> Range<usize> {
        self.actions.start as usize..self.actions.end as usize
    }
}

/// Two turns are in one group if a chain of shared citizens and targets leads from one to the other.
pub(super) struct Plan {
    pub hints: Vec<Hint>,
    pub turns: Vec<Turn>,
    /// The group and the number of each shared turn, rising.
    pub shared: Vec<(u32, u32)>,
    /// For each target, one of the turns that have it as their citizen or their target.
    targets: HashMap<EntityId, u32>,
}

impl Plan {
    pub fn new(play: &Play, actions: &[Action], threads: &Threads) -> Self {
        let context = &Context { seed: [0; 32], ..play.context };
        let mut hints = vec![Hint::default(); actions.len()];
        let batches = hints.chunks_mut(HINTS_AT_ONCE).zip(actions.chunks(HINTS_AT_ONCE));
        threads.map(batches.collect(), |(hints, actions)| {
            actions.iter().for_each(|action| crate::cache::prefetch(&action.verb[..]));
            for (hint, action) in hints.iter_mut().zip(actions) {
                let (citizen, call) = (action.citizen, &call(action));
                let reads = play.game.reads(context, call);
                let target = reads.entity.filter(|&id| id != citizen);
                let may_settle = target.is_some() || play.game.may_settle(context, call);
                *hint = Hint { citizen, target, page: reads.page, may_settle };
            }
        });

        let (mut turns, mut end) = (Vec::with_capacity(hints.len()), 0);
        for (group, own) in (0..).zip(hints.chunk_by(|a, b| a.citizen == b.citizen)) {
            let kind =
                if own.iter().any(|it| it.may_settle) { Kind::Single } else { Kind::Private };
            let actions = end..end + own.len() as u32;
            end = actions.end;
            turns.push(Turn { citizen: own[0].citizen, actions, group, kind });
        }
        let targets = HashMap::with_capacity(hints.len() / 3);
        let mut plan = Self { hints, turns, shared: Vec::new(), targets };
        plan.form_groups();
        plan
    }

    /// Union-find, in which [`Turn::group`] is the parent until the end.
    fn form_groups(&mut self) {
        for turn in 0..self.turns.len() as u32 {
            for at in self.turns[turn as usize].actions() {
                let Some(target) = self.hints[at].target else { continue };
                let first = self.turn_of(target).unwrap_or(turn);
                let first = *self.targets.entry(target).or_insert(first);
                if first != turn {
                    let roots = [first, turn].map(|turn| self.root(turn));
                    for root in roots {
                        let root = &mut self.turns[root as usize];
                        (root.group, root.kind) = (roots[0], Kind::Shared);
                    }
                }
            }
        }
        for turn in 0..self.turns.len() as u32 {
            if self.turns[turn as usize].kind == Kind::Shared {
                let group = self.root(turn);
                self.turns[turn as usize].group = group;
                self.shared.push((group, turn));
            }
        }
        self.shared.sort_unstable();
    }

    fn root(&mut self, mut turn: u32) -> u32 {
        while let parent = self.turns[turn as usize].group
            && parent != turn
        {
            self.turns[turn as usize].group = self.turns[parent as usize].group;
            turn = parent;
        }
        turn
    }

    fn turn_of(&self, citizen: EntityId) -> Option<u32> {
        self.turns.last().filter(|last| citizen <= last.citizen)?;
        Some(self.turns.binary_search_by_key(&citizen, |turn| turn.citizen).ok()? as u32)
    }

    /// The group that is expected to touch this entity.
    pub fn owner(&self, id: EntityId) -> Option<u32> {
        let turn = self.targets.get(&id).copied().or_else(|| self.turn_of(id))?;
        Some(self.turns[turn as usize].group)
    }

    pub fn turns_of(&self, group: u32) -> impl Iterator<Item = u32> {
        let shared = &self.shared[self.shared.partition_point(|it| it.0 < group)..];
        let others = shared.iter().take_while(move |it| it.0 == group).filter(|it| it.0 != it.1);
        others.map(|it| it.1).chain([group])
    }
}
