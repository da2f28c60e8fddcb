//! After a crash everywhere a tick may be certified and held by nobody. Only voting makes it again,
//! and a witness that waits for the tick, or downloads it, does not vote.

use bytes::Bytes;
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use hollowmere_history::Archive;
use hollowmere_host::time::WallClock;
use hollowmere_network::{Channel, Deliver, Inbox, Outbox, To};
use hollowmere_protocol::{Header, Tick, WitnessId, encode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::Threads;
use hollowmere_testing::{MemoryDisk, TestCommittee, Town};
use hollowmere_witness::{
    Config, PhaseLabel, Role,
    message::{Message, Report},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

#[derive(Default)]
struct HasVoted(AtomicBool);

impl Outbox for HasVoted {
    fn send(&self, _: To, channel: Channel, _: Bytes) {
        self.0.fetch_or(channel == Channel::Votes, SeqCst);
    }
}

#[derive(Debug, PartialEq)]
struct Conduct {
    votes: bool,
    downloads: bool,
}

/// What witness 0 of 4 does in 30 s, while so many peers report tick 1 and none of them serves it.
fn conduct_with(claimant_count: WitnessId) -> Conduct {
    deterministic::Runner::default().start(|context| async move {
        let (params, disk) = (Town::params(100, 1), Arc::new(MemoryDisk::default()));
        let roots = hollowmere_testing::found(&params, Some(disk.clone()), &Threads::ONE).unwrap();
        let committee = TestCommittee::new(4, context.wall().0, params, roots);
        let (founding, key) = (committee.founding.clone(), committee.keys[0].clone());
        let first = founding.first_header();
        let header = Header { tick: Tick(1), previous: first.state_hash(), ..first };
        let claim = Message::Report(Report {
            saved: committee.certificate(header, 1..4).into(),
            is_reliable: true,
            standing: hollowmere_witness::Standing::Sure,
            nonce: 0,
            previews: Vec::new(),
            attestations: Vec::new(),
            probing: Default::default(),
        });
        let no_claim = Message::empty_report(&founding);

        hollowmere_witness::found_log(&context, &key).await.unwrap();
        let (has_voted, inbox) = (Arc::new(HasVoted::default()), Inbox::new(4));
        let role = Role::Witness { key, outbox: has_voted.clone(), inbox: inbox.clone() };
        let config =
            Config::new(founding, &Hollowmere, role, disk, Archive::memory(), Threads::ONE);
        let witness = hollowmere_witness::start(context.child("node"), config);

        let mut downloads = false;
        // The claims begin after 1 s. A twin's beacon delays the engine by 5 s, so no vote comes before them.
        inbox.deliver(0, Channel::Cuts, Bytes::new());
        for round in 1..=60 {
            context.sleep(Duration::from_millis(500)).await;
            let status = witness.status();
            downloads |= status.phase == PhaseLabel::Downloading;
            for peer in 1..4 {
                let report = if round > 2 && peer <= claimant_count { &claim } else { &no_claim };
                inbox.deliver(peer, Channel::Attestations, encode(report).into());
            }
            if round == 10 {
                witness.vouch(status.start.unwrap());
            }
        }
        Conduct { votes: has_voted.0.load(SeqCst), downloads }
    })
}

#[test]
fn a_witness_waits_for_a_certified_tick_only_if_more_peers_claim_it_than_may_lie() {
    assert_eq!(conduct_with(1), Conduct { votes: true, downloads: false });
    assert_eq!(conduct_with(2), Conduct { votes: false, downloads: true });
}
