//! Records `vectors/policy.jsonl`: the policy among pretend witnesses whose moods change at random, or by a story.
//! `UPDATE_VECTORS=1` rewrites the file. `docs/reference/client-policy.md` has its format.

mod stories;

use super::TICK_MS;
use crate::{
    Gateway, LinkId,
    policy::{ActionNumber, Input, Ms, Output, Policy, Settings},
};
use hollowmere_protocol::api::{Reason, Wait};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

const START: Ms = 60_000;
/// No full gateway names a later return.
const RETURN_MS_MAX: Ms = 9000;
const STEP_MS: Ms = 25;
const TRACE_MS: Ms = 70_000;
const TRACES: u32 = 26;

#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Honest,
    Dead,
    Paused,
    CutOff,
    Stale,
    Censor,
    Busy,
    HalfBusy,
    Tardy,
    Liar,
    Full,
    Crowded,
    Reminiscing,
    /// These are only in stories.
    NotReady,
    TakingNoJoins,
    /// It holds each action for most of a tick, and then refuses it.
    Flooded,
    /// It refuses one action in seven.
    Rationing,
    /// It refuses the action 0, and no other.
    Picky,
}

const MOODS: [Mood; 13] = {
    use Mood::*;
    [
        Honest,
        Dead,
        Paused,
        CutOff,
        Stale,
        Censor,
        Busy,
        HalfBusy,
        Tardy,
        Liar,
        Full,
        Crowded,
        Reminiscing,
    ]
};

#[derive(Default)]
struct Wire {
    gateway: Gateway,
    /// What the witness has yet to react to, and when that arrives.
    requests: Vec<(Ms, Output)>,
    /// The tick to send next, once the hello is answered.
    next: Option<i64>,
    resumes_after: i64,
    /// The tick after which it owes a proof that the world is full.
    full_after: Option<i64>,
    spoke_at: Ms,
}

struct World {
    seed: u32,
    draws: u32,
    now: Ms,
    policy: Policy,
    wake_at: Ms,
    moods: Vec<Mood>,
    wires: BTreeMap<LinkId, Wire>,
    /// The client's newest tick.
    seen: i64,
    /// For each action, the tick that settles it, and whether by expiry.
    fates: BTreeMap<ActionNumber, (i64, bool)>,
    /// When the client's turn at each gateway lapses, and where one has.
    turns: BTreeMap<Gateway, Ms>,
    lapsed: BTreeSet<Gateway>,
    lines: Vec<String>,
}

impl World {
    fn new(seed: u32, moods: Vec<Mood>) -> Self {
        let settings = Settings {
            tick_ms: TICK_MS,
            gateways: (0..moods.len()).collect(),
            finds_nearest: !seed.is_multiple_of(3),
            luck: i64::from(seed) * 377 % 1000,
            after: if seed % 5 == 4 { 80 } else { -1 },
        };
        Self {
            seed,
            draws: 0,
            now: START,
            lines: vec![json!({ "at": START, "settings": settings }).to_string()],
            seen: settings.after,
            policy: Policy::new(settings, START),
            wake_at: START,
            moods,
            wires: BTreeMap::new(),
            fates: BTreeMap::new(),
            turns: BTreeMap::new(),
            lapsed: BTreeSet::new(),
        }
    }

    /// What the witnesses and the timer do at this moment.
    fn step(&mut self) {
        let lapsed = self.turns.extract_if(.., |_, until| *until < self.now);
        self.lapsed.extend(lapsed.map(|(gateway, _)| gateway));
        for link in Vec::from_iter(self.wires.keys().copied()) {
            self.serve(link);
        }
        if self.now >= self.wake_at {
            let age_ms = if self.draw(10) == 0 { 9000 } else { 0 };
            self.tell(Input::Timeout { age_ms });
        }
    }

    fn draw(&mut self, below: usize) -> usize {
        self.draws += 1;
        hollowmere_rules::hash(self.seed, self.draws, 0) as usize % below
    }

