//! What befalls a world that shares three chapters.

use super::world::{LAST, TERMS, World};
use crate::{Chain, NONE, peers_of, simulate};
use commonware_runtime::{Clock, Supervisor};
use futures::future::{join, join_all};
use hollowmere_history::{
    Archive, CodedReader, Config, History, fragments, lacks, newest_of, whole_through,
};
use hollowmere_host::Tasks;
use hollowmere_protocol::{Domain, Tick, encode, pledge::Sharing};
use std::{fs, path::Path, time::Duration};

fn sealed(body: &[u8]) -> Vec<u8> {
    [b"HMSHARE1", &Domain::named("hollowmere/shared-file").hash(body).0[..], body].concat()
}

async fn edit(archive: &Archive, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = Vec::from(archive.get_file(name).await.unwrap().unwrap());
    edit(&mut bytes);
    archive.put_file(name, bytes.into()).await.unwrap();
}

async fn are_restored_by(tasks: &Tasks, chain: &Chain, archives: &[Archive]) -> bool {
    let readers = fragments::in_archives(tasks, &chain.committee.founding, archives).await;
    let reader = CodedReader::new(readers[0].0.clone());
    for tick in 1..=LAST {
        let Some(record) = reader.record(Tick(tick)).await else { return false };
        assert_eq!(record, *chain.at(tick));
    }
    true
}

#[test]
fn five_cheats_and_three_lost_seats_of_16_lose_no_tick_and_repair_restores_the_slack() {
    cheats_and_losses(16, 5, 3, 4);
}

#[test]
fn neither_do_21_cheats_and_14_lost_seats_of_64() {
    cheats_and_losses(64, 21, 14, 14);
}

fn cheats_and_losses(seats: usize, cheats: usize, losses: usize, slack: i32) {
    simulate(|context| async move {
        let (mut world, honest) = (World::stopped(context, seats).await, seats - cheats);
        world.state.lock().cheats.extend(honest..seats);
        (0..honest).for_each(|node| world.start(node));
        // Challenges find the cheats out, so the honest seats take second fragments.
        world.until_each_has(0..honest, 0, 6).await;
        world.until("they are pledged", async || world.slack(0) == Some(slack)).await;
        assert_eq!(world.status(0).failing_seats, Vec::from_iter(honest as u16..seats as u16));
        (honest - losses..honest).for_each(|node| world.wipe(node));
        world.reads_every_tick(1).await;
        assert_eq!(lacks(&peers_of(&[world.history(1)]), 0, Tick(5)).await, Some(false));
        let (founding, peers) = (&world.chain.committee.founding, peers_of(&[world.history(1)]));
        assert_eq!(newest_of(founding, &peers, 0, Tick(0)).await, Some(Tick(LAST + 3)));
        world.until("the loss shows", async || world.slack(0) == Some(slack - losses as i32)).await;
        assert!(!world.status(0).is_safe_since(Tick(0)));
        (honest - losses..honest).for_each(|node| world.start(node));
        world.until_each_has(0..honest, 0, 6).await;
        world.until("the slack is back", async || world.slack(0) == Some(slack)).await;
        assert!(world.status(0).is_safe_since(Tick(0)));
    });
}

#[test]
fn nothing_goes_before_the_world_has_chosen_nor_in_a_halt_nor_after_a_stop() {
    simulate(|context| async move {
        let world = World::new(context, 16).await;
        let choose = |first_tick: Option<Tick>| {
            world.state.lock().sharing =
                first_tick.map(|first_tick| Sharing { terms: TERMS, first_tick });
        };
        choose(None);
        world.days(2).await;
        assert_eq!(world.counts(0).await, (3, 0));
        assert_eq!(world.history(0).sharing_status(), None);
        choose(Some(Tick::MAX));
        world.days(3).await;
        assert_eq!(world.counts(0).await, (3, 3));
        world.state.lock().is_halted = true;
        choose(Some(Tick(0)));
        world.days(3).await;
        assert_eq!(world.counts(0).await, (3, 3));
        world.state.lock().is_halted = false;
        let resumed_in = world.state.lock().tick;
        world.until_each_has(0..1, 0, 3).await;
        assert!(world.state.lock().tick >= resumed_in + 10, "the chapters went at their pace");
    });
}

