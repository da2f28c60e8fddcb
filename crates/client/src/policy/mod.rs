//! When to connect, to whom, and when to send an action: the state machine of `docs/reference/client-policy.md`.
//!
//! Inputs and the time go in, and outputs come out. The policy knows no bytes and no proofs, and computes only with
//! whole numbers, so the TypeScript and Python clients repeat the traces in `vectors/policy.jsonl` exactly.

mod backoff;
mod busy;
mod choice;
mod line;
mod links;
mod patience;
mod sender;
#[cfg(test)]
mod tests;

use crate::{Gateway, LinkId};
use hollowmere_protocol::{WitnessId, api::Reason};
use links::Links;
use patience::Blame;
use sender::Sender;
use std::collections::BTreeSet;

/// A duration in milliseconds, or a reading of the monotonic clock.
pub type Ms = i64;
/// Names one action, in the order in which they were signed.
pub type ActionNumber = u64;

pub const NEVER: Ms = 1 << 50;
const LONG_AGO: Ms = -NEVER;
/// A tick that is younger than this when it comes is *timely*.
const TIMELY_MS: Ms = 1300;
/// A refusal or a late action is forgotten after this many ticks.
const MEMORY_TICKS: i64 = 10;

#[derive(Clone, Debug)]
#[cfg_attr(test, derive(serde::Serialize))]
pub struct Settings {
    pub tick_ms: Ms,
    /// In the order in which to try them.
    pub gateways: Vec<Gateway>,
    pub finds_nearest: bool,
    /// A random number below 1,000, by which clients fall out of step.
    pub luck: i64,
    /// The tick that the client holds at its start, or -1.
    pub after: i64,
}

#[derive(Clone, Copy, Debug)]
#[cfg_attr(test, derive(serde::Serialize), serde(tag = "type", rename_all = "snake_case"))]
pub enum Input {
    /// With the newest tick's age by the wall clock, or else 0.
    Timeout {
        age_ms: Ms,
    },
    Opened {
        link: LinkId,
    },
    /// A frame that is none of the following.
    Heard {
        link: LinkId,
    },
    Status {
        link: LinkId,
        newest: i64,
    },
    /// With the number of the link's last ping.
    Pong {
        link: LinkId,
    },
    /// A new tick must be verified. `receipts` counts the citizen's, and a bare tick has no surroundings.
    Tick {
        link: LinkId,
        tick: i64,
        age_ms: Ms,
        is_bare: bool,
        receipts: i64,
    },
    Refused {
        link: LinkId,
        action: ActionNumber,
        reason: Reason,
    },
    Wait {
        link: LinkId,
        ahead: i64,
        return_ms: Ms,
    },
    Crowded {
        link: LinkId,
    },
    /// A proof that this tick was full, which must be verified.
    Full {
        link: LinkId,
        tick: i64,
    },
    /// The goodbye of that name.
    NotReady {
        link: LinkId,
    },
    /// The connection ended, or the witness said goodbye, or it sent what the client cannot take.
    Lost {
        link: LinkId,
        has_lied: bool,
    },
    /// No door takes the action before it holds the tick before `first_tick`.
    Act {
        action: ActionNumber,
        is_urgent: bool,
        life_ms: Ms,
        first_tick: i64,
    },
    /// Comes before the tick that settles the action.
    Settled {
        action: ActionNumber,
        is_expired: bool,
    },
    /// The own witness leaves a question about skipped ticks unanswered.
    Unhelpful,
    /// One more gateway, or a new witness in a known one's place.
    Add {
        gateway: Gateway,
    },
    /// Never dial this gateway again.
    #[cfg_attr(not(test), expect(dead_code, reason = "only the other clients give liars up"))]
    Remove {
        gateway: Gateway,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize), serde(tag = "type", rename_all = "snake_case"))]
pub enum Output {
    Dial { link: LinkId, gateway: Gateway },
    Hello { link: LinkId, spare_ticks: u64 },
    Ping { link: LinkId },
    Submit { link: LinkId, action: ActionNumber },
    AskFull { link: LinkId, after: i64 },
    Close { link: LinkId },
    Joined { gateway: Gateway },
    Left { gateway: Gateway, why: Why },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(serde::Serialize), serde(rename_all = "snake_case"))]
pub enum Why {
    /// For the reason that the caller had for [`Input::Lost`].
    Lost,
    Silent,
    Stale,
    Far,
    Crowded,
    Swallowing,
}

pub struct Policy {
    links: Links,
    sender: Sender,
}

impl Policy {
    /// Dials at the first [`Input::Timeout`].
    pub fn new(settings: Settings, now: Ms) -> Self {
        Self { sender: Sender::new(settings.tick_ms), links: Links::new(settings, now) }
    }

