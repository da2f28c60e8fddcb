//! Who is online: logging on and off, and each seat's part in the phase.

use std::sync::Arc;

use hollowmere_client::{Client, Config, Follow, Now};
use hollowmere_protocol::{EntityId, keys::SecretKey};

use super::{Troupe, chance_for};
use crate::bots::{
    address,
    bot::{Bot, Due, Role},
    record::What,
};

/// Whether the seat is among `count` that are spread evenly over all `seats`.
fn is_among(seat: usize, count: usize, seats: usize) -> bool {
    (seat + 1) * count / seats > seat * count / seats
}

impl Troupe {
    /// Gives the bot in this seat its part in the present phase.
    pub(super) fn cast(&mut self, seat: usize) {
        let Some(number) = self.seats[seat] else { return };
        let (phase, seats) = (&self.settings, self.seats.len());
        let slow_readers = (seats as f64 * phase.slow_reader_percent / 100.0).round() as usize;
        let has_spam = self.plan.workload.phases.iter().any(|phase| phase.hostile.spam > 0.0);
        let bot = self.bots[number as usize].as_mut().expect("a seated bot is online");
        bot.role = match () {
            () if has_spam && seat % 100 == 1 => Role::Spammer,
            () if is_among(seats - 1 - seat, slow_readers, seats) => Role::SlowReader,
            () => Role::Honest,
        };
        bot.is_stalled &= bot.role == Role::SlowReader;
        bot.in_crowd =
            is_among(seat, self.share.of(phase.crowd.into(), phase.online) as usize, seats);
        let mut chance = chance_for(self.plan.workload.seed, self.share, "home", number);
        bot.home = match bot.in_crowd {
            true => self.plan.crowd_area(),
            false => self.plan.home(phase.place_skew, &mut chance),
        };
        self.pump(number);
    }

    pub(super) fn log_on(&mut self, seat: usize, citizen: EntityId, join: Option<Due>) {
        self.vacate(seat);
        let (plan, number) = (&self.plan, self.bots.len() as u32);
        let key = SecretKey::of_founding_citizen(plan.params.seed, citizen);
        let on_follower = plan.workload.follower.map_or(0, |follower| follower.players);
        let on_follower = self.share.of(on_follower.into(), self.settings.online) as usize;
        let gateways = match is_among(seat, on_follower, self.seats.len()) {
            true => vec![plan.follower_index()],
            false => plan.gateways(self.settings.gateway_skew, &mut self.chance),
        };
        let shares_checks = !plan.seats_sharing_nothing(self.share).contains(&seat);
        self.out.record(citizen, gateways[0] as u16, What::LoggedOn { shares_checks });
        let config = Config {
            certificates: shares_checks.then(|| self.certificates.clone()),
            // Without regions, `gateway_skew` says where bots are.
            finds_nearest: !plan.workload.network.regions.is_empty(),
            // A bot never starts again, and a seed must give the same run.
            first_jump: 0,
            ..Config::new(Follow::Citizen(citizen), Some(key.clone()), gateways)
        };
        let founding =
            if shares_checks { plan.founding.clone() } else { Arc::new(plan.founding.fresh()) };
        let client = Client::new(founding, config, Now::on_one_clock(self.out.now_ms));
        // Doors count joins for weeks, so an address has 200 newcomers however often seats change hands.
        let place = if join.is_some() { self.vacant.len() } else { seat };
        let address = address::of_bot(self.share, place, citizen);
        let mut bot = Bot::new(number, citizen, key, client, plan.crowd_area(), address);
        bot.join = join;
        self.bots.push(Some(Box::new(bot)));
        self.seats[seat] = Some(number);
        self.cast(seat);
    }

    /// Seats a citizen who was offline, if there is one.
    pub(super) fn replace(&mut self, seat: usize) {
        let now_ms = self.out.now_ms;
        if let Some((citizen, _)) = self.offline.pop_front_if(|(_, from_ms)| *from_ms <= now_ms) {
            self.log_on(seat, citizen, None);
        }
    }

    pub(super) fn vacate(&mut self, seat: usize) {
        let Some(number) = self.seats[seat].take() else { return };
        self.bot(number).expect("a seated bot is online").is_leaving = true;
        self.pump(number);
    }
}
