//! The entities and pages that the client names, and what a witness owes it of them.
//!
//! A tick shows only what was proved against its own header, so no value is ever stale. A witness that leaves out a
//! name that is due is left, and the next one is asked for the same tick.

use super::Client;
use crate::{Instant, Lie, LinkId, Now, Seen};
use hollowmere_protocol::{
    api::{Request, YOUNG_TICKS},
    named::{BadNames, Name, Named, NamedState, NamedValues, check_names},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A name that is added to a running stream is due after this time at the latest, since updates may be on their way.
const GRACE: Duration = Duration::from_secs(5);

/// One connection's part.
#[derive(Default)]
pub(super) struct Naming {
    due_at: BTreeMap<Name, Instant>,
    /// The names that a list has dropped, and until when that list may still be on its way.
    dropped: BTreeMap<Name, Instant>,
    state: NamedState,
    /// Whether `state` has come since the last update.
    is_fresh: bool,
    /// Whether it came just before the last update.
    is_of_last_update: bool,
}

impl Naming {
    pub fn handle_named(&mut self, named: Named) -> Result<(), Lie> {
        (self.state, self.is_fresh) = (self.state.after(named).map_err(|_| Lie::Named)?, true);
        Ok(())
    }

    pub fn handle_update(&mut self) {
        self.is_of_last_update = std::mem::take(&mut self.is_fresh);
    }
}

impl Client {
    /// Replaces the list of entities and pages that each tick proves in [`Seen::named`], wherever they are.
    /// A new name shows a tick or two later.
    pub fn name(
        &mut self,
        names: impl IntoIterator<Item = Name>,
        now: Now,
    ) -> Result<(), BadNames> {
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        check_names(&names)?;
        if self.names != names {
            self.names = names;
            let greeted = self.wires.iter().filter(|wire| wire.skip_from.is_some());
            for link in Vec::from_iter(greeted.map(|wire| wire.id)) {
                self.send_names(link, now.instant + GRACE);
            }
        }
        Ok(())
    }

    pub fn names(&self) -> &[Name] {
        &self.names
    }

    /// The names that are new to this connection are due from `due_at`.
    pub(super) fn send_names(&mut self, link: LinkId, due_at: Instant) {
        let names = self.names.clone();
        let naming = self.wire(link).expect("the link is open").naming.get_or_insert_default();
        let dropped = naming.due_at.keys().filter(|name| !names.contains(name));
        naming.dropped.extend(dropped.map(|&name| (name, due_at)));
        let due = |&name: &Name| (name, naming.due_at.get(&name).copied().unwrap_or(due_at));
        naming.due_at = names.iter().map(due).collect();
        self.request(link, &Request::Name(names));
    }

    /// Adds the named things to the tick that this link has just brought.
    pub(super) fn with_named(
        &mut self,
        link: LinkId,
        mut seen: Seen,
        now: Now,
    ) -> Result<Seen, Lie> {
        let may_be_from_history = self.may_be_from_history(&seen, now);
        let Some(naming) = self.wire(link).and_then(|wire| wire.naming.as_mut()) else {
            return Ok(seen);
        };
        let mut named = NamedValues::new();
        if naming.is_of_last_update {
            named = naming.state.verify(&seen.certified.header).map_err(|_| Lie::Named)?;
            named.retain(|name, _| naming.due_at.contains_key(name));
        } else if may_be_from_history {
            return Ok(seen);
        }
        if naming.due_at.iter().any(|(name, &at)| at <= now.instant && !named.contains_key(name)) {
            return Err(Lie::Withheld);
        }
        // A witness that has proved a name must go on.
        naming.dropped.retain(|_, until| now.instant < *until);
        let proved = named.keys().filter(|name| !naming.dropped.contains_key(name));
        naming.due_at.extend(proved.map(|&name| (name, now.instant)));
        seen.named = named;
        Ok(seen)
    }

    fn may_be_from_history(&self, seen: &Seen, now: Now) -> bool {
        seen.surroundings.is_none()
            && now.wall.0 >= self.founding.boundary_ms(seen.tick().saturating_add(YOUNG_TICKS))
    }
}