    fn tell(&mut self, input: Input) {
        self.policy.handle(input, self.now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.policy.poll_output()));
        self.wake_at = self.policy.wake_at(self.now);
        assert!(self.wake_at > self.now || !matches!(input, Input::Timeout { .. }), "a busy loop");
        let (asked, line) = (self.policy.has_asked_around(), self.policy.best_line());
        let (halted, busy) = (self.policy.is_line_halted(), self.policy.is_busy(self.now));
        let step = json!([self.now, input, outputs, self.wake_at, asked, line, halted, busy]);
        self.lines.push(step.to_string());
        for output in outputs {
            let link = match output {
                Output::Dial { link, gateway } => {
                    self.wires.insert(link, Wire { gateway, ..Wire::default() });
                    assert!(self.wires.len() <= 2, "a third connection");
                    link
                }
                Output::Hello { link, .. }
                | Output::Ping { link }
                | Output::AskFull { link, .. }
                | Output::Submit { link, .. } => link,
                Output::Close { link } => {
                    self.wires.remove(&link).expect("only an open link is closed");
                    continue;
                }
                Output::Joined { .. } | Output::Left { .. } => continue,
            };
            let wire = self.wires.get_mut(&link).expect("only an open link is used");
            if let Output::Hello { .. } = output {
                wire.resumes_after = self.seen;
            }
            let round_trip_ms = [200, 150, 25, 300, 100][(wire.gateway + self.seed as usize) % 5];
            let is_held = self.moods[wire.gateway] == Mood::Flooded
                && matches!(output, Output::Submit { .. });
            wire.requests.push((self.now + round_trip_ms + 500 * Ms::from(is_held), output));
        }
    }

    /// Says at most one thing on this link.
    fn serve(&mut self, link: LinkId) {
        let (now, seen, luck) = (self.now, self.seen, self.draw(1000));
        let is_short = |it: &&Mood| matches!(it, Mood::HalfBusy | Mood::Flooded | Mood::Rationing);
        let is_full = 2 * self.moods.iter().filter(is_short).count() > self.moods.len();
        let Some(wire) = self.wires.get_mut(&link) else { return };
        let (mood, certified) = (self.moods[wire.gateway], (now - 400) / TICK_MS);
        let newest = match mood {
            Mood::CutOff => wire.next.map_or(seen, |next| next - 1).max(1),
            Mood::Stale => certified - 3,
            Mood::Reminiscing => certified - 7,
            _ => certified,
        };
        let is_due = wire.requests.first().is_some_and(|it| it.0 <= now) && mood != Mood::Paused;
        let input = match (is_due.then(|| wire.requests.remove(0).1), mood) {
            (_, Mood::Paused) => return,
            (_, Mood::Dead) if luck < 300 => Input::NotReady { link },
            (_, Mood::Dead) => Input::Lost { link, has_lied: false },
            (Some(Output::Dial { .. }), _) => Input::Opened { link },
            (Some(Output::Ping { .. }), _) => Input::Pong { link },
            (Some(Output::AskFull { after, .. }), _) => return wire.full_after = Some(after),
            (None, _) if is_full && wire.full_after.take_if(|it| *it < newest).is_some() => {
                Input::Full { link, tick: newest }
            }
            (Some(Output::Hello { .. }), Mood::Full) => {
                let return_ms = RETURN_MS_MAX * luck as Ms / 1000;
                let lasts_ms = return_ms.max(Wait::RETURN_MS_MIN.into()) + Ms::from(Wait::GRACE_MS);
                self.turns.insert(wire.gateway, now + lasts_ms);
                Input::Wait { link, ahead: luck as i64, return_ms }
            }
            (Some(Output::Hello { .. }), Mood::NotReady) => {
                let renewed = now + RETURN_MS_MAX + Ms::from(Wait::GRACE_MS);
                self.turns.entry(wire.gateway).and_modify(|until| *until = renewed);
                Input::NotReady { link }
            }
            (Some(hello @ Output::Hello { .. }), Mood::Crowded) if wire.spoke_at == 0 => {
                wire.spoke_at = now;
                wire.requests.insert(0, (now, hello));
                Input::Crowded { link }
            }
            (Some(Output::Hello { .. }), _) => {
                let next = if wire.resumes_after < 0 { newest } else { wire.resumes_after + 1 };
                (wire.next, wire.spoke_at) = (Some(next), now);
                Input::Status { link, newest }
            }
            (Some(Output::Submit { action, .. }), Mood::Busy | Mood::HalfBusy)
                if mood == Mood::Busy || luck < 400 =>
            {
                let rare = [Reason::OverAllowance, Reason::Duplicate, Reason::JoinElsewhere];
                Input::Refused {
                    link,
                    action,
                    reason: *rare.get(luck % 30).unwrap_or(&Reason::Busy),
                }
            }
            (Some(Output::Submit { action, .. }), Mood::TakingNoJoins) => {
                Input::Refused { link, action, reason: Reason::JoinElsewhere }
            }
            (Some(Output::Submit { action, .. }), _)
                if mood == Mood::Flooded
                    || (mood == Mood::Picky && action == 0)
                    || (mood == Mood::Rationing && action % 7 == 2) =>
            {
                Input::Refused { link, action, reason: Reason::Busy }
            }
            (Some(_), Mood::Censor | Mood::CutOff) => return,
            (Some(Output::Submit { action, .. }), _) => {
                let tick = now / TICK_MS + if mood == Mood::Tardy { 4 } else { 1 };
                self.fates.entry(action).and_modify(|fate| *fate = (tick, false).min(*fate));
                return;
            }
            _ => match wire.next {
                Some(next) if next <= newest && mood == Mood::Liar => {
                    Input::Lost { link, has_lied: true }
                }
                Some(next) if next <= newest => {
                    let tick = if newest >= next.max(seen) + 20 { newest } else { next };
                    (wire.next, wire.spoke_at) = (Some(tick + 1), now);
                    return self.bring(link, tick, mood == Mood::Reminiscing);
                }
                Some(_) if mood == Mood::Crowded && luck < 10 => Input::Crowded { link },
                Some(_) if now >= wire.spoke_at + 800 => {
                    wire.spoke_at = now;
                    if luck < 50 { Input::Heard { link } } else { Input::Status { link, newest } }
                }
                _ => return,
            },
        };
        self.tell(input);
    }

    fn bring(&mut self, link: LinkId, tick: i64, is_bare: bool) {
        // Now and then another device uses the allowance up.
        let mut receipts = if self.draw(40) == 0 { 16 } else { 0 };
        let settled = Vec::from_iter(self.fates.extract_if(.., |_, fate| fate.0 <= tick));
        for (action, (_, is_expired)) in settled {
            receipts += i64::from(!is_expired);
            self.tell(Input::Settled { action, is_expired });
        }
        self.seen = self.seen.max(tick);
        self.tell(Input::Tick { link, tick, age_ms: self.now - tick * TICK_MS, is_bare, receipts });
    }

    /// Each trace dwells on one mood.
    fn change_moods(&mut self) {
        let (theme, any) = (MOODS[self.seed as usize % MOODS.len()], MOODS[self.draw(MOODS.len())]);
        let gateway = self.draw(self.moods.len());
        let own = self.policy.own().map_or(gateway, |(_, own)| own);
        match self.draw(16) {
            0..3 => self.moods.fill(Mood::Honest),
            3..6 => self.moods.fill(theme),
            6..9 => self.moods[own] = theme,
            9..11 => self.moods[own] = any,
            11..13 => self.moods[..=gateway].fill(any),
            13 => self.tell(Input::Unhelpful),
            14 => self.tell(Input::Add { gateway }),
            _ => self.tell(Input::Remove { gateway }),
        }
    }
}