/// See `docs/reference/assumptions.md`.
#[test]
fn shared_ticks_outlast_the_loss_of_all_seats_but_a_quarter_and_of_no_more() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        let tasks = Tasks::new(world.context.child("replay"));
        (4..16).for_each(|node| world.wipe(node));
        assert!(are_restored_by(&tasks, &world.chain, &world.archives[..4]).await);
        world.wipe(3);
        assert!(!are_restored_by(&tasks, &world.chain, &world.archives[..3]).await);
    });
}

#[test]
fn a_wiped_seat_is_repaired_in_a_halt_and_rot_is_mended() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        world.days(1).await;
        world.state.lock().is_halted = true;
        let mut lost = Vec::new();
        for name in [world.files(5, ".fragment").await, world.files(5, ".manifest").await].concat()
        {
            lost.push((world.archives[5].get_file(&name).await.unwrap(), name));
        }
        world.wipe(5);
        world.start(5);
        let is_back = async || {
            let mut all = true;
            for (bytes, name) in &lost {
                all &= world.archives[5].get_file(name).await.unwrap() == *bytes;
            }
            all
        };
        world.until("the files are back", &is_back).await;
        world.days(1).await;
        for name in world.files(5, "fragments/000000000010/").await {
            edit(&world.archives[5], &name, |bytes| bytes[60] ^= 1).await;
        }
        world.until("the files are mended", &is_back).await;
        world.days(1).await;
        let tasks = Tasks::new(world.context.child("replay"));
        assert!(are_restored_by(&tasks, &world.chain, &world.archives[5..9]).await);
        assert!(!are_restored_by(&tasks, &world.chain, &world.archives[5..8]).await);
    });
}

#[test]
fn second_fragments_come_when_seats_are_gone_and_go_when_they_are_back() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        (14..16).for_each(|node| world.kill(node));
        world.days(3).await;
        assert_eq!((world.counts(0).await, world.slack(0)), ((0, 3), Some(5)));
        world.kill(13);
        world.until_each_has(0..13, 0, 6).await;
        (13..16).for_each(|node| world.start(node));
        world.until_each_has(0..16, 0, 3).await;
        world.until("all count", async || world.slack(0) == Some(7)).await;
    });
}

/// Or each new chapter would void the quicker seats' pledges of all the old ones.
#[test]
fn no_pledge_names_a_chapter_that_other_seats_may_not_have_coded() {
    simulate(|context| async move {
        let world = World::new(context, 16).await;
        world.state.lock().tick = Tick(50);
        let (mut coded_in, mut pledged_in) = (None, None);
        for tick in 51..100 {
            world.tick().await;
            coded_in = coded_in.or((world.counts(15).await.1 == 3).then_some(tick));
            let pledge = world.state.lock().seats[0].1.clone();
            let names_all =
                pledge.is_some_and(|it| it.value.holdings.iter().any(|it| it.head.chapter == 2));
            pledged_in = pledged_in.or(names_all.then_some(tick));
        }
        let (coded_in, pledged_in) = (coded_in.unwrap(), pledged_in.unwrap());
        println!(
            "the last seat coded it in tick {coded_in}, and the first pledged it in {pledged_in}"
        );
        assert!(coded_in <= pledged_in && pledged_in >= LAST + TERMS.days(3) / 2);
    });
}

#[test]
fn too_few_seats_delete_nothing_and_say_why() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        (0..9).for_each(|node| world.start(node));
        world.days(9).await;
        assert_eq!(world.counts(0).await, (3, 3));
        assert_eq!(world.status(0).kept_because.unwrap(), "too few seats have pledged it");
    });
}

#[test]
fn history_follows_a_hand_over_a_new_seat_and_a_world_that_shrinks_below_16() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        world.days(1).await;
        world.state.lock().seats[15] = (16, None);
        world.start(16);
        world.until_each_has(16..17, 0, 3).await;
        assert_eq!(world.files(16, ".fragment").await, world.files(15, ".fragment").await);
        world.wipe(15);

        world.state.lock().seats.push((17, None));
        world.start(17);
        for node in (0..15).chain(16..18) {
            let is_recoded = async || {
                world.files(node, "/5-").await.len() == 3
                    && world.files(node, "/4-").await.is_empty()
            };
            world.until("it has only the new code", is_recoded).await;
        }
        world.reads_every_tick(17).await;

        // The last seat moves into the first gap.
        world.state.lock().seats[3] = (17, None);
        world.state.lock().seats.truncate(15);
        [3, 16].into_iter().for_each(|node| world.wipe(node));
        world.days(1).await;
        for node in [0, 17] {
            world.until_whole(node).await;
        }
    });
}

