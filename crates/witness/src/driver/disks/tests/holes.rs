//! Witnesses that have only their archives left, beside peers that have no state either.

use super::{
    swapped::{KeyFolder, next_record, town},
    *,
};
use crate::{message::Message, snapshot::Snapshots};
use bytes::Bytes;
use commonware_runtime::Spawner;
use hollowmere_host::Tasks;
use hollowmere_network::{Asker, Channel, Deliver, Inbox, Outbox, To, Topic};
use hollowmere_protocol::{WitnessId, encode};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Store, catch_up::Answer};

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

async fn serve(
    context: deterministic::Context,
    links: Links,
    (offered, served): (Option<Tick>, Option<Snapshots>),
    history: History,
) {
    let inbox = links.1[usize::from(links.0)].clone();
    let answer = move |topic, request| {
        let (history, served) = (history.clone(), served.clone());
        async move {
            match (topic, served) {
                (Topic::Snapshot, Some(served)) => served.answer(request).await,
                (Topic::Snapshot, None) => encode(&Answer::Ticks(Vec::from_iter(offered))).into(),
                (Topic::History, _) => history.answer(request).await,
                _ => Bytes::new(),
            }
        }
    };
    Asker::new(Arc::new(links), 0).serve(&Tasks::new(context), 3, &inbox, answer).await;
}

#[test]
fn a_retired_witness_without_its_log_serves_its_archive() {
    deterministic::Runner::default().start(async |context| {
        let links = Links(3, [(); 4].map(|()| Inbox::new(4)));
        let (config, _) = with_archive(&context, links, (Tick(1), None), 5, |_| ()).await;
        let mut later = town().committee;
        for (seat, first_tick) in [(3, 300), (2, 600)] {
            later.hand_over(seat, Tick(first_tick));
            let handover = later.founding.committees.newest().handover().unwrap();
            config.founding.learn(handover.clone()).unwrap();
        }
        let witness = crate::start(context.child("node"), config);
        context.sleep(Duration::from_secs(60)).await;
        assert_eq!(witness.status().phase, crate::PhaseLabel::Retired);
        assert_eq!(witness.stores.borrow().as_ref().unwrap().history.newest(), Tick(5));
    });
}

/// Its archive has the records from `first` to `last`, and perhaps one state.
async fn with_archive(
    context: &deterministic::Context,
    links: Links,
    (first, state): (Tick, Option<Tick>),
    last: u64,
    spoil: fn(&mut Vec<u8>),
) -> (Config, History) {
    let (mut town, archive, seat) = (town(), Archive::memory(), usize::from(links.0));
    let founding = town.committee.founding.clone();
    let (mut writer, mut archived) = (archive.write(&founding), None);
    for tick in (1..=last).map(Tick) {
        let record = next_record(&mut town);
        if tick >= first {
            writer.push(&record).await.unwrap();
        }
        if Some(tick) == state {
            archived = Some((town.world.clone(), town.certified()));
        }
    }
    writer.finish().await.unwrap();

    let (key, inbox) = (town.committee.keys[seat].clone(), links.1[seat].clone());
    let role = Role::Witness { key, inbox, outbox: Arc::new(links) };
    let disk = Arc::new(MemoryDisk::default());
    let mut config = Config::new(founding, &Hollowmere, role, disk, archive, Threads::ONE);
    config.history.partition = format!("lost-{seat}");
    let lost = History::open(context.child("lost"), config.history.clone()).await.unwrap();
    if let Some((world, certified)) = &archived {
        let (mut writer, mut next) = (lost.write_state(certified), Some(0));
        while let Some(from) = next {
            let mut part;
            (part, next) = world.export_part(from).unwrap();
            spoil(&mut part);
            writer.push(part).await.unwrap();
        }
        writer.finish().await.unwrap();
    }
    config.history.partition = "empty".into();
    (config, lost)
}

/// What the three peers say of themselves. They never give a page.
#[derive(Clone, Copy, Default)]
struct Others {
    offered: Option<Tick>,
    archived: Option<Tick>,
}

