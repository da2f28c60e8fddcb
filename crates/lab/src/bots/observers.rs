//! Outside observers: one connection to every witness, noting each certificate as it comes.

use std::{collections::BTreeSet, sync::Arc};

use hollowmere_protocol::{
    Founding, Tick, WitnessId,
    api::{self, Follow, Goodbye, Hello, Reply, Request, Resume},
    decode, encode,
};

use super::{Link, Order, Output, Plan, Players, address, newcomer_url, record::What};
use crate::packets::Party;

const REDIAL_MS: u64 = 100;
/// A machine that lost its power closes no connection.
const SILENCE_MS: u64 = 4 * api::HEARTBEAT_MS;
/// Long enough to tell whether the last phase's last tick was late.
const LINGER_MS: u64 = 2_100;

pub struct Observers {
    plan: Arc<Plan>,
    /// With the hand-overs that the observers themselves were shown.
    founding: Founding,
    posts: Vec<Post>,
    /// A valid certificate is held for each tick of the run up to this one, and for `held_beyond`.
    held_through: Tick,
    held_beyond: BTreeSet<Tick>,
    out: Output,
}

struct Post {
    link: Link,
    is_up: bool,
    /// When to dial again, unless the witness is heard first.
    redial_ms: u64,
    /// The last tick that this witness gave.
    after: Tick,
}

impl Observers {
    pub fn new(plan: Arc<Plan>, now_ms: u64) -> Self {
        let after = plan.tick_at(now_ms.min(plan.start_ms)).saturating_sub(1);
        let post =
            |owner| Post { link: Link { owner, number: 0 }, is_up: false, redial_ms: 0, after };
        Self {
            posts: (0..plan.workload.real(plan.workload.world.witnesses) as u32)
                .map(post)
                .collect(),
            founding: plan.founding.fresh(),
            plan,
            held_through: after,
            held_beyond: BTreeSet::new(),
            out: Output::default(),
        }
    }

    /// Every tick of the run up to this one is held.
    pub fn held_through(&self) -> Tick {
        self.held_through
    }

    fn post(&mut self, link: Link) -> Option<&mut Post> {
        self.posts.get_mut(link.owner as usize).filter(|post| post.link == link)
    }
}

impl Players for Observers {
    fn handle_opened(&mut self, link: Link, _now_ms: u64) {
        let Some(after) = self.post(link).map(|post| post.after) else { return };
        let resume = Some(Resume { after: after.min(self.held_through), centre: None });
        let world = self.plan.founding.id();
        let hello = Hello {
            version: api::VERSION,
            world,
            follow: Follow::Ticks,
            resume,
            skip_from: Tick::MAX,
        };
        self.out
            .orders
            .push_back(Order::Send { link, frame: encode(&Request::Hello(hello)).into() });
    }

    fn handle_frame(&mut self, link: Link, frame: &[u8], clock: &dyn Fn() -> u64) {
        self.out.now_ms = clock();
        let (now_ms, held_through) = (self.out.now_ms, self.held_through);
        let Some(post) = self.post(link) else { return };
        post.redial_ms = now_ms + SILENCE_MS;
        let certificate = match decode(frame) {
            Ok(Reply::Update(update)) => update.certificate,
            Ok(Reply::Goodbye(Goodbye::NoHistory)) => return post.after = held_through,
            Ok(Reply::Handover(handover)) => {
                let _ = self.founding.learn(handover.clone());
                let held = What::HeldHandover(Box::new(handover));
                return self.out.record(0, link.owner as WitnessId, held);
            }
            _ => return,
        };
        let tick = certificate.header.tick;
        post.after = tick;
        // The checker verifies for itself. This is only so that no liar can make the observers skip a tick.
        if tick > held_through
            && !self.held_beyond.contains(&tick)
            && certificate.clone().verify(&self.founding).is_ok()
        {
            self.held_beyond.insert(tick);
            while self.held_beyond.remove(&(self.held_through + 1)) {
                self.held_through += 1;
            }
        }
        self.out.record(0, link.owner as WitnessId, What::Held(Box::new(certificate)));
    }

    fn handle_closed(&mut self, link: Link, now_ms: u64) {
        if let Some(post) = self.post(link) {
            (post.is_up, post.redial_ms) = (false, now_ms + REDIAL_MS);
        }
    }

    fn handle_schedule(&mut self, _now_ms: u64) {}

    fn handle_timeout(&mut self, now_ms: u64) {
        for post in self.posts.iter_mut().filter(|post| post.redial_ms <= now_ms) {
            self.out.orders.extend(post.is_up.then_some(Order::Close { link: post.link }));
            post.link.number += 1;
            (post.is_up, post.redial_ms) = (true, now_ms + SILENCE_MS);
            let (witness, address) = (post.link.owner as usize, address::of_observers());
            let url = newcomer_url(&self.founding, witness, now_ms);
            let (link, from) = (post.link, Party::Lab);
            self.out.orders.push_back(Order::Connect { link, witness, url, address, from });
        }
    }

    fn poll_timeout(&self) -> u64 {
        self.posts.iter().map(|post| post.redial_ms).fold(u64::MAX, u64::min)
    }

    fn urgency(&self, _link: Link) -> Option<u64> {
        Some(0)
    }

    fn output(&mut self) -> &mut Output {
        &mut self.out
    }

    fn is_done(&self, now_ms: u64) -> bool {
        let (end_ms, plan) = (self.plan.end_ms(), &self.plan);
        now_ms >= plan.drained_ms()
            || (now_ms >= end_ms + LINGER_MS && self.held_through >= plan.tick_at(end_ms))
    }

    fn finish(&mut self, now_ms: u64) {
        self.out.now_ms = now_ms;
        self.out.record(0, 0, What::Ended);
    }
}
