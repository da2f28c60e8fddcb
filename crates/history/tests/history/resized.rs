//! A certificate has a bit for each seat, so its length changes with the committee.

use super::archive::{edit, segments};
use super::*;
use futures::executor::block_on;
use hollowmere_history::Fetch;
use hollowmere_protocol::Epoch;

/// Two ticks of a world that has grown from four seats to nine.
fn grown(action_count: u32) -> (Chain, [Arc<TickRecord>; 2]) {
    let mut chain = Arc::into_inner(Chain::new(1, |_| action_count)).unwrap();
    (1..=5).for_each(|step| chain.committee.add_seats(1, Tick(600 * step)));
    let records = [Tick(3_000), Tick(3_001)].map(|tick| {
        let header = Header { tick, epoch: Epoch(5), ..chain.at(1).certificate.header };
        let certificate = chain.committee.certify(header).certificate().clone();
        Arc::new(TickRecord { certificate, ..(*chain.at(1)).clone() })
    });
    (chain, records)
}

#[test]
fn damage_loses_only_its_own_tick_after_the_committee_has_grown() {
    let ((chain, records), archive) = (grown(3), Archive::memory());
    block_on(async {
        let mut writer = archive.write(&chain.committee.founding);
        for record in &records {
            writer.push(record).await.unwrap();
        }
        writer.finish().await.unwrap();
        edit(&archive, &segments(&archive).await[0], |bytes| bytes[400] ^= 1).await;
        let read = archive.read(&chain.committee.founding, Tick(3_001)).next().await;
        assert_eq!(read.unwrap().as_ref(), Some(&*records[1]));
    });
}

#[test]
fn a_heavy_tick_is_served_in_pieces_after_the_committee_has_grown() {
    let (chain, [record, _]) = grown(5_000);
    deterministic::Runner::timed(Duration::from_secs(30)).start(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        history.append(record.clone()).await.unwrap();
        let mut fetch: Fetch =
            history.fetch(&peers_of(std::slice::from_ref(&history)), Tick(3_000));
        assert!(fetch.next().await == record);
    });
}
