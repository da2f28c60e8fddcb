//! Disks that come one by one, or come and go under a running witness.

use super::{
    swapped::{Folders, lose_log_folder, missing, next_record, town, write_notes},
    *,
};
use commonware_runtime::Spawner;

/// The running witness finds this archive in the place of its own.
async fn mount(context: &deterministic::Context, disks: &mut Disks, archive: &Archive) {
    disks.config.history.archive = archive.clone();
    write_notes(context, disks).await;
}

async fn follow(context: &deterministic::Context, disks: &Disks, through: Tick) {
    disks.note_following(context, through).await.unwrap();
    write_notes(context, disks).await;
}

#[test]
fn an_archive_that_is_mounted_under_a_lost_witness_is_excused_only_the_ticks_after_its_own() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        lose_log_folder(&context).await;
        let mut lost = Folders::empty().start(&context, &town).await;
        follow(&context, &lost, Tick(2)).await;
        mount(&context, &mut lost, &own.archive).await;
        own.archive_next_tick(&mut town).await;
        assert_eq!(own.start(&context, &town).await.known(Known::reached), Tick(1));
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
        follow(&context, &unmounted.start(&context, &town).await, Tick(2)).await;
        followed::remove_in_log(&context).await.unwrap();
        assert_eq!(own.start(&context, &town).await.known(Known::reached), Tick(1));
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
            follow(&context, &lost, Tick(2)).await;
            town
        });
        let town = without_disks.await.unwrap();
        context.sleep(Duration::from_secs(1)).await;
        follow(&context, &own.start_on_log(&context, &town, "wrong").await, Tick(2)).await;

        lose_log_folder(&context).await;
        let back = own.start(&context, &town).await;
        assert_eq!(back.newest_tick(), Tick(2), "the wrong log has given the archive its tick");
        back.update(|known| known.add_reached(town.certified()));
        assert_eq!(back.known(Known::reached), Tick(1));
    });
}

/// What the start after a power cut misses on the first archive, and on the one that stood in for it.
fn missing_after_a_stand_in(gets_a_tick: bool, is_seen_back: bool) -> [bool; 2] {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        let stand_in = Folders { archive: Archive::memory(), ..own.clone() };
        let mut disks = own.take_part(&context, &town).await;
        if gets_a_tick {
            stand_in.archive_next_tick(&mut town).await;
        }
        mount(&context, &mut disks, &stand_in.archive).await;
        if is_seen_back {
            mount(&context, &mut disks, &own.archive).await;
        }
        [own.start(&context, &town).await, stand_in.start(&context, &town).await]
            .map(|disks| !missing(&disks).is_empty())
    })
}

#[test]
fn an_archive_that_is_away_for_a_moment_gives_way_only_to_one_with_later_ticks() {
    assert_eq!(missing_after_a_stand_in(false, false), [false, true]);
    assert_eq!(missing_after_a_stand_in(true, false), [true, false]);
    assert_eq!(missing_after_a_stand_in(true, true), [false, true]);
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
                    Disks::open(&context, config.clone(), config.history, Tick(0)).await.unwrap();
                lost.read_all(&context, true).await.unwrap();
                lost.note_following(&context, Tick(0)).await.unwrap();
                for record in records {
                    history.append(record).await.unwrap();
                }
                context.sleep(Duration::from_secs(10)).await;
                for _ in 0..if is_noted { 2 } else { 0 } {
                    follow(&context, &lost, Tick(2)).await;
                    context.sleep(Duration::from_secs(10)).await;
                }
            });
            until_killed.await.unwrap();
            followed::remove_in_log(&context).await.unwrap();
            let back = own.start(&context, &town).await;
            assert_eq!(back.known(Known::reached), Tick(0), "the true log counts as old");
            assert_eq!(back.newest_tick() > Tick(0), is_noted);
        });
    }
}