#[test]
fn below_16_seats_those_who_have_coded_one_more_chapter_still_count() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until("a chapter is shared", async || world.status(5).whole_from > Tick(1)).await;
        assert!((0..16).all(|node| world.status(node).whole_from <= TERMS.first_tick(2)));
        (0..16).for_each(|node| world.kill(node));
        world.state.lock().seats.truncate(15);
        for node in 3..15 {
            world.state.lock().seats[node].1.as_mut().unwrap().value.holdings.clear();
            for name in world.files(node, "fragments/000000000020/").await {
                world.archives[node].delete_file(&name).await.unwrap();
            }
        }
        (0..15).for_each(|node| world.start(node));
        world.days(3).await;
        assert_eq!([0, 5].map(|node| world.slack(node)), [Some(7); 2]);
    });
}

#[test]
fn a_full_archive_keeps_everything_even_without_its_setting_and_refills_after_a_wipe() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        world.full_archives.insert(0);
        (0..16).for_each(|node| world.start(node));
        world.until_each_has(1..16, 0, 3).await;
        world.kill(0);
        world.full_archives.clear();
        world.start(0);
        world.days(3).await;
        assert_eq!(world.counts(0).await, (3, 3));
        world.wipe(0);
        world.full_archives.insert(0);
        world.start(0);
        world.until_whole(0).await;
    });
}

#[test]
fn a_full_archive_keeps_everything_if_its_setting_is_lost_before_the_world_chooses() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        let sharing = world.state.lock().sharing.take();
        world.full_archives.insert(0);
        (0..16).for_each(|node| world.start(node));
        world.tick().await;
        world.kill(0);
        world.full_archives.clear();
        world.start(0);
        world.state.lock().sharing = sharing;
        world.until_each_has(1..16, 0, 3).await;
        world.days(3).await;
        assert_eq!(world.counts(0).await, (3, 3));
    });
}

/// As when the archive's disk is mounted after the start.
#[test]
fn a_full_archive_keeps_everything_if_its_note_shows_only_after_the_start() {
    simulate(|context| async move {
        let world = World::new(context, 16).await;
        world.tick().await;
        let name =
            format!("fragments/full-archive.{:.8}.note", world.chain.committee.founding.id());
        world.archives[0].put_file(&name, sealed(&[]).into()).await.unwrap();
        world.until_each_has(1..16, 0, 3).await;
        world.days(3).await;
        assert_eq!(world.counts(0).await, (3, 3));
    });
}

/// Seat 1 copies the note into its own archive. Seat 2 takes over the whole archive, as a new key does.
#[test]
fn the_note_of_a_full_archive_counts_for_its_heir_and_not_for_one_who_copies_it_in() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        world.state.lock().sharing.as_mut().unwrap().first_tick = Tick::MAX;
        world.full_archives.insert(0);
        (0..16).filter(|&node| node != 2).for_each(|node| world.start(node));
        world.days(1).await;
        let id = world.chain.committee.founding.id();
        let [full, owner] =
            ["full-archive", "owner"].map(|it| format!("fragments/{it}.{id:.8}.note"));
        let note = world.archives[0].get_file(&full).await.unwrap().unwrap();
        for node in [1, 2] {
            world.archives[node].put_file(&full, note.clone().into()).await.unwrap();
        }
        world.archives[2].put_file(&owner, sealed(&[99; 32]).into()).await.unwrap();
        world.start(2);
        world.days(1).await;
        world.kill(2);
        world.start(2);
        world.state.lock().sharing.as_mut().unwrap().first_tick = Tick(0);
        world.until_each_has(3..16, 0, 3).await;
        world.days(3).await;
        assert_eq!((world.counts(1).await, world.counts(2).await), ((0, 3), (3, 3)));
        let is_told = |node| world.status(node).lines().concat().contains("this is a full archive");
        assert_eq!([0, 1, 2].map(is_told), [true, false, true]);
    });
}

/// The fragments vanish between the rehearsal and the chapter's turn, at one tick after another.
#[test]
fn a_whole_chapter_goes_only_while_its_fragments_are_there() {
    for delay in 0..12 {
        simulate(|context| async move {
            let mut world = World::new(context, 16).await;
            let has_begun = async || world.status(0).whole_from > Tick(1);
            world.until("the first chapter goes", has_begun).await;
            for _ in 0..delay {
                world.tick().await;
            }
            let is_shared = world.counts(0).await.0 == 0;
            for node in 0..16 {
                for name in world.files(node, "000000000020.").await {
                    world.archives[node].delete_file(&name).await.unwrap();
                }
            }
            world.days(2).await;
            // So that nothing comes from a cache.
            world.kill(0);
            world.start(0);
            world.tick().await;
            let absent = world.chain.absent(&world.history(0), 24..=LAST).await;
            assert!(is_shared || absent.is_empty(), "{absent:?} are lost after {delay} ticks");
        });
    }
}

