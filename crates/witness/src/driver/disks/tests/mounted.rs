//! A lost witness follows the world, while its disks come back one by one.

use super::{
    swapped::{Folders, lose_log_folder, next_record, town, write_notes},
    *,
};
use commonware_runtime::Spawner;

async fn follow(context: &deterministic::Context, disks: &Disks) {
    disks.handle_following(context, Some(true)).await;
    write_notes(context, disks).await;
}

#[test]
fn an_archive_that_is_mounted_under_a_lost_witness_is_excused_only_the_ticks_after_its_own() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        lose_log_folder(&context).await;
        follow(&context, &own.others().start(&context, &town).await).await;
        let mounted = Folders { archive: own.archive.clone(), ..own.others() };
        follow(&context, &mounted.start(&context, &town).await).await;
        own.archive_next_tick(&mut town).await;
        assert_eq!(own.start(&context, &town).await.verdict().reached, Tick(1));
    });
}

#[test]
fn a_note_in_the_state_folder_does_not_excuse_an_archive_that_was_away() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        lose_log_folder(&context).await;
        let unmounted = Folders { archive: Archive::memory(), ..own.clone() };
        follow(&context, &unmounted.start(&context, &town).await).await;
        assert_eq!(own.start(&context, &town).await.verdict().reached, Tick(1));
    });
}

#[test]
fn disks_that_come_back_one_by_one_ask_of_the_log_only_what_they_had() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        lose_log_folder(&context).await;
        // The log is closed when this task ends.
        let without_disks = context.child("lost").spawn(|context| async move {
            let lost = Folders::empty().start_on_log(&context, &town, "wrong").await;
            lost.history.append(Arc::new(next_record(&mut town))).await.unwrap();
            follow(&context, &lost).await;
            town
        });
        let town = without_disks.await.unwrap();
        context.sleep(Duration::from_secs(1)).await;
        follow(&context, &own.start_on_log(&context, &town, "wrong").await).await;

        lose_log_folder(&context).await;
        let back = own.start(&context, &town).await;
        assert_eq!(back.newest_tick(), Tick(2), "the wrong log has given the archive its tick");
        back.update(|it| it.state.newest = town.certified().tick());
        assert_eq!(back.verdict().reached, Tick(1));
    });
}

#[test]
fn the_notes_that_6df7ebea_left_of_followed_ticks_still_excuse_them() {
    deterministic::Runner::default().start(async |context| {
        let (town, own) = (town(), Folders::empty());
        own.state.write("only-followed.json", 0, br#"{"after":5,"through":9}"#).unwrap();
        let name = format!("witnesses/followed-4-9.{:.8}", town.committee.founding.id());
        own.archive.put_file(&name, Vec::new().into()).await.unwrap();
        for _restart in 0..2 {
            let disks = own.start(&context, &town).await;
            disks.update(|it| (it.state.newest, it.archive.newest) = (Tick(9), Tick(9)));
            assert_eq!(
                (disks.verdict().reached, disks.verdict().awaited),
                (Tick(5), Some(Tick(9)))
            );
        }
        own.take_part(&context, &town).await;
        let names = own.state.list().unwrap().into_iter().map(|it| it.0);
        let mut names = names.chain(own.archive.list_files("witnesses").await.unwrap().into_keys());
        assert!(names.all(|name| !name.contains("followed")));
    });
}

#[test]
fn a_shown_tick_is_awaited_until_it_is_saved_or_computed_alike() {
    let awaited = |saved, inputs| {
        deterministic::Runner::default().start(async |context| {
            let town = town();
            let disks = Folders::empty().start(&context, &town).await;
            let header = Header { tick: Tick(9), inputs: Hash([1; 32]), ..town.header };
            disks.keep_shown(&context, town.committee.certify(header)).await.unwrap();
            disks.handle_progress(Tick(saved), &[Header { inputs: Hash([inputs; 32]), ..header }]);
            disks.verdict().awaited
        })
    };
    assert_eq!([awaited(9, 2), awaited(8, 1), awaited(8, 2)], [None, None, Some(Tick(9))]);
}

/// The witness may be killed at any moment, so the archive must never have the tick without the note.
#[test]
fn a_lost_witness_archives_a_followed_tick_only_after_the_note_that_excuses_it() {
    for is_noted in [false, true] {
        deterministic::Runner::default().start(async |context| {
            let (mut town, own) = (town(), Folders::empty());
            let mut config = own.take_part(&context, &town).await.config;
            (config.history.partition, config.history.segment_bytes) = ("wrong".into(), 1);
            lose_log_folder(&context).await;
            let records = [(); 2].map(|()| Arc::new(next_record(&mut town)));
            let until_killed = context.child("lost").spawn(move |context| async move {
                let (lost, history) =
                    Disks::open(&context, config.clone(), config.history, (Tick(0), true))
                        .await
                        .unwrap();
                lost.read_all(&context).await.unwrap();
                lost.handle_following(&context, Some(true)).await;
                for record in records {
                    history.append(record).await.unwrap();
                }
                context.sleep(Duration::from_secs(10)).await;
                for _ in 0..if is_noted { 2 } else { 0 } {
                    follow(&context, &lost).await;
                    context.sleep(Duration::from_secs(10)).await;
                }
            });
            until_killed.await.unwrap();
            let back = own.start(&context, &town).await;
            assert_eq!(back.verdict().reached, Tick(0), "the true log counts as old");
            assert_eq!(back.newest_tick() > Tick(0), is_noted);
        });
    }
}
