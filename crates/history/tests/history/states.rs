use super::archive::edit;
use super::*;
use hollowmere_history::StateSource;
use hollowmere_host::Tasks;

#[test]
fn a_damaged_head_hides_no_earlier_state() {
    let chain = Chain::new(30, |_| 0);
    simulate(|context| async move {
        let (archive, founding) = (Archive::memory(), &chain.committee.founding);
        let history = chain.open(&context, "a", &archive).await;
        chain.append(&history, 1..=30).await;
        for tick in [10, 20] {
            let certified = chain.at(tick).certificate.clone().verify(founding).unwrap();
            history.write_state(&certified).finish().await.unwrap();
        }
        let peer = StateSource::Peer(Tasks::new(context.child("asker")), peers_of(&[history]), 0);
        let head = format!("states/{:012}.{:.8}/head", 20, founding.id()).into();
        // In the magic, the tick and the state's hash. The second flip undoes the first.
        for (at, newest) in [0, 40, 100].into_iter().flat_map(|at| [(at, 10), (at, 20)]) {
            edit(&archive, &head, |bytes| bytes[at] ^= 1).await;
            for source in [&StateSource::Archive(archive.clone()), &peer] {
                let state = source.newest_by(founding, Tick(30)).await.unwrap();
                assert_eq!(state.map(|it| it.certified.tick()), Some(Tick(newest)));
            }
        }
    });
}

#[test]
fn a_state_counts_only_once_the_archive_has_the_record_of_its_tick() {
    let chain = Chain::new(3, |_| 0);
    simulate(|context| async move {
        let (archive, founding) = (Archive::memory(), &chain.committee.founding);
        let history = chain.open(&context, "a", &archive).await;
        chain.append(&history, 1..=2).await;
        let certified = chain.at(2).certificate.clone().verify(founding).unwrap();
        history.write_state(&certified).finish().await.unwrap();
        let newest = archive.newest_after(Tick(0), founding).await;
        let ticks = [newest.record, newest.state].map(|it| it.map(|it| it.tick()));
        assert_eq!(ticks, [Some(Tick(2)); 2]);
        chain.append(&history, 3..=3).await;
    });
}
