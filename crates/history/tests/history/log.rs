use super::*;
use commonware_runtime::deterministic::{FaultConfig, PartialWriteMode, WriteConfig};
use commonware_runtime::{Blob, BlobVersion, Metrics, ReadOptions, Spawner, Storage, WriteOptions};
use commonware_utils::probability;
use hollowmere_history::Draft;
use hollowmere_protocol::{Certificate, Domain, encode};
use object_store::ObjectStoreExt;
use rand::RngExt;

/// Runs `story` on an open history, then ends its tasks as a witness does.
async fn life<F: Future<Output = ()> + Send>(
    context: &Context,
    chain: &Arc<Chain>,
    story: impl FnOnce(Arc<Chain>, History) -> F + Send + 'static,
) {
    let (chain, archive) = (chain.clone(), Archive::memory());
    let config = Config::new(chain.committee.founding.clone(), archive);
    let task = context.child("life").spawn(|context| async move {
        story(chain, History::open(context.child("history"), config).await.unwrap()).await;
    });
    task.await.unwrap();
    seconds(context, 1).await;
}

async fn flip(context: &Context, offset: u64) {
    let (file, _) = context.open("history", &0u64.to_be_bytes()).await.unwrap();
    let byte = file.read_at(offset, 1, ReadOptions::default()).await.unwrap().coalesce();
    file.write_at(offset, vec![byte.as_ref()[0] ^ 16], WriteOptions::SYNC).await.unwrap();
}

#[test]
fn every_confirmed_tick_survives_power_cuts_that_tear_the_tail() {
    let chain = Chain::new(120, |tick| tick as u32 % 7);
    let archive = Archive::memory();
    let tearing = WriteConfig {
        failure_rate: probability!(0.1),
        retention_rate: probability!(0.99),
        mode: PartialWriteMode::Subset,
    };
    let faults = FaultConfig {
        write_rate: Some(tearing),
        sync_rate: Some(probability!(0.1)),
        ..FaultConfig::default()
    };
    let config = deterministic::Config::new().with_storage_fault_config(faults);
    let (mut runner, mut confirmed, mut cuts) = (deterministic::Runner::new(config), 0, 0);
    while confirmed < 120 {
        let (chain, archive) = (&chain, &archive);
        let checkpoint;
        (confirmed, checkpoint) = runner.start_and_recover(|context| async move {
            let history = chain.open(&context, "history", archive).await;
            assert!(history.newest() >= Tick(confirmed));
            assert_eq!(chain.absent(&history, 1..=confirmed).await, NONE);
            while confirmed < 120 {
                let record = chain.at(confirmed + 1);
                if confirmed % 3 == 0 {
                    history.write_ahead(draft_of(&record));
                }
                if history.append(record).await.is_err() {
                    break;
                }
                confirmed += 1;
            }
            confirmed
        });
        (runner, cuts) = (checkpoint.into(), cuts + 1);
    }
    assert!(cuts > 10);
}

#[test]
fn a_flipped_bit_loses_one_tick_until_it_is_appended_again() {
    let chain = Chain::new(12, |tick| tick as u32 % 3);
    let log_bytes: usize = chain.records.iter().map(|record| 20 + encode(&**record).len()).sum();
    // The first frame's length, checksum and world id, and then anywhere.
    for (seed, offset) in [0, 3, 7, 25].map(Some).into_iter().chain([None; 40]).enumerate() {
        let chain = chain.clone();
        deterministic::Runner::seeded(seed as u64).start(|mut context| async move {
            life(&context, &chain, async |chain, it| chain.append(&it, 1..=12).await).await;
            let offset = offset.unwrap_or(context.random_range(0..log_bytes as u64));
            flip(&context, offset).await;
            life(&context, &chain, async |chain, history| {
                assert_eq!(chain.absent(&history, 1..=12).await.len(), 1);
                chain.append(&history, 1..=12).await;
                assert_eq!(chain.absent(&history, 1..=12).await, NONE);
            })
            .await;
        });
    }
}

