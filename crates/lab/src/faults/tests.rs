use std::{time::Duration, time::SystemTime};

use bytes::Bytes;
use commonware_runtime::{
    Blob, Clock, ReadOptions, Runner, Storage, Supervisor, WriteOptions, deterministic, tokio,
};
use hollowmere_host::time;
use hollowmere_network::{Channel, Deliver, Outbox, To};
use hollowmere_state::{Disk, Folder};

use super::*;
use crate::workload::Network;

fn faults() -> Faults {
    let workload = "name = 'test'\nseed = 1\nphase = [{ for_s = 1 }]\n\
        world = { witnesses = 4, citizens = 10, entities = 50, state_mb = 1 }\n\
        fault = [{ at_s = 0, do = 'power_loss', who = { all = true } }]";
    Faults::new(&workload.parse().unwrap(), 0, 0)
}

fn simulate<F: Future<Output = ()>>(story: impl FnOnce(deterministic::Context) -> F) {
    deterministic::Runner::seeded(1).start(story);
}

/// The far side of a wrapper: notes the peer, the milliseconds since the start and the first byte.
struct Record(deterministic::Context, SystemTime, Mutex<Vec<(WitnessId, u128, u8)>>);

impl Record {
    fn new(context: &deterministic::Context) -> Arc<Self> {
        Arc::new(Self(context.child("record"), context.current(), Mutex::default()))
    }

    async fn after_a_minute(&self) -> Vec<(WitnessId, u128, u8)> {
        self.0.sleep(Duration::from_secs(60)).await;
        std::mem::take(&mut self.2.lock())
    }
}

impl Deliver for Record {
    fn deliver(&self, peer: WitnessId, _: Channel, message: Bytes) {
        let age = self.0.current().duration_since(self.1).unwrap();
        self.2.lock().push((peer, age.as_millis(), message[0]));
    }
}

impl Outbox for Record {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        let peers = if let To::One(peer) = to { peer..peer + 1 } else { 1..4 };
        peers.for_each(|peer| self.deliver(peer, channel, message.clone()));
    }
}

#[test]
fn a_hop_is_never_shorter_than_asked_and_loss_delays_a_link_without_reordering_it() {
    simulate(|context| async move {
        let network = Network { round_trip_ms: 200.0, jitter_ms: 10.0, ..Network::default() };
        for (loss_percent, slowest_ms) in [(0.0, 104..108), (5.0, 350..2_000)] {
            let (record, network) = (
                Record::new(&context),
                Network { loss_percent, plain_links: true, ..network.clone() },
            );
            let arrivals = Arrivals::new(context.child("in"), record.clone(), &network, 0, 4, 7);
            (0..200).for_each(|number| arrivals.deliver(1, Channel::Votes, vec![number].into()));
            let arrived = record.after_a_minute().await;
            assert!(arrived.iter().map(|message| message.2).eq(0..200));
            assert!(arrived[0].1 >= 100 && slowest_ms.contains(&arrived[199].1), "{arrived:?}");
        }
    });
}

#[test]
fn a_hop_takes_half_the_round_trip_between_the_two_regions() {
    simulate(|context| async move {
        let round_trips_ms = vec![vec![20.0, 300.0], vec![300.0, 80.0]];
        let network = Network { regions: vec![1, 3], round_trips_ms, ..Network::default() };
        let record = Record::new(&context);
        let arrivals = Arrivals::new(context.child("in"), record.clone(), &network, 3, 4, 7);
        (0..2).for_each(|from| arrivals.deliver(from, Channel::Votes, vec![0].into()));
        let arrived = record.after_a_minute().await;
        assert!(arrived.iter().map(|it| (it.0, it.1 / 10)).eq([(1, 4), (0, 15)]), "{arrived:?}");
    });
}

