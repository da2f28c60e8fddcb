//! `flood`, and the answers that a cheat was slow with.

use hollowmere_ordering::engine::View;
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::Nullify;
use commonware_runtime::Clock;
use hollowmere_host::time::UnixMs;
use hollowmere_network::{Channel, To, Topic};
use hollowmere_ordering::{
    engine::{self, Digest, Vote},
    lanes::{Batch, BatchBody, Claim, Demand, Head},
    message::{Message, Proposal, Wanted},
    pacemaker::{Backing, Ticket},
};
use hollowmere_protocol::{
    Action, CheckedAction, Domain, Hash, Tick, WitnessId, encode, keys::SecretKey,
};
use hollowmere_state::catch_up;
use hollowmere_witness::message::{Message as WitnessMessage, Report};

use super::{Cheater, league::BATCHES_MAX};
use crate::workload::{Cheat, Network};

const ROUND_MS: u64 = 100;
/// A slow answer comes after an asker has given it up, or nearly.
const ROUNDS_PER_SLOW_ANSWER: u64 = 30;
/// For each peer and round, on a link without a cap. On one machine more would measure the machine.
const JUNK_BYTES_UNCAPPED: usize = 16 << 10;

pub async fn run(clock: &impl Clock, cheater: &Cheater, network: Network) {
    let (mut useless, mut junk) = (Vec::new(), Bytes::new());
    for round in 0.. {
        clock.sleep(Duration::from_millis(ROUND_MS)).await;
        if round % ROUNDS_PER_SLOW_ANSWER == 0 {
            let slow = cheater.memory.lock().delayed.pop_front();
            slow.into_iter().for_each(|(to, it)| cheater.outbox.send(to, Channel::Asks, it));
        }
        if !cheater.does(Cheat::Flood) {
            continue;
        }
        let is_first = useless.is_empty();
        if is_first {
            (useless, junk) = (cheater.useless_actions(), cheater.junk(&network));
        }
        cheater.fill_lane(&useless);
        for (channel, message) in cheater.noise(round, is_first, &useless[0], &junk) {
            cheater.did("flooded");
            cheater.outbox.send(To::All, channel, message);
        }
    }
}

impl Cheater {
    /// Well signed, by a key that acts for nobody.
    pub(super) fn useless_action(&self, number: u32, verb_bytes: usize) -> CheckedAction {
        let key =
            SecretKey::from_seed(&Domain::named("hollowmere/flood").hash_encoded(&self.me()).0);
        let verb = vec![0; verb_bytes].into();
        let action = Action::sign(&self.founding, &key, number, number.into(), Tick(0), verb);
        action.check(&self.founding).expect("it was just signed")
    }

    /// The shortest, and as many as one cut can name of a lane.
    fn useless_actions(&self) -> Vec<CheckedAction> {
        let count =
            (BATCHES_MAX * self.founding.batch_work_max()).min(self.founding.tick_work as usize);
        (0..count as u32).map(|it| self.useless_action(it, 1)).collect()
    }

    pub(super) fn fill_lane(&self, actions: &[CheckedAction]) {
        let handle = self.handle.get().expect("it has started");
        // Copies within a tick would drop out before execution.
        let first = self.submitted_count.load(Relaxed) % actions.len();
        let offered = actions[first..].iter().chain(&actions[..first]);
        let count = offered.take_while(|&action| handle.submit(action.clone()).is_ok()).count();
        self.submitted_count.fetch_add(count, Relaxed);
        if count > 0 {
            self.did("filled its lane");
        }
    }

    /// What its link carries to each peer in a round.
    fn junk(&self, network: &Network) -> Bytes {
        let peers = self.founding.size() as f64 - 1.0;
        let share = |mbit_s| (mbit_s * 125.0 * ROUND_MS as f64 / peers) as usize;
        let length = network.mbit_s().map_or(JUNK_BYTES_UNCAPPED, share);
        let mut junk = vec![0; length.clamp(256, hollowmere_network::MESSAGE_BYTES_MAX)];
        blake3::Hasher::new().finalize_xof().fill(&mut junk);
        junk.into()
    }