fn frame_of(body: &[u8]) -> Vec<u8> {
    let checksum = Domain::named("hollowmere/frame").hash(body);
    [&(body.len() as u32).to_le_bytes(), &checksum.0[..16], body].concat()
}

#[test]
fn a_frame_that_a_player_hid_in_an_action_is_not_taken_for_a_tick() {
    for damaged in [1, 2] {
        let mut chain = Arc::into_inner(Chain::new(damaged - 1, |_| 0)).unwrap();
        let offset: usize = chain.records.iter().map(|record| 20 + encode(&**record).len()).sum();
        let bare = encode(&(chain.committee.founding.id(), 1_000_000u64));
        // A tick 1 that nobody signed must not take the place of the true one.
        let mut whole = encode(&*Chain::new(1, |_| 0).at(1));
        whole[bare.len()] ^= 1;
        chain.push(1, [frame_of(&bare), frame_of(&whole)].concat().into());
        chain.push(0, Bytes::new());
        let (chain, last) = (Arc::new(chain), damaged + 1);
        simulate(|context| async move {
            life(&context, &chain, async move |chain, history| {
                chain.append(&history, 1..=last).await
            })
            .await;
            flip(&context, offset as u64).await;
            life(&context, &chain, async move |chain, history| {
                assert_eq!(history.newest(), Tick(last));
                assert_eq!(chain.absent(&history, 1..=last).await, [damaged]);
            })
            .await;
        });
    }
}

/// Actions that any lane may carry, and whose bytes read as frames of `ticks`, one after another.
///
/// Zeros are a key of small order, and its signature of anything. They also complete the certificate of
/// tick 0, which is too long for a verb.
fn actions_that_hide_frames(chain: &Chain, ticks: &[u64]) -> Vec<Action> {
    let founding = &chain.committee.founding;
    let starts = ticks.iter().map(|tick| encode(&(founding.id(), tick)));
    let starts = [encode(&Certificate::of_founding(founding))].into_iter().chain(starts);
    let mut actions = Vec::from_iter((0..).zip(starts).map(|(citizen, start)| {
        let mut verb = [vec![0; 20], start].concat();
        verb.resize(Action::VERB_BYTES_MAX, 0);
        let (world, key) = (*founding.id().0.first_chunk().unwrap(), PublicKey([0; 32]));
        let body =
            ActionBody { world, citizen, key, sequence: 1, expiry: Tick(9), verb: verb.into() };
        Action { body, signature: Signature([0; 64]) }
    }));
    for at in 0..actions.len() {
        // Each frame ends where the next verb begins.
        let bytes = Vec::from_iter(actions[at..].iter().take(2).flat_map(encode));
        let verb_at = Action::HEAD_BYTES - 64;
        let end = bytes.len().min(Action::HEAD_BYTES + Action::VERB_BYTES_MAX + verb_at);
        let frame = frame_of(&bytes[verb_at + 20..end]);
        actions[at].body.verb = frame[..Action::VERB_BYTES_MAX].to_vec().into();
        assert!(actions[at].clone().check(founding).is_ok());
    }
    actions
}

#[test]
fn frames_that_are_hidden_in_a_draft_take_the_place_of_no_tick_in_the_log_or_the_archive() {
    let chain = Chain::new(5, |_| 1);
    // After the first, they would make a segment with the name of the true one.
    let inputs = Inputs::new(actions_that_hide_frames(&chain, &[3, 1, 2, 3, 4, 5]));
    let draft = Draft::new(&inputs, &vec![None; inputs.len()]);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            chain.append(&history, 1..=5).await;
            history.write_ahead(draft);
            chain.append(&history, 5..=5).await;
        })
        .await;
        let archive = Archive::memory();
        let history = chain.open(&context, "history", &archive).await;
        seconds(&context, 5).await;
        let mut reader = archive.read(&chain.committee.founding, Tick(1));
        for record in &chain.records {
            assert_eq!(reader.next().await.unwrap().as_ref(), Some(&**record));
        }
        assert_eq!(chain.absent(&history, 1..=5).await, NONE);
    });
}

