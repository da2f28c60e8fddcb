//! A busy gateway reads its sockets in bursts, one thread at a time.
//!
//! Waking a thread costs more than reading an action does, and no action is needed before its lane closes. So a thread
//! that has run out of work naps before it waits for the sockets again, unless that is near.
//!
//! Each nap ends one pause after the last that was begun, so a burst wakes one thread. The runtime calls no other to
//! help, since one that naps counts as looking for work. If a burst outlasts the pause, the next thread joins in.

use crate::{Gateway, NextSeal, clock::now};
use hollowmere_host::time::Instant;
use parking_lot::Mutex;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

/// Pings and requests wait this long too, and players take round trips within 30 ms of each other for equal.
const PAUSE_MAX: Duration = Duration::from_millis(8);
/// Less than the time between a tick's last two seals, of which only the next is known.
const NAP_MAX: Duration = Duration::from_millis(32);
/// With fewer, most naps would be one more waking.
const ACTIONS_PER_S_MIN: u64 = 1_000;
const SPAN: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct Naps(Mutex<Rota>);

#[derive(Default)]
struct Rota {
    /// The actions that had been admitted when this span began, and their rate in the span before it.
    span_began_at: Instant,
    admitted_before: u64,
    actions_per_s: u64,
    last_nap_ends_at: Instant,
}

impl Naps {
    pub fn take(&self, gateway: &Gateway) {
        let (mut rota, now) = (self.0.lock(), now());
        if rota.actions_per_s(gateway.counters.admitted.load(Relaxed), now) >= ACTIONS_PER_S_MIN {
            let seal = gateway.upstream().is_none().then(|| gateway.source().until_seal());
            let nap = rota.next_nap(seal.flatten(), now);
            drop(rota);
            std::thread::sleep(nap);
        }
    }
}

impl Rota {
    fn actions_per_s(&mut self, admitted: u64, now: Instant) -> u64 {
        if now >= self.span_began_at + SPAN {
            let span_ms = (now - self.span_began_at).as_millis() as u64;
            self.actions_per_s = admitted.saturating_sub(self.admitted_before) * 1000 / span_ms;
            (self.span_began_at, self.admitted_before) = (now, admitted);
        }
        self.actions_per_s
    }

    fn next_nap(&mut self, seal: Option<NextSeal>, now: Instant) -> Duration {
        let others = self.last_nap_ends_at - now;
        let pause = match seal {
            Some(seal) if seal.is_closing => (seal.left.saturating_sub(others) / 3).min(PAUSE_MAX),
            Some(_) => PAUSE_MAX,
            None => PAUSE_MAX / 4,
        };
        self.last_nap_ends_at = now + (others + pause).min(NAP_MAX);
        self.last_nap_ends_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When threads wake whose bursts take no time, until a lane closes at 100 ms. It has an early seal at 40 ms.
    fn wakings_ms(thread_count: usize) -> Vec<u64> {
        let (mut rota, mut threads, mut wakings) = (Rota::default(), vec![0; thread_count], vec![]);
        loop {
            let ms = threads.iter_mut().min().unwrap();
            let is_closing = *ms >= 40;
            let left = Duration::from_millis(if is_closing { 100 } else { 40 } - *ms);
            let nap = rota.next_nap(Some(NextSeal { left, is_closing }), Instant::from_ms(*ms));
            if nap.is_zero() {
                return wakings;
            }
            *ms += nap.as_millis() as u64;
            wakings.push(*ms);
        }
    }

    #[test]
    fn sockets_are_read_as_often_by_any_number_of_threads_and_last_just_before_the_lane_closes() {
        let alone = wakings_ms(1);
        assert_eq!(alone[8..], [72, 80, 86, 90, 93, 95, 96, 97, 98]);
        for thread_count in [2, 4, 16] {
            let mut wakings = wakings_ms(thread_count);
            if thread_count <= 4 {
                assert!(wakings[..alone.len()] == alone, "each burst wakes one thread");
            }
            wakings.dedup();
            assert_eq!(wakings, alone);
        }
    }
}