#[test]
fn seats_without_a_state_or_with_an_old_one_read_and_claim_shared_ticks_and_fetch_none_whole() {
    for (tick, has_chosen) in [(0, false), (12, true)] {
        simulate(|context| async move {
            let mut world = World::new(context, 16).await;
            world.until_each_has(0..16, 0, 3).await;
            (0..16).for_each(|node| world.kill(node));
            {
                let state = &mut *world.state.lock();
                (state.tick, state.is_halted) = (Tick(tick), true);
                state.sharing.take_if(|_| !has_chosen);
                state.seats.iter_mut().for_each(|seat| seat.1 = None);
            }
            // This seat has only its manifests to go by.
            let note = &world.files(1, "whole-from").await[0];
            world.archives[1].delete_file(note).await.unwrap();
            (0..16).for_each(|node| world.start(node));
            world.tick().await;
            for history in [0, 1].map(|node| world.history(node)) {
                assert_eq!(world.chain.absent(&history, 1..=LAST).await, NONE);
                assert_eq!(lacks(&peers_of(&[history]), 0, Tick(5)).await, Some(false));
            }
            world.days(2).await;
            assert_eq!(world.history(0).held_through(Tick(0)), Tick(LAST + 3));
            assert_eq!(world.counts(0).await, (0, 3));
            let itself = peers_of(&[world.history(0)]);
            assert_eq!(whole_through(&itself, 0).await, Some(Tick(0)), "no state vouches for it");
        });
    }
}

#[test]
fn readers_who_wait_for_fragments_hold_up_no_answer_from_the_disk() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        (0..16).for_each(|node| world.kill(node));
        world.start(0);
        world.tick().await;
        let history = world.history(0);
        let ask = |tick: u64| history.answer(encode(&(Tick(tick), 1u16, 0u16, false)).into());
        let readers = join_all((1..=LAST).map(ask));
        let newest = async {
            world.context.sleep(Duration::from_secs(1)).await;
            let began_at = world.context.current();
            assert!(ask(LAST + 3).await.ends_with(&encode(&*world.chain.at(LAST + 3))));
            world.context.current().duration_since(began_at).unwrap()
        };
        let took = join(readers, newest).await.1;
        assert!(took < Duration::from_secs(1), "it took {took:?} of simulated time");
    });
}

#[test]
fn a_seat_whose_ticks_do_not_give_its_manifest_deletes_nothing() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        (0..15).for_each(|node| world.start(node));
        world.until_each_has(0..15, 0, 3).await;
        let name = &world.files(0, ".manifest").await[0];
        let mut manifest = world.archives[0].get_file(name).await.unwrap().unwrap()[40..].to_vec();
        *manifest.last_mut().unwrap() ^= 1;
        world.archives[15].put_file(name, sealed(&manifest).into()).await.unwrap();
        world.start(15);
        world.days(4).await;
        assert_eq!(world.counts(15).await.0, 3);
        assert!(world.status(15).error.unwrap().contains("two different manifests"));
    });
}

#[test]
fn a_false_note_in_one_archive_reaches_no_pledge() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        let name = format!("fragments/whole-from.{:.8}.note", world.chain.committee.founding.id());
        world.archives[0].put_file(&name, sealed(&encode(&Tick(1 << 40))).into()).await.unwrap();
        let segment = &world.files(0, "000000000001-").await[0];
        world.archives[0].delete_file(segment).await.unwrap();
        let sharing = world.state.lock().sharing.take();
        world.start(0);
        world.days(3).await;
        assert_eq!(lacks(&peers_of(&[world.history(0)]), 0, Tick(5)).await, Some(true));
        world.state.lock().sharing = sharing;
        world.days(1).await;
        assert_eq!(
            world.status(0).whole_from,
            Tick(10),
            "one chapter ahead of the pledges, at most"
        );
        assert_eq!(world.state.lock().seats[0].1.as_ref().unwrap().value.whole_from, 0);
    });
}