/// With much work, the end of a true certificate can be made to lie in an action's signature.
#[test]
fn after_damage_a_true_certificate_vouches_for_no_false_frame() {
    let mut chain = Arc::into_inner(Chain::new(3, |_| 1)).unwrap();
    let bare = encode(&(chain.committee.founding.id(), 2u64));
    let hidden = [encode(&chain.at(1).certificate), encode(&*chain.at(1)), bare];
    chain.push(1, hidden.map(|body| frame_of(&body)).concat().into());
    let chain = Arc::new(chain);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            chain.append(&history, 1..=3).await;
            history.write_ahead(draft_of(&chain.at(4)));
            chain.append(&history, 3..=3).await;
        })
        .await;
        life(&context, &chain, async |chain, history| {
            assert_eq!(chain.absent(&history, 1..=4).await, [4]);
        })
        .await;
    });
}

/// A power cut can keep a frame, and lose the zeros that were to blank the rest of a longer draft.
#[test]
fn a_false_frame_that_lies_right_behind_the_last_takes_the_place_of_no_tick() {
    let chain = Chain::new(3, |_| 1);
    let frame = frame_of(&encode(&(chain.committee.founding.id(), 2u64)));
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| chain.append(&history, 1..=3).await).await;
        let (file, length) = context.open("history", &0u64.to_be_bytes()).await.unwrap();
        file.write_at(length, frame, WriteOptions::SYNC).await.unwrap();
        drop(file);
        life(&context, &chain, async |chain, history| {
            assert_eq!(chain.absent(&history, 1..=3).await, NONE);
        })
        .await;
    });
}

/// Ticks 300 and 301 are of the next epoch.
fn chain_with_a_hand_over() -> Arc<Chain> {
    let mut chain = Arc::into_inner(Chain::new(301, |_| 1)).unwrap();
    chain.committee.hand_over(0, Tick(300));
    for record in &mut chain.records[299..] {
        let header = Header { epoch: hollowmere_protocol::Epoch(1), ..record.certificate.header };
        Arc::make_mut(record).certificate = chain.committee.certificate(header, 0..3);
    }
    Arc::new(chain)
}

#[test]
fn sound_ticks_behind_damage_come_back_once_their_hand_over_is_learned() {
    let (chain, forgetful) = (chain_with_a_hand_over(), Chain::new(0, |_| 0));
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| chain.append(&history, 299..=301).await)
            .await;
        flip(&context, 100).await;
        let history = forgetful.open(&context, "history", &Archive::memory()).await;
        chain.append(&history, 1..=200).await;
        seconds(&context, 60).await;
        for handover in chain.committee.founding.committees.handovers_after(Default::default()) {
            forgetful.committee.founding.learn(handover).unwrap();
        }
        seconds(&context, 60).await;
        assert_eq!(chain.absent(&history, 299..=301).await, [299]);
    });
}

/// A download leaves a gap in a file. One start has lost both copies of the hand-overs.
#[test]
fn sound_ticks_behind_a_gap_are_kept_while_their_hand_over_is_unknown() {
    let (chain, forgetful) = (chain_with_a_hand_over(), Chain::new(0, |_| 0));
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            chain.append(&history, 1..=2).await;
            chain.append(&history, 300..=301).await;
        })
        .await;
        let archive = Archive::memory();
        let (config, later) = (forgetful.config("history", &archive), chain.clone());
        let run = context.child("run").spawn(|context| async move {
            let history = History::open(context.child("history"), config).await.unwrap();
            later.append(&history, 3..=200).await;
            seconds(&context, 10).await;
        });
        run.await.unwrap();
        seconds(&context, 1).await;
        let history = chain.open(&context, "history", &archive).await;
        assert_eq!(chain.absent(&history, 300..=301).await, NONE);
    });
}