    /// Bids with false tickets for this term and the next, claims of batches that do not exist, and
    /// whatever else makes a peer think again about its leader.
    fn noise_on_leaders(&self, round: u64, view: View) -> Vec<Message> {
        let Some(cut) = self.memory.lock().newest_cut().cloned() else { return Vec::new() };
        let (term, junk) = (engine::first_of_term(view), Domain::named("hollowmere/flood"));
        let (lane, digest) = (round as usize % self.founding.size(), junk.hash_encoded(&round));
        let base = cut.heads.get(lane).map_or(0, |head| head.height);
        let heights = (1..=64).map(|above| base.saturating_add(above));
        let claims = heights.map(|height| Claim {
            head: Head { height, digest },
            is_first_hand: true,
            size_kib: u16::MAX,
        });
        let mut noise = vec![
            Message::Holds(vec![(lane as WitnessId, claims.collect())], None),
            Message::Backing(Backing { view: term, bidder: lane as WitnessId, lot: Hash::EMPTY }),
            Message::Complaint { term },
            Message::Pulse,
            Message::Ping(round),
            Message::Pong {
                nonce: round,
                sync_ms: u16::MAX,
                check_ms: 0,
                wall: UnixMs(u64::MAX),
                stepped_ms: 0,
                doubts: false,
            },
        ];
        let (parent, ticket) = (view, Some(Ticket::sign(&self.committee, &self.key, View(0))));
        for view in [term, engine::next_term(view)] {
            let bid = Proposal { view, parent, ticket, cut: cut.clone(), leads_ms: Vec::new() };
            noise.push(Message::Proposal(bid));
        }
        noise
    }

    /// Each round has junk, bad signatures, and the requests that cost the most to answer.
    fn noise(
        &self,
        round: u64,
        is_first: bool,
        action: &Action,
        junk: &Bytes,
    ) -> Vec<(Channel, Bytes)> {
        let (me, status) = (self.me(), self.handle.get().expect("it has started").status());
        let heads = self.memory.lock().newest_cut().map_or(Vec::new(), |cut| cut.heads.clone());
        let any_channel = Channel::ALL[round as usize % Channel::ALL.len()];
        let mut noise = vec![(Channel::Batches, junk.clone()), (any_channel, junk.slice(..200))];

        // It is well formed and well sealed, so that its action's signature has to be checked.
        let mut forged = action.clone();
        forged.body.sequence = round + 1;
        let parent = heads.get(usize::from(me)).copied().unwrap_or_default();
        let (actions, closing, demand) = (vec![forged; 16], false, Demand::default());
        let body = BatchBody {
            lane: me,
            parent,
            start: round,
            sealed_at: UnixMs(0),
            closing,
            demand,
            actions,
        };
        if is_first || round.is_multiple_of(6) {
            let batch = Batch::seal(&Batch::namespace(&self.committee), self.key.ed25519(), body);
            // Ahead of the junk, after which peers would not even look at it.
            noise.insert(0, (Channel::Batches, batch.bytes));
        }
        let mut add = |channel, bytes: Vec<u8>| noise.push((channel, bytes.into()));

        let view = self.memory.lock().view;
        let round_of_view = engine::round(self.epoch(), view + round % 2);
        if let Some(vote) = Nullify::sign::<Digest>(self.scheme(), round_of_view) {
            let mut vote = Vote::Nullify(vote).encode().to_vec();
            *vote.iter_mut().nth_back(8).expect("it ends in a signature") ^= 1;
            add(Channel::Votes, vote);
        }
        if let Some(newest) = self.handle.get().and_then(|it| it.recent().newest().cloned()) {
            let mut saved = Box::new(newest.certified.certificate().clone());
            (saved.header.tick, saved.header.entities) =
                (status.saved + 2 + round % 5, Hash::EMPTY);
            let report = WitnessMessage::Report(Report {
                saved,
                is_reliable: true,
                standing: hollowmere_witness::Standing::Sure,
                nonce: round,
                previews: Vec::new(),
                attestations: Vec::new(),
                probing: Default::default(),
            });
            add(Channel::Attestations, encode(&report));
        }

        for message in self.noise_on_leaders(round, view) {
            add(Channel::Cuts, encode(&message));
        }
        let wanted = (0..).zip(heads).map(|(lane, head)| Wanted::Batches { lane, head, above: 0 });
        add(Channel::Cuts, encode(&Message::Want(wanted.collect())));
        add(Channel::Cuts, encode(&Message::Unsure { nonce: round }));
        let blocks = (0..8).map(|block| catch_up::BlockRequest { block, fingerprints: Vec::new() });
        let blocks =
            catch_up::Request::Blocks { tick: status.saved, salt: 0, blocks: blocks.collect() };
        // From tick 1, as many as may be, the first piece, without waiting.
        let history = (1u64, u16::MAX, 0u16, false);
        match round % 2 {
            0 => add(Channel::Asks, encode(&(Topic::Snapshot as u8, round, blocks))),
            _ => add(Channel::Asks, encode(&(Topic::History as u8, round, history))),
        }
        noise
    }
}