fn saved_after(
    minutes: u64,
    own: (Tick, Option<Tick>),
    spoil: fn(&mut Vec<u8>),
    others: Others,
) -> Tick {
    deterministic::Runner::default().start(async |context| {
        context.sleep(Duration::from_secs(10)).await;
        let inboxes = [(); 4].map(|()| Inbox::new(4));
        let links = |seat| Links(seat, inboxes.clone());
        let (_, history) =
            with_archive(&context, links(1), (Tick(5), others.archived), 5, |_| ()).await;
        for links in (1..4).map(links) {
            let history = history.clone();
            context
                .child("peer")
                .spawn(move |context| serve(context, links, (others.offered, None), history));
        }
        let (config, _) = with_archive(&context, links(0), own, 5, spoil).await;
        let witness = crate::start(context.child("node"), config);
        context.sleep(Duration::from_secs(60 * minutes)).await;
        witness.status().saved
    })
}

/// The archive has the state of tick 3, and the records from `first` to tick 5.
fn saved_after_two_minutes(first: Tick, spoil: fn(&mut Vec<u8>)) -> Tick {
    saved_after(2, (first, Some(Tick(3))), spoil, Others::default())
}

#[test]
fn an_earlier_state_is_put_off_for_ten_minutes_while_a_peer_has_archived_a_later_one() {
    let others = Others { archived: Some(Tick(3)), ..Others::default() };
    let saved = |minutes, own| saved_after(minutes, (Tick(1), own), |_| (), others);
    for own in [None, Some(Tick(1))] {
        assert_eq!([saved(2, own), saved(11, own)], [Tick(0), Tick(5)]);
    }
    assert_eq!(saved(2, Some(Tick(3))), Tick(5));
}

#[test]
fn the_holder_of_the_latest_state_waits_for_nobody_even_if_that_is_damaged() {
    let others = Others { archived: Some(Tick(2)), ..Others::default() };
    assert_eq!(saved_after(2, (Tick(1), Some(Tick(3))), Vec::clear, others), Tick(5));
}

