//! A busy gateway reads its sockets in bursts.
//!
//! Waking a thread costs more than reading an action does, and no action is needed before its lane closes. So a thread
//! that has run out of work naps before it waits for the sockets again, unless that is near.

use crate::{Gateway, clock::now};
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

/// Pings and requests wait this long too, and players take round trips within 30 ms of each other for equal.
const NAP_MAX: Duration = Duration::from_millis(8);
/// With fewer, most naps would be one more waking.
const ACTIONS_PER_S_MIN: u64 = 1_000;
const SPAN: Duration = Duration::from_millis(600);

/// The actions that had been admitted when this span began, and their rate in the span before it.
#[derive(Default)]
pub(crate) struct Naps(Mutex<(Instant, u64, u64)>);

impl Naps {
    pub fn take(&self, gateway: &Gateway) {
        if self.actions_per_s(gateway.counters.admitted.load(Relaxed)) >= ACTIONS_PER_S_MIN {
            let nap =
                match gateway.upstream().is_none().then(|| gateway.source().until_seal()).flatten()
                {
                    Some(seal) if seal.is_closing => seal.left / 3,
                    Some(_) => NAP_MAX,
                    None => NAP_MAX / 4,
                };
            if nap >= Duration::from_millis(1) {
                std::thread::sleep(nap.min(NAP_MAX));
            }
        }
    }

    fn actions_per_s(&self, admitted: u64) -> u64 {
        let (began, before, per_s) = &mut *self.0.lock();
        let now = now();
        if now >= *began + SPAN {
            *per_s = admitted.saturating_sub(*before) * 1000 / (now - *began).as_millis() as u64;
            (*began, *before) = (now, admitted);
        }
        *per_s
    }
}
