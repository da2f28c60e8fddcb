//! Spectators: the shipped client without a citizen, following an area.

use hollowmere_client::{Client, Config, Follow, Now};
use hollowmere_protocol::{Area, keys::SecretKey};

use super::{RAMP_MS, Troupe, chance_for};
use crate::bots::{
    address,
    bot::{Bot, Role},
    record::{SPECTATORS, What},
};

impl Troupe {
    /// Logs the newest off if the phase has fewer, and plans the logins of those that it lacks.
    pub(super) fn seat_spectators(&mut self) {
        let wanted = self.settings.spectators;
        let count = self.share.of(wanted.into(), wanted) as usize;
        for number in self.spectators.split_off(count.min(self.spectators.len())) {
            self.bots[number as usize].take().expect("it is online").log_off(&mut self.out);
        }
        let missing = (count - self.spectators.len()) as u64;
        let at_ms = |turn| self.out.now_ms + RAMP_MS * turn / missing;
        self.spectator_logins = (0..missing).map(at_ms).collect();
    }

    pub(super) fn log_on_spectator(&mut self) {
        let (plan, number, seat) = (&self.plan, self.bots.len() as u32, self.spectators.len());
        let id = SPECTATORS.start + seat as u32 * self.share.troupes + self.share.troupe;
        // A stream of its own, so that the players of a workload are the same with and without spectators.
        let chance = &mut chance_for(plan.workload.seed, self.share, "spectator", number);
        let area = match id % 5 {
            0 => plan.home(self.settings.place_skew, chance),
            _ => plan.fullest_area(&self.settings),
        };
        let gateways = plan.gateways(self.settings.gateway_skew, chance);
        self.out.record(id, gateways[0] as u16, What::LoggedOn { shares_checks: true });
        let config = Config {
            certificates: Some(self.certificates.clone()),
            finds_nearest: !plan.workload.network.regions.is_empty(),
            ..Config::new(Follow::Area(Area { x: area.x, y: area.y }), None, gateways)
        };
        let client = Client::new(plan.founding.clone(), config, Now::on_one_clock(self.out.now_ms));
        let unused_key = SecretKey::of_founding_citizen(plan.params.seed, id);
        let mut bot = Bot::new(number, id, unused_key, client, area, address::of_spectator(id));
        bot.role = Role::Spectator;
        self.bots.push(Some(Box::new(bot)));
        self.spectators.push(number);
        self.pump(number);
    }
}