#[test]
fn a_cap_holds_over_all_links_and_bulk_for_one_peer_does_not_delay_a_vote_for_another() {
    simulate(|context| async move {
        let record = Record::new(&context);
        let network = Network { witness_mbit_s: Some(8.0), ..Network::default() };
        let outbox = FaultyOutbox::new(context.child("out"), record.clone(), &network, faults());
        for peer in [1, 2].repeat(10) {
            outbox.send(To::One(peer), Channel::Asks, vec![0; 100_000].into());
        }
        outbox.send(To::One(3), Channel::Votes, vec![1; 100].into());
        let sent = record.after_a_minute().await;
        assert_eq!(sent[0], (3, 0, 1));
        assert!((2_000..2_010).contains(&sent[20].1), "2 MB at 1 MB/s: {sent:?}");
    });
}

#[test]
fn a_partition_drops_and_slowness_delays_even_what_is_sent_after_it_has_ended() {
    simulate(|context| async move {
        let (record, faults) = (Record::new(&context), faults());
        let outbox = FaultyOutbox::new(
            context.child("out"),
            record.clone(),
            &Network::default(),
            faults.clone(),
        );
        faults.set(Conditions {
            cut_off_from: [1, 2].into(),
            send_delay_ms: 500,
            ..Conditions::default()
        });
        outbox.send(To::All, Channel::Votes, vec![1].into());
        faults.set(Conditions::default());
        outbox.send(To::All, Channel::Votes, vec![2].into());
        assert_eq!(record.after_a_minute().await, [(1, 0, 2), (2, 0, 2), (3, 500, 1), (3, 500, 2)]);
    });
}

#[test]
fn a_loss_of_power_takes_exactly_what_no_finished_sync_covered() {
    let (home, faults) = (tempfile::tempdir().unwrap(), faults());
    let (log, state) = (home.path().join("log"), home.path().join("state"));
    let runner = || tokio::Runner::new(tokio::Config::new().with_storage_directory(&log));
    runner().start(async |context| {
        let storage = FaultyContext::new(context, faults.clone());
        let (blob, _) = storage.open("votes", b"1").await.unwrap();
        blob.write_at(0, &b"saved"[..], WriteOptions::default()).await.unwrap();
        let sync = blob.start_sync().await;
        blob.write_at(3, &b"LOST"[..], WriteOptions::default()).await.unwrap();
        sync.await.unwrap();
        blob.resize(1).await.unwrap();
    });
    let disk =
        FaultyDisk::new(Arc::new(Folder::open(&state).unwrap()), faults.clone(), drop).unwrap();
    disk.write("draft", 0, b"saved").unwrap();
    disk.sync("draft").unwrap();
    disk.write("draft", 3, b"LOST").unwrap();
    disk.rename("draft", "pages").unwrap();

    assert_eq!(std::mem::take(&mut *faults.cut_power()).lose(&log, &state).unwrap(), 3);
    assert_eq!(std::fs::read(state.join("pages")).unwrap(), b"saved");
    runner().start(async |context| {
        let (blob, length) = context.open("votes", b"1").await.unwrap();
        let votes = blob.read_at(0, length as usize, ReadOptions::default()).await.unwrap();
        assert_eq!(votes.freeze().coalesce().as_ref(), b"saved");
    });
}

#[test]
fn a_full_disk_refuses_writes_a_slow_one_delays_syncs_and_a_wrong_clock_moves_only_the_wall_time() {
    simulate(|context| async move {
        let faults = faults();
        let wrapped = FaultyContext::new(context.child("witness"), faults.clone());
        let (blob, _) = wrapped.open("log", b"1").await.unwrap();
        let (disk_full, sync_delay_ms, clock_offset_ms) = (true, 300, 4_000);
        faults.set(Conditions {
            disk_full,
            sync_delay_ms,
            clock_offset_ms,
            ..Conditions::default()
        });
        assert!(blob.write_at(0, &b"x"[..], WriteOptions::default()).await.is_err());
        assert!(wrapped.open("log", b"2").await.is_err());

        let start = context.current();
        let waited_ms = || context.current().duration_since(start).unwrap().as_millis();
        blob.sync().await.unwrap();
        assert!((300..310).contains(&waited_ms()));
        let (skewed, right) = (time::now(&wrapped), time::now(&context));
        assert_eq!((skewed.instant, skewed.wall.0), (right.instant, right.wall.0 + 4_000));
    });
}
