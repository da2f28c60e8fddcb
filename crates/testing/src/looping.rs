//! Rules that can only be asked to describe, and then loop.

use hollowmere_game::{Call, Context, Subject};
use hollowmere_state::{
    CallLedger, Described, Discipline, Ending, Entry, Hint, Loader, OutOfFuel, Rulebook, Rules,
    World,
};
use std::{
    sync::Mutex,
    thread::{self, ThreadId},
};

/// Notes the thread of each call, and the units of fuel that it would have used.
#[derive(Debug, Default)]
pub struct Looping(Mutex<Vec<(ThreadId, u32)>>);

impl Looping {
    pub fn leak() -> (&'static Self, Rulebook<'static>) {
        let rules: &Self = Box::leak(Box::default());
        (rules, Rulebook::Loader(rules))
    }

    pub fn calls(&self) -> Vec<(ThreadId, u32)> {
        self.0.lock().unwrap().clone()
    }

    pub fn used_units(&self) -> u64 {
        self.calls().iter().map(|&(_, units)| u64::from(units)).sum()
    }
}

impl Loader for Looping {
    fn rules(&self, _: u32, _: Option<&World>) -> Option<&dyn Rules> {
        Some(self)
    }
}

impl Rules for Looping {
    fn describe(&self, _: &Context, _: Subject, units: u32) -> Described {
        self.0.lock().unwrap().push((thread::current().id(), units));
        Err(OutOfFuel)
    }

    fn call(&self, _: &Context, _: &mut Entry, _: &mut dyn CallLedger, _: &mut u64) -> Ending {
        Ending::OutOfFuel
    }

    fn hint(&self, _: &Context, _: &[Call], _: &mut [Hint]) {}

    fn check(&self, _: &Context) -> Result<(), String> {
        Ok(())
    }

    fn discipline(&self, _: u32) -> Discipline {
        Discipline::Metered
    }

    fn migrates(&self, _: u32) -> bool {
        false
    }
}