#[test]
fn a_newest_tick_with_a_good_checksum_and_a_false_certificate_is_not_believed() {
    let chain = Chain::new(3, |_| 1);
    let mut forged = TickRecord::clone(&chain.at(3));
    forged.certificate.header.tick = Tick(1_000_000);
    let frame = frame_of(&encode(&forged));
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| chain.append(&history, 1..=2).await).await;
        let (file, length) = context.open("history", &0u64.to_be_bytes()).await.unwrap();
        file.write_at(length, frame, WriteOptions::SYNC).await.unwrap();
        drop(file);
        life(&context, &chain, async |_, history| assert_eq!(history.newest(), Tick(2))).await;
    });
}

#[test]
fn after_a_failed_sync_it_opens_again_though_an_old_handle_lives() {
    let chain = Chain::new(5, |_| 1);
    simulate(|context| async move {
        let (faults, (keep, kept)) = (context.storage_fault_config(), std::sync::mpsc::channel());
        life(&context, &chain, async move |chain, history| {
            chain.append(&history, 1..=3).await;
            faults.write().sync_rate = Some(probability!(1.0));
            assert!(history.append(chain.at(4)).await.is_err());
            faults.write().sync_rate = None;
            assert!(history.append(chain.at(5)).await.is_err(), "a failed sync is not retried");
            assert_eq!((history.newest(), history.get(Tick(4)).await), (Tick(3), None));
            keep.send(history).unwrap();
        })
        .await;
        life(&context, &chain, async |chain, history| {
            chain.append(&history, 4..=5).await;
            assert_eq!(chain.absent(&history, 1..=5).await, NONE);
        })
        .await;
        assert!(kept.recv().unwrap().append(chain.at(5)).await.is_err());
    });
}

fn draft_of(record: &TickRecord) -> Draft {
    Draft::new(&record.inputs, &record.outcomes)
}

async fn first_file(context: &Context) -> Vec<u8> {
    let (file, length) = context.open("history", &0u64.to_be_bytes()).await.unwrap();
    let bytes = file.read_at(0, length as usize, ReadOptions::default()).await.unwrap();
    bytes.coalesce().as_ref().to_vec()
}

#[test]
fn a_draft_counts_only_with_its_certificate_and_a_wrong_one_leaves_nothing_behind() {
    let chain = Chain::new(4, |tick| [2, 1, 9, 3][tick as usize - 1]);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            history.write_ahead(draft_of(&chain.at(1)));
            chain.append(&history, 1..=1).await;
            history.write_ahead(draft_of(&chain.at(3)));
            chain.append(&history, 2..=2).await;
        })
        .await;
        let frame_bytes = |tick| 20 + encode(&*chain.at(tick)).len();
        let tail = first_file(&context).await.split_off(frame_bytes(1) + frame_bytes(2));
        assert_eq!(tail, vec![0; frame_bytes(3) - frame_bytes(2)]);

        life(&context, &chain, async |chain, history| {
            history.write_ahead(draft_of(&chain.at(3)));
            // An append that is a repeat writes nothing, and so only waits for the draft.
            chain.append(&history, 2..=2).await;
        })
        .await;
        life(&context, &chain, async |chain, history| {
            assert_eq!(
                (history.newest(), chain.absent(&history, 1..=4).await),
                (Tick(2), vec![3, 4])
            );
        })
        .await;
    });
}

#[test]
fn drafts_that_were_hashed_ahead_are_read_back_after_a_restart() {
    let chain = Chain::new(3, |tick| [1, 9, 700][tick as usize - 1]);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            for record in (1..=3).map(|tick| chain.at(tick)) {
                let draft =
                    draft_of(&record).hashed_ahead(&chain.committee.founding, record.tick());
                history.append_draft(draft, record.certificate.clone()).await.unwrap();
            }
        })
        .await;
        life(&context, &chain, async |chain, history| {
            assert_eq!(chain.absent(&history, 1..=3).await, NONE);
        })
        .await;
    });
}

