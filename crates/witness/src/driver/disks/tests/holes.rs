//! A witness that has only its archive left, beside peers that have no state either.

use super::{
    swapped::{next_record, town},
    *,
};
use bytes::Bytes;
use commonware_runtime::Spawner;
use hollowmere_host::Tasks;
use hollowmere_network::{Asker, Channel, Deliver, Inbox, Outbox, To, Topic};
use hollowmere_protocol::{WitnessId, encode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::catch_up::Answer;

struct Links(WitnessId, [Inbox; 4]);

impl Outbox for Links {
    fn send(&self, to: To, channel: Channel, message: Bytes) {
        for (peer, inbox) in (0..).zip(&self.1) {
            if peer != self.0 && (to == To::All || to == To::One(peer)) {
                inbox.deliver(self.0, channel, message.clone());
            }
        }
    }
}

async fn offer_no_state(context: deterministic::Context, links: Links) {
    let inbox = links.1[usize::from(links.0)].clone();
    let answer = |topic, _| {
        let offer = (topic == Topic::Snapshot).then(|| encode(&Answer::Ticks(Vec::new())));
        std::future::ready(Bytes::from(offer.unwrap_or_default()))
    };
    Asker::new(Arc::new(links), 0).serve(&Tasks::new(context), 3, &inbox, answer).await;
}

/// The archive has the state of tick 3, and the records from `first` to tick 5.
fn saved_after_two_minutes(first: Tick, spoil: fn(&mut Vec<u8>)) -> Tick {
    deterministic::Runner::default().start(async |context| {
        context.sleep(Duration::from_secs(10)).await;
        let (mut town, archive) = (town(), Archive::memory());
        let founding = town.committee.founding.clone();
        let mut records = Vec::from_iter((1..=3).map(|_| next_record(&mut town)));
        let (world, certified) = (town.world.clone(), town.certified());
        records.extend((4..=5).map(|_| next_record(&mut town)));
        let mut writer = archive.write(&founding);
        for record in records.iter().filter(|it| it.certificate.header.tick >= first) {
            writer.push(record).await.unwrap();
        }
        writer.finish().await.unwrap();

        let inboxes = [(); 4].map(|()| Inbox::new(4));
        for links in (1..4).map(|seat| Links(seat, inboxes.clone())) {
            context.child("peer").spawn(|context| offer_no_state(context, links));
        }
        let (key, inbox) = (town.committee.keys[0].clone(), inboxes[0].clone());
        let role = Role::Witness { key, inbox, outbox: Arc::new(Links(0, inboxes)) };
        let disk = Arc::new(MemoryDisk::default());
        let mut config = Config::new(founding, &Hollowmere, role, disk, archive, Threads::ONE);
        let lost = History::open(context.child("lost"), config.history.clone()).await.unwrap();
        let (mut writer, mut next) = (lost.write_state(&certified), Some(0));
        while let Some(from) = next {
            let mut part;
            (part, next) = world.export_part(from).unwrap();
            spoil(&mut part);
            writer.push(part).await.unwrap();
        }
        writer.finish().await.unwrap();

        config.history.partition = "empty".into();
        let witness = crate::start(context.child("node"), config);
        context.sleep(Duration::from_secs(120)).await;
        witness.status().saved
    })
}

#[test]
fn a_witness_resumes_from_an_archived_state_beyond_a_hole() {
    assert_eq!(saved_after_two_minutes(Tick(1), |_| ()), Tick(5));
    assert_eq!(
        saved_after_two_minutes(Tick(2), |_| ()),
        Tick(5),
        "the archived state is not loaded"
    );
}

#[test]
fn a_damaged_archived_state_is_passed_over_for_the_first() {
    let spoilers: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |part| part.truncate(9), |part| part[13] ^= 1];
    for spoil in spoilers {
        assert_eq!(saved_after_two_minutes(Tick(1), spoil), Tick(5));
        assert_eq!(saved_after_two_minutes(Tick(2), spoil), Tick(0));
    }
}
