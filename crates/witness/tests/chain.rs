//! How a witness keeps the chain of hand-overs, and gets it back.

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Spawner, Supervisor, deterministic};
use hollowmere_history::{Archive, History};
use hollowmere_host::time::WallClock;
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, Peers, To};
use hollowmere_protocol::{Epoch, Founding, Header, Inputs, Receipts, Tick, TickRecord, encode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::Threads;
use hollowmere_testing::{MemoryDisk, TestCommittee, Town, net::Net, path::Path};
use hollowmere_witness::{
    Config, Handle, Role,
    message::{Message, Report},
};
use std::{sync::Arc, time::Duration};

/// Witness 0 of 4, or a follower, with a state folder that holds only the first state.
fn start(context: deterministic::Context, founding: Arc<Founding>, role: Role) -> Handle {
    let disk = Arc::new(MemoryDisk::default());
    hollowmere_testing::found(&founding.world, Some(disk.clone()), &Threads::ONE).unwrap();
    let config = Config::new(founding, &Hollowmere, role, disk, Archive::memory(), Threads::ONE);
    hollowmere_witness::start(context, config)
}

fn founders(founded_at_ms: u64) -> TestCommittee {
    let params = Town::params(100, 1);
    let roots = hollowmere_testing::found(&params, None, &Threads::ONE).unwrap();
    TestCommittee::new(4, founded_at_ms, params, roots)
}

/// The state may be computed again, so all witnesses may lose it at once. History cannot.
#[test]
fn history_keeps_its_newest_ticks_when_the_state_folder_is_lost_and_no_peer_answers() {
    deterministic::Runner::default().start(|context| async move {
        let mut founders = founders(context.wall().0);
        founders.hand_over(3, Tick(201));
        let founding = founders.founding.clone();
        let (tick, inputs, receipts) =
            (founding.committees.newest().first_tick(), Inputs::default(), Receipts::new([]));
        let header = Header { tick, epoch: Epoch(1), ..founding.first_header() };
        let certificate = founders.certify(header).certificate().clone();
        let record = Arc::new(TickRecord::new(certificate, inputs, &receipts));

        let config = hollowmere_history::Config::new(founding.clone(), Archive::memory());
        let save = |context| async {
            History::open(context, config).await.unwrap().append(record).await.unwrap();
        };
        context.child("history").spawn(save).await.unwrap();
        for (name, founding) in [("before", founding.clone()), ("after", founding.fresh().into())] {
            let run = |context: deterministic::Context| async move {
                let peers = Peers::new([1], |_, _, _| async { None });
                let node = start(context.child("node"), founding, Role::Follower { peers });
                context.sleep(Duration::from_secs(2)).await;
                node.history_status().unwrap().newest
            };
            context.sleep(Duration::from_secs(1)).await;
            assert_eq!(context.child(name).spawn(run).await.unwrap(), tick, "{name}");
        }
    });
}

/// The links open before the log is read. The founders' keys have leaked, and sign a second chain.
#[test]
fn a_caller_cannot_get_ahead_of_the_chain_in_the_log() {
    deterministic::Runner::default().start(|context| async move {
        let [mut world, mut thief] = [(); 2].map(|()| founders(context.wall().0));
        world.hand_over(3, Tick(201));
        thief.hand_over(2, Tick(201));
        let before = world.founding.clone();
        let save = |context: deterministic::Context| async move {
            let peers = Peers::new([1], |_, _, _| async { None });
            let _node = start(context.child("node"), before, Role::Follower { peers });
            context.sleep(Duration::from_secs(2)).await;
        };
        context.child("before").spawn(save).await.unwrap();

        let (founding, inbox) = (Arc::<Founding>::from(world.founding.fresh()), Inbox::new(4));
        let (key, mut net) = (world.keys[0].clone(), Net::new(Path::default(), 1));
        net.start_with(0, &founding, &key, |setup| setup.inbox = Arc::new(inbox.clone()));
        let mut offer = |caller: &TestCommittee| {
            net.start(9, &caller.founding, &caller.keys[2]);
            net.run_ms(2_000);
        };
        offer(&thief);
        let outbox = Arc::new(Informant { inbox: Inbox::new(4), chain: Vec::new() });
        let role = Role::Witness { key, outbox, inbox };
        let _witness = start(context.child("after"), founding.clone(), role);
        context.sleep(Duration::from_secs(1)).await;
        assert_eq!(founding.committees.newest().id(), world.founding.committees.newest().id());

        world.hand_over(2, Tick(402));
        offer(&world);
        assert_eq!(founding.committees.newest().epoch(), Epoch(2), "now callers are heard");
    });
}

/// Peer 1 answers every request for hand-overs, and nothing else.
struct Informant {
    inbox: Inbox,
    chain: Vec<u8>,
}

impl Outbox for Informant {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let topic = hollowmere_network::Topic::Handovers as u8;
        if (to, channel) == (To::One(1), Channel::Asks) && message[0] == topic {
            let answer = [&[0], &message[1..9], &self.chain].concat();
            self.inbox.deliver(1, Channel::Asks, answer.into());
        }
    }
}

/// Honest peers no longer report in an epoch that is over, so the cheat's are all that it hears.
#[test]
fn a_cheat_that_shows_old_certificates_one_by_one_cannot_hide_a_hand_over() {
    deterministic::Runner::default().start(|context| async move {
        let mut founders = founders(context.wall().0);
        founders.hand_over(3, Tick(201));
        context.sleep(Duration::from_secs(600)).await;
        let (founding, inbox) = (Arc::<Founding>::from(founders.founding.fresh()), Inbox::new(4));
        let chain = encode(&founders.founding.committees.handovers_after(Epoch(0)));
        let outbox = Arc::new(Informant { inbox: inbox.clone(), chain });
        let role = Role::Witness { key: founders.keys[0].clone(), outbox, inbox: inbox.clone() };
        let _witness = start(context.child("node"), founding.clone(), role);
        for tick in Tick(1).through(Tick(60)) {
            let header = Header { tick, ..founding.first_header() };
            let report = Message::Report(Report {
                saved: founders.certificate(header, 0..3).into(),
                is_reliable: true,
                standing: hollowmere_witness::Standing::Sure,
                nonce: 0,
                previews: Vec::new(),
                attestations: Vec::new(),
                probing: Default::default(),
            });
            inbox.deliver(2, Channel::Attestations, encode(&report).into());
            context.sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(founding.committees.newest().epoch(), Epoch(1));
    });
}