#[test]
fn after_a_draft_only_the_head_of_its_frame_is_left_to_write() {
    let chain = Chain::new(2, |_| 100);
    simulate(|context| async move {
        let written = || {
            let metrics = context.encode();
            let bytes = metrics.lines().find_map(|line| line.split_once("write_bytes_total "));
            bytes.unwrap().1.parse::<usize>().unwrap()
        };
        let history = chain.open(&context, "history", &Archive::memory()).await;
        history.write_ahead(draft_of(&chain.at(1)));
        seconds(&context, 1).await;
        let before = written();
        chain.append(&history, 1..=1).await;
        assert_eq!(written() - before, 20 + encode(&chain.at(1).certificate).len());
        assert_eq!(chain.absent(&history, 1..=1).await, NONE);
    });
}

/// Ticks 1 to 50 lie in file 0, which cannot be read at the next start. The result is that start's.
async fn start_with_an_unreadable_file(context: &Context, chain: &Arc<Chain>) -> History {
    life(context, chain, async |chain, history| chain.append(&history, 1..=50).await).await;
    context.storage_fault_config().write().read_rate = Some(probability!(1.0));
    let history = chain.open(context, "history", &Archive::memory()).await;
    context.storage_fault_config().write().read_rate = None;
    assert_eq!(history.newest(), Tick(0));
    history
}

#[test]
fn a_file_that_could_not_be_read_for_a_moment_gives_its_ticks_back() {
    let chain = Chain::new(50, |_| 10);
    simulate(|context| async move {
        let history = start_with_an_unreadable_file(&context, &chain).await;
        history.mend_from(&peers_of(&[]));
        seconds(&context, 1).await;
        // These fill a file, and leave no hole before the newest tick.
        chain.append(&history, 1..=20).await;
        seconds(&context, 60).await;
        assert_eq!(chain.absent(&history, 1..=50).await, NONE);
    });
}

#[test]
fn a_file_that_reads_again_is_claimed_and_served_although_it_has_the_newest_ticks() {
    let chain = Chain::new(50, |_| 10);
    simulate(|context| async move {
        let history = start_with_an_unreadable_file(&context, &chain).await;
        history.mend_from(&peers_of(&[]));
        let itself = peers_of(std::slice::from_ref(&history));
        for second in 0..60 {
            let lacks = hollowmere_history::lacks(&itself, 0, Tick(50)).await;
            assert_eq!(lacks, Some(false), "after {second} s");
            seconds(&context, 1).await;
        }
        assert_eq!((history.newest(), history.held_through(Tick(0))), (Tick(50), Tick(50)));
        assert_eq!(history.status().unreadable_files, 0);
    });
}

#[test]
fn a_file_that_stays_unreadable_is_never_removed() {
    let chain = Chain::new(1_500, |_| 0);
    // A clock that is behind says that no tick is due yet.
    for due in [0, 1_200] {
        let chain = chain.clone();
        simulate(|context| async move {
            let boundary_ms = chain.committee.founding.boundary_ms(Tick(due));
            context.sleep_until(std::time::UNIX_EPOCH + Duration::from_millis(boundary_ms)).await;
            let history = start_with_an_unreadable_file(&context, &chain).await;
            // The runtime opens no file twice.
            let name = 0u64.to_be_bytes().to_vec();
            let in_use = context.open("history", &name).await.unwrap();
            history.mend_from(&peers_of(&[]));
            seconds(&context, 1).await;
            for last in [990, 1_190, 1_500] {
                chain.append(&history, 1..=last).await;
                seconds(&context, 60).await;
                assert!(context.scan("history").await.unwrap().contains(&name));
            }
            assert_eq!(history.status().unreadable_files, 1);
            drop(in_use);
            seconds(&context, 610).await;
            assert_eq!(history.status().unreadable_files, 0);
        });
    }
}

