//! What all bots of a run agree on without talking: the clock, the shares and the popular places.

use std::{ops::Range, sync::Arc};

use hollowmere_protocol::{Founding, Tick};
use hollowmere_rules::{Area, Params, play};
use rand::{Rng, RngExt, seq::SliceRandom};
use rand_distr::Zipf;

use crate::{
    schedule::shuffled,
    workload::{Mix, Phase, Workload},
};

const DRAIN_TICKS: u64 = 110;

pub struct Plan {
    pub workload: Workload,
    pub founding: Arc<Founding>,
    pub params: Params,
    /// When the first phase begins.
    pub start_ms: u64,
    /// How many bots check every certificate themselves.
    pub sharing_nothing: u32,
    spans: Vec<Range<u64>>,
    /// Both from the most popular down.
    areas: Vec<usize>,
    gateways: Vec<usize>,
}

/// One troupe's place among all of a run.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub troupe: u32,
    pub troupes: u32,
}

impl Plan {
    pub fn new(workload: Workload, founding: Arc<Founding>, start_ms: u64) -> Self {
        let params = Params(founding.world);
        let spans = workload.timeline().map(|(span, _)| start_ms + span.start..start_ms + span.end);
        let public = workload.public_gateways(workload.real(founding.witnesses.len()));
        let order = shuffled(workload.seed, "gateways", public.len());
        Self {
            spans: spans.collect(),
            areas: shuffled(workload.seed, "areas", params.area_count() as usize),
            gateways: order.into_iter().map(|at| public[at]).collect(),
            sharing_nothing: 100,
            workload,
            founding,
            params,
            start_ms,
        }
    }

    pub fn tick_ms(&self) -> u64 {
        self.founding.tick_ms.into()
    }

    /// The newest tick whose boundary has passed.
    pub fn tick_at(&self, at_ms: u64) -> Tick {
        self.founding.tick_at_ms(at_ms)
    }

    pub fn phase_at(&self, at_ms: u64) -> Option<u32> {
        self.spans.iter().position(|span| span.contains(&at_ms)).map(|phase| phase as u32)
    }

    pub fn span(&self, phase: u32) -> Option<Range<u64>> {
        self.spans.get(phase as usize).cloned()
    }

    /// When the last phase ends.
    pub fn end_ms(&self) -> u64 {
        self.spans.last().map_or(self.start_ms, |span| span.end)
    }

    pub fn drained_ms(&self) -> u64 {
        self.end_ms() + DRAIN_TICKS * self.tick_ms()
    }

    /// This part of a phase's actions, over all troupes.
    pub fn scheduled(phase: &Phase, part: f64) -> u64 {
        (phase.actions_per_s * phase.for_s * part).round() as u64
    }

    /// The least active seats that are filled in every phase. Each check costs their thread a
    /// millisecond, and the most active would spend it while all others wait to be read.
    pub fn seats_sharing_nothing(&self, share: Share) -> Range<usize> {
        let count = self.sharing_nothing.div_ceil(share.troupes) as usize;
        let seats = |phase: &Phase| share.of(phase.online.into(), phase.online) as usize;
        let end = self.workload.phases.iter().map(seats).fold(usize::MAX, usize::min).max(count);
        end - count..end
    }

    pub fn home(&self, place_skew: f64, rng: &mut impl Rng) -> Area {
        self.params.area(self.areas[rank(self.areas.len(), place_skew, rng)] as u32)
    }

    /// An area of middling popularity, so that a crowd is about as large as the workload says.
    pub fn crowd_area(&self) -> Area {
        self.params.area(self.areas[self.areas.len() / 2] as u32)
    }

    /// Where most bots are at home.
    pub fn fullest_area(&self, phase: &Phase) -> Area {
        let shares = (1..=self.areas.len()).map(|rank| (rank as f64).powf(-phase.place_skew));
        let is_crowd = || f64::from(phase.crowd) * shares.sum::<f64>() > f64::from(phase.online);
        match phase.crowd > 0 && is_crowd() {
            true => self.crowd_area(),
            false => self.params.area(self.areas[0] as u32),
        }
    }

    /// A follower's place among the gateways, which is after the witnesses.
    pub fn follower_index(&self) -> usize {
        self.workload.world.witnesses
    }

    /// The order in which one bot tries the witnesses, or their relays.
    pub fn gateways(&self, gateway_skew: f64, rng: &mut impl Rng) -> Vec<usize> {
        let mut order = self.gateways.clone();
        order.swap(0, rank(self.gateways.len(), gateway_skew, rng));
        order[1..].shuffle(rng);
        order
    }
}

impl Share {
    /// Its part of `total`, in proportion to its bots. The parts of all troupes add up to `total`.
    pub fn of(self, total: u64, online: u32) -> u64 {
        let (online, troupes) = (u64::from(online.max(1)), u64::from(self.troupes));
        let before = |troupe: u32| total * (online * u64::from(troupe)).div_ceil(troupes) / online;
        before(self.troupe + 1) - before(self.troupe)
    }

    /// The ids in `range` that only this troupe plays.
    pub fn ids(self, range: Range<u32>) -> impl Iterator<Item = u32> {
        range.skip(self.troupe as usize).step_by(self.troupes as usize)
    }
}

/// A rank below `count`, by Zipf's law.
pub fn rank(count: usize, skew: f64, rng: &mut impl Rng) -> usize {
    let drawn = Zipf::new(count as f64, skew).map_or(1.0, |zipf| rng.sample(zipf));
    (drawn as usize).min(count).saturating_sub(1)
}

/// `None` is a join. A mix without any weight only walks.
pub fn kind(mix: &Mix, rng: &mut impl Rng) -> Option<play::Kind> {
    use play::Kind::*;
    let weights = [
        (Some(Move), mix.r#move),
        (Some(Gather), mix.gather),
        (Some(Attack), mix.attack),
        (Some(Say), mix.say),
        (Some(Craft), mix.craft),
        (Some(Trade), mix.trade),
        (Some(Stash), mix.stash),
        (Some(Build), mix.build),
        (None, mix.join),
        (Some(Social), mix.social),
    ];
    let mut left = rng.random::<f64>() * weights.iter().map(|(_, weight)| weight).sum::<f64>();
    let drawn = weights.into_iter().find(|(_, weight)| {
        left -= weight;
        left < 0.0
    });
    drawn.map_or(Some(Move), |(kind, _)| kind)
}

/// `count` beats, evenly over a span. It never skips one, however late it is asked.
pub struct Metronome {
    span: Range<u64>,
    count: u64,
    beaten: u64,
    /// Between 0 and 1, so that troupes take turns.
    offset: f64,
}

impl Metronome {
    pub fn new(span: Range<u64>, count: u64, share: Share) -> Self {
        let offset = (f64::from(share.troupe) + 0.5) / f64::from(share.troupes);
        Self { span, count, beaten: 0, offset }
    }

    pub fn next_ms(&self) -> Option<u64> {
        let part = (self.beaten as f64 + self.offset) / self.count as f64;
        let length_ms = (self.span.end - self.span.start) as f64;
        (self.beaten < self.count).then(|| self.span.start + (part * length_ms) as u64)
    }

    /// The time of the next beat, if that has come.
    pub fn beat(&mut self, now_ms: u64) -> Option<u64> {
        self.next_ms().filter(|&at_ms| at_ms <= now_ms).inspect(|_| self.beaten += 1)
    }
}