    pub fn handle(&mut self, input: Input, now: Ms) {
        let Self { links, sender } = self;
        let mut is_news = false;
        match input {
            Input::Timeout { age_ms } => links.handle_age(age_ms, now),
            Input::Opened { link } => links.handle_opened(link, sender, now),
            Input::Heard { link } => links.handle_heard(link, now),
            Input::Status { link, newest } => links.handle_status(link, newest, sender, now),
            Input::Pong { link } => links.handle_pong(link, now),
            Input::Tick { link, tick, age_ms, is_bare, receipts } => {
                is_news = tick > links.newest;
                let has_applied = sender.has_receipt();
                if is_news {
                    sender.busy.handle_news(tick);
                    let since_last_ms = links.handle_news(tick, age_ms, is_bare, now);
                    let blame = sender.handle_tick(since_last_ms, age_ms, receipts, now);
                    if blame.is_some() || (has_applied && !links.is_moving(now)) {
                        links.set_blame(blame);
                    }
                    if has_applied {
                        links.handle_receipt();
                    }
                    if age_ms < TIMELY_MS {
                        links.handle_timely(sender, now);
                    }
                }
                links.handle_tick(link, tick, (is_news, is_bare), sender, now);
            }
            Input::Refused { link, action, reason } => {
                links.handle_heard(link, now);
                if links.own().is_some_and(|own| own.id == link) {
                    sender.handle_refusal(action, reason, now);
                    match reason {
                        Reason::Busy if sender.is_wary() => links.set_blame(Some(Blame::Blocking)),
                        Reason::Busy => links.handle_busy(now),
                        Reason::JoinElsewhere => links.set_blame(Some(Blame::Blocking)),
                        _ => {}
                    }
                }
            }
            Input::Wait { link, ahead, return_ms } => {
                links.handle_wait(link, ahead, return_ms, sender, now)
            }
            Input::Crowded { link } => links.handle_crowded(link, now),
            Input::Full { link, tick } => {
                links.handle_full(link, now);
                sender.busy.handle_proof(tick);
            }
            Input::Lost { link, has_lied } => links.handle_lost(link, has_lied, now),
            Input::NotReady { link } => {
                links.handle_not_ready(link, now);
                links.handle_stalled(link);
                links.handle_lost(link, false, now);
            }
            Input::Unhelpful => links.complain(),
            // These come whether or not frames lie unread, so they must judge no witness.
            Input::Act { action, is_urgent, life_ms, first_tick } => {
                let may_send = links.own().is_some() && first_tick <= links.newest + 1;
                if sender.add(action, is_urgent, (life_ms, first_tick), may_send, now) {
                    links.submit(action);
                }
                return;
            }
            Input::Settled { action, is_expired } => return sender.settle(action, is_expired, now),
            Input::Add { gateway } => return links.add(gateway),
            Input::Remove { gateway } => return links.choice.remove(gateway),
        }
        links.steer(sender, now);
        let has_joined = std::mem::take(&mut links.has_joined);
        if has_joined {
            sender.handle_move(links.left_for == Why::Far);
        }
        // A wary client leaves at the first `busy`, so it needs the proof before that.
        let is_wary = has_joined && sender.is_wary() && links.left_for != Why::Far;
        // Not right after an answer, or a cheat could keep the client checking old proofs.
        let is_due = is_news || matches!(input, Input::Refused { .. });
        if (is_wary || (is_due && sender.busy.is_recent(now)))
            && let Some(after) = sender.busy.wanted_after()
        {
            links.ask_full(after);
        }
        if (has_joined || is_news) && links.own().is_some() && !links.is_moving(now) {
            for action in sender.release(links.newest, now) {
                links.submit(action);
            }
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.links.outputs.pop_front()
    }

    /// When the next [`Input::Timeout`] is due, if the last input was at `now`.
    pub fn wake_at(&self, now: Ms) -> Ms {
        self.links.wake_at(now).min(NEVER)
    }

    /// The own link, once it has answered.
    pub fn own(&self) -> Option<(LinkId, Gateway)> {
        self.links.own().map(|own| (own.id, own.gateway))
    }

    pub fn is_silent(&self, now: Ms) -> bool {
        self.links.is_silent(now)
    }

    /// Whether the own door has lately said `busy`, so that actions may be held back.
    pub fn is_busy(&self, now: Ms) -> bool {
        self.sender.busy.is_recent(now)
    }

    /// Whether as many other witnesses as a halt calls for have had their turn since the newest tick.
    pub fn has_asked_around(&self) -> bool {
        self.links.opinions + 1 >= self.links.gateways_for(4)
    }

    /// Takes the seat that a gateway names. Gateways of one seat are one opinion on whether the world is late.
    pub fn handle_seat(&mut self, gateway: Gateway, seat: Option<WitnessId>) {
        self.links.seats.insert(gateway, seat);
    }

    /// Gateways of one seat count once.
    pub fn opinions_among(&self, gateways: &BTreeSet<Gateway>) -> usize {
        self.links.opinions_among(gateways)
    }

    /// The gateway in whose line the client has its best place.
    pub fn best_line(&self) -> Option<Gateway> {
        self.links.line.best()
    }

    /// Whether the client has a place in line, and the gateways have since said that they are not ready.
    pub fn is_line_halted(&self) -> bool {
        self.links.is_line_halted()
    }

    /// The next in a fixed circle of all gateways.
    pub fn gateway_after(&self, gateway: Gateway) -> Option<Gateway> {
        self.links.choice.after(gateway)
    }

    pub fn gateway_count(&self) -> usize {
        self.links.choice.count() as usize
    }
}