#[test]
fn no_peer_is_told_that_a_tick_is_lacking_which_an_unreadable_file_may_hold() {
    let chain = Chain::new(50, |_| 1);
    simulate(|context| async move {
        let itself = peers_of(&[start_with_an_unreadable_file(&context, &chain).await]);
        assert_eq!(hollowmere_history::lacks(&itself, 0, Tick(50)).await, Some(false));
    });
}

#[test]
fn an_unreadable_file_is_no_claim_to_ticks_that_came_long_after_it() {
    let chain = Chain::new(400, |_| 0);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| {
            chain.append(&history, 1..=50).await;
            chain.append(&history, 150..=150).await;
        })
        .await;
        // The runtime opens no file of another version.
        let (name, other) = (0u64.to_be_bytes(), BlobVersion::new(7));
        context.remove("history", Some(&name)).await.unwrap();
        let (file, ..) = context.open_versioned("history", &name, other..=other).await.unwrap();
        file.write_at(0, vec![1], WriteOptions::SYNC).await.unwrap();
        drop(file);
        for _ in 0..2 {
            life(&context, &chain, async |chain, history| {
                assert_eq!(history.status().unreadable_files, 1);
                chain.append(&history, 400..=400).await;
                let itself = peers_of(&[history]);
                for (tick, lacks) in [(50, false), (150, false), (399, true), (401, true)] {
                    let said = hollowmere_history::lacks(&itself, 0, Tick(tick)).await;
                    assert_eq!(said, Some(lacks), "tick {tick}");
                }
            })
            .await;
        }
    });
}

#[test]
fn a_file_that_stays_unreadable_does_not_go_for_half_a_copy_of_its_ticks() {
    let chain = Chain::new(1_500, |_| 0);
    simulate(|context| async move {
        life(&context, &chain, async |chain, history| chain.append(&history, 1..=50).await).await;
        let archive = Archive::memory();
        let path =
            format!("00000000/{:012}-{:012}.{:.8}.ticks", 1, 50, chain.committee.founding.id());
        archive.store().put(&path.into(), vec![0; 100].into()).await.unwrap();
        context.storage_fault_config().write().read_rate = Some(probability!(1.0));
        let history = chain.open(&context, "history", &archive).await;
        context.storage_fault_config().write().read_rate = None;
        history.mend_from(&peers_of(&[]));
        seconds(&context, 1).await;
        chain.append(&history, 51..=1_500).await;
        seconds(&context, 25).await;
        let name = 0u64.to_be_bytes().to_vec();
        assert!(context.scan("history").await.unwrap().contains(&name), "the last copy is gone");
    });
}

#[test]
fn a_copy_of_the_log_passes_over_a_pruned_file_but_tells_of_an_unreadable_one() {
    let (chain, folder) = (Chain::new(1, |_| 1), tempfile::tempdir().unwrap());
    let founding = &chain.committee.founding;
    let copy = || {
        futures::executor::block_on(async {
            let archive = Archive::memory();
            let copied = hollowmere_history::copy_log(folder.path(), founding, &archive).await;
            assert_eq!(archive.read(founding, Tick(1)).newest().await.unwrap(), Tick(1));
            copied
        })
    };
    std::fs::write(folder.path().join("sound"), frame_of(&encode(&*chain.at(1)))).unwrap();
    std::os::unix::fs::symlink("gone", folder.path().join("pruned")).unwrap();
    copy().unwrap();
    // A read of this gives EIO.
    std::os::unix::fs::symlink("/proc/self/mem", folder.path().join("bad-sector")).unwrap();
    assert!(copy().is_err_and(|error| error.to_string().contains("bad-sector")));
}