#[test]
fn what_a_kill_has_left_of_a_fragment_is_removed() {
    simulate(|context| async move {
        let (mut world, folder) = (World::stopped(context, 16).await, tempfile::tempdir().unwrap());
        let name =
            format!("4-0-000000000001.{:.8}.fragment#1", world.chain.committee.founding.id());
        let draft = folder.path().join("fragments/000000000001").join(name);
        fs::create_dir_all(draft.parent().unwrap()).unwrap();
        fs::File::create(&draft).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        world.archives[0] = Archive::folder(folder.path()).unwrap();
        world.start(0);
        world.until("the draft is gone", async || !draft.exists()).await;
    });
}

/// A retired witness has neither links nor a state, and neither mends nor keeps anything.
#[test]
fn a_witness_that_has_left_still_gives_shared_ticks() {
    simulate(|context| async move {
        let mut world = World::new(context, 16).await;
        world.until_each_has(0..16, 0, 3).await;
        world.kill(0);
        let ports = peers_of(&Vec::from_iter((1..16).map(|node| world.history(node))));
        let config = world.chain.config("retired", &world.archives[0]);
        let config = Config { last_resort: Some(ports), ..config };
        let history = History::open(world.context.child("retired"), config).await.unwrap();
        assert_eq!(world.chain.absent(&history, 1..=LAST).await, NONE);
    });
}

#[test]
fn of_two_seats_in_one_archive_only_one_pledges() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        world.archives[1] = world.archives[0].clone();
        (0..16).for_each(|node| world.start(node));
        world.until_each_has(2..16, 0, 3).await;
        world.days(1).await;
        assert_eq!(world.slack(2), Some(6));
        let errors = Vec::from_iter([0, 1].into_iter().filter_map(|node| world.status(node).error));
        assert!(
            matches!(&errors[..], [error] if error.contains("its own `archive`")),
            "{errors:?}"
        );
    });
}

/// See `journal/bugs/sharing-stops-at-a-destroyed-tick.md`.
#[test]
#[should_panic(expected = "no later chapter is coded")]
fn the_chapters_after_a_destroyed_tick_are_shared() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        for node in 0..16 {
            let name = &world.files(node, "000000000001-").await[0];
            world.archives[node].delete_file(name).await.unwrap();
            world.start(node);
        }
        world.days(3).await;
        assert!(world.status(0).kept_because.is_some());
        let (whole, fragments) = world.counts(0).await;
        assert!(fragments > 0 || whole == 2, "ticks are lost");
        assert!(fragments > 0, "no later chapter is coded");
    });
}

/// Each folder of the vectors has just enough fragments, all of them parity.
#[test]
fn the_frozen_vectors_are_what_seats_write_and_restore_every_tick() {
    for (seat_count, needed) in [(16, 4), (17, 5)] {
        simulate(|context| async move {
            let vectors = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/fragments");
            let folder = vectors.join(format!("{seat_count}-seats"));
            let (world, frozen) = (World::new(context, seat_count).await, Archive::memory());
            world.until_each_has(0..seat_count, 0, 3).await;
            for node in seat_count - needed..seat_count {
                for name in world
                    .files(node, "fragments/0")
                    .await
                    .iter()
                    .filter(|it| !it.ends_with(".note"))
                {
                    let written = world.archives[node].get_file(name).await.unwrap().unwrap();
                    assert_eq!(fs::read(folder.join(name)).unwrap(), written, "{name}");
                    frozen.put_file(name, written.into()).await.unwrap();
                }
            }
            let tasks = Tasks::new(world.context.child("replay"));
            assert!(are_restored_by(&tasks, &world.chain, &[frozen]).await);
        });
    }
}

#[test]
fn no_chapter_is_coded_whose_last_tick_a_reopening_would_not_find_in_the_archive() {
    simulate(|context| async move {
        let mut world = World::stopped(context, 16).await;
        let archive = world.archives[0].clone();
        archive.delete_file(&world.files(0, "000000000024-").await[0]).await.unwrap();
        let chain = world.chain.clone();
        let mut writer = archive.write(&chain.committee.founding);
        for tick in 24..LAST {
            writer.push(&chain.at(tick)).await.unwrap();
        }
        writer.finish().await.unwrap();
        world.start(0);
        world.tick().await;
        // The first fills the log's file, and the second lies alone in the next.
        world.chain.append(&world.history(0), 26..=26).await;
        world.chain.append(&world.history(0), LAST..=LAST).await;
        let is_coded = async || !world.files(0, "000000000020.").await.is_empty();
        world.until("the last chapter is coded", is_coded).await;
        assert_eq!(world.files(0, &format!("{LAST:012}-")).await.len(), 1);
    });
}