fn trace(seed: u32) -> Vec<String> {
    let count = [4, 7, 13, 4, 2, 64, 1][seed as usize % 7];
    let mut world = World::new(seed, vec![Mood::Honest; count]);
    // Every other trace begins with its mood everywhere, and for long.
    let is_lasting = seed.is_multiple_of(2);
    world.moods[..if is_lasting { count } else { 1 }].fill(MOODS[seed as usize % MOODS.len()]);
    while world.now < START + TRACE_MS {
        world.step();
        if world.seen >= 0 && world.draw(if seed % 4 == 3 { 15 } else { 80 }) == 0 {
            let (action, is_urgent) = (world.draws.into(), world.draw(15) == 0);
            let expiry = world.now / TICK_MS + if is_urgent { 96 } else { 20 };
            world.fates.insert(action, (expiry, true));
            let life_ms = expiry * TICK_MS - world.now;
            world.tell(Input::Act { action, is_urgent, life_ms, first_tick: expiry - 100 });
        }
        if world.draw(180) == 0 && (!is_lasting || world.now > START + 40_000) {
            world.change_moods();
        }
        world.now += STEP_MS;
    }
    world.lines
}

#[test]
fn the_recorded_traces_are_this_policys() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/policy.jsonl");
    let traces =
        Vec::from_iter((0..TRACES).flat_map(trace).chain(stories::recorded())).join("\n") + "\n";
    for why in ["lost", "silent", "stale", "far", "crowded", "swallowing"] {
        assert!(
            traces.contains(&format!(r#""why":"{why}""#)),
            "no trace leaves a witness as {why}"
        );
    }
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &traces).unwrap();
    }
    let committed = std::fs::read_to_string(path).unwrap();
    assert!(committed == traces, "the policy changed: every other client must change with it");
}

#[test]
fn no_mix_of_troubles_opens_a_third_connection_or_keeps_the_timer_busy() {
    (TRACES..400).for_each(|seed| drop(trace(seed)));
}