#[test]
fn an_archived_state_is_loaded_if_peers_offer_only_earlier_ones() {
    let others = Others { offered: Some(Tick(1)), ..Others::default() };
    assert_eq!(saved_after(2, (Tick(3), Some(Tick(3))), |_| (), others), Tick(5));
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

/// No archive has the tick `hole`, which is too old for a reopening to name, so all stop before it.
/// Then one peer has the state of tick `late`, and reports it.
fn assert_a_late_state_is_taken(hole: u64, (own_first, own_last): (Tick, u64), late: u64) {
    deterministic::Runner::default().start(async |context| {
        context.sleep(Duration::from_secs(10)).await;
        let (mut town, inboxes) = (town(), [(); 4].map(|()| Inbox::new(4)));
        let (founding, links) =
            (town.committee.founding.clone(), |seat| Links(seat, inboxes.clone()));
        let (_, history) =
            with_archive(&context, links(1), (Tick(hole + 1), None), 135, |_| ()).await;
        let peers = [1, 2, 3].map(links).map(|links| {
            let (store, _) =
                Store::open(Arc::new(MemoryDisk::default()), &founding, &Threads::ONE).unwrap();
            let served = Snapshots::new(
                context.child("served"),
                founding.clone(),
                store.into(),
                Threads::ONE,
            );
            let (states, history) = ((None, Some(served.clone())), history.clone());
            context.child("peer").spawn(|context| serve(context, links, states, history));
            served
        });
        let (config, _) =
            with_archive(&context, links(0), (own_first, None), own_last, |_| ()).await;
        let witness = crate::start(context.child("node"), config);
        (1..hole).for_each(|_| drop(town.tick()));
        peers.iter().for_each(|it| it.offer(town.world.clone(), town.certified()));
        context.sleep(Duration::from_secs(120)).await;
        assert_eq!(witness.status().saved, Tick(hole - 1));

        (hole..late).for_each(|_| drop(town.tick()));
        // The peers serve no tick beyond their log's newest.
        history.append(next_record(&mut town).into()).await.unwrap();
        peers[0].offer(town.world.clone(), town.certified());
        let Message::Report(mut report) = Message::empty_report(&founding) else { unreachable!() };
        *report.saved = town.certified().certificate().clone();
        let report = Message::Report(report);
        for _ in 0..60 {
            report.send(&links(1), To::One(0));
            context.sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(witness.status().saved, Tick(135), "the witness stays at the hole");
    });
}

#[test]
fn a_witness_that_has_stopped_at_a_hole_takes_the_one_state_beyond_it_however_late() {
    assert_a_late_state_is_taken(1, (Tick(2), 135), 3);
}

#[test]
fn so_does_one_whose_history_ends_at_the_hole() {
    assert_a_late_state_is_taken(1, (Tick(1), 0), 135);
    assert_a_late_state_is_taken(3, (Tick(1), 2), 135);
}

/// A running witness learns of a hand-over whose tick only its log has. Also returns that tick.
async fn log_a_hand_over(context: &deterministic::Context) -> (Config, impl Sized + use<>, Tick) {
    let (mut town, links) = (town(), Links(0, [(); 4].map(|()| Inbox::new(4))));
    let (config, _) = with_archive(context, links, (Tick(1), None), 0, |_| ()).await;
    let witness = crate::start(context.child("node"), config.clone());
    context.sleep(Duration::from_secs(1)).await;
    let log = witness.stores.borrow().as_ref().unwrap().history.clone();
    town.committee.hand_over(3, Tick(300));
    let handover = town.committee.founding.committees.newest().handover().unwrap();
    let record =
        TickRecord::new(handover.certificate.clone(), Inputs::default(), &Receipts::new([]));
    log.append(record.into()).await.unwrap();
    config.founding.learn(handover.clone()).unwrap();
    (config, witness, handover.certificate.header.tick)
}

/// Known issue: see `journal/bugs/hand-over-ahead-of-its-record.md`.
#[test]
#[should_panic(expected = "no checkpoint has the tick of the hand-over")]
fn a_hand_over_outlasts_log_and_archive_only_together_with_its_tick() {
    deterministic::Runner::timed(Duration::from_secs(60)).start(async |context| {
        let (Config { founding, disk, .. }, _witness, _) = log_a_hand_over(&context).await;
        context.sleep(Duration::from_secs(20)).await;
        let saved = crate::chain::load(&*disk, &founding.fresh()).unwrap();
        assert_eq!(saved.0, 0, "no checkpoint has the tick of the hand-over");
    });
}

#[test]
fn a_hand_over_outlasts_the_log_only_together_with_its_tick() {
    deterministic::Runner::timed(Duration::from_secs(60)).start(async |context| {
        let (Config { founding, disk, history, .. }, _witness, tick) =
            log_a_hand_over(&context).await;
        while crate::chain::load(&*disk, &founding.fresh()).unwrap().0 == 0 {
            context.sleep(Duration::from_millis(1)).await;
        }
        let is_archived = async || {
            let newest = history.archive.newest_after(Tick(0), &founding).await.record;
            newest.is_some_and(|it| it.tick() >= tick)
        };
        let was_archived = is_archived().await;
        context.sleep(Duration::from_secs(20)).await;
        assert!(is_archived().await);
        assert!(was_archived, "only the log has the tick of the hand-over");
    });
}

/// Others may have made a certificate of that attestation, and shown the tick.
#[test]
fn a_tick_that_was_attested_and_never_saved_vetoes_an_earlier_base_after_a_reboot() {
    deterministic::Runner::timed(Duration::from_secs(60)).start(async |context| {
        let links = Links(0, [(); 4].map(|()| Inbox::new(4)));
        let (mut config, _) = with_archive(&context, links, (Tick(1), None), 5, |_| ()).await;
        let note = |tag| -> Arc<dyn KeyNote> {
            Arc::new(Mutex::new(KeyFolder { tag, ..KeyFolder::default() }))
        };
        (config.last_tick, config.last_unsaved) = (Some(note(Some(5))), Some(note(None)));
        let _witness = crate::start(context.child("node"), config.clone());
        context.sleep(Duration::from_secs(5)).await;
        assert_eq!(config.last_unsaved.as_ref().unwrap().read().unwrap(), None);
        config.mark.handle_attested(Tick(6));
        context.sleep(Duration::from_secs(3)).await;

        config.mark = crate::Mark::default();
        config.history.partition = "new".into();
        let opened = Disks::open(&context, config.clone(), config.history, (Tick(0), true));
        let (disks, _) = opened.await.unwrap();
        disks.read_all(&context).await.unwrap();
        disks.give_up([Source::State, Source::Archive].into());
        let vetoes = [5, 6].map(|base| disks.verdict().veto(Tick(base), false));
        assert_eq!(vetoes, [Some(crate::reopening::Veto::Attested(Tick(6))), None]);
    });
}
