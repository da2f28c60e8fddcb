//! A short, true run is built by hand. Each test then plants one violation in its records.

use hollowmere_protocol::{
    Action, Area, Epoch, Hash, Header, Inputs, Receipt, Receipts, WorldParams, keys::SecretKey,
};
use hollowmere_rules::{Hollowmere, Verb};
use hollowmere_state::{Execute, Executor, Threads};
use hollowmere_testing::{TestCommittee, first_world};

use super::{Promise::*, *};
use crate::{
    bots::record::{Kind, Record, Sent, Tag, View, What},
    schedule::{FaultLog, Injected},
    tap::Signed,
    workload::{Cheat, Harm},
};

const TICKS: u64 = 40;
const WORKLOAD: &str = "name = 'planted'\nseed = 1
world = { witnesses = 4, citizens = 10, entities = 100, state_mb = 0 }
phase = [{ for_s = 24, measured = true, online = 1, actions_per_s = 1.66 }]";

/// Citizen 3 acts 100 ms before each boundary, and all of the tick is out 400 ms after it.
struct Story {
    committee: TestCommittee,
    history: Vec<TickRecord>,
    bot: Vec<Record>,
    observers: Vec<Record>,
    signed: Vec<Signed>,
    faults: FaultLog,
    log: &'static str,
}

fn record(at_ms: u64, what: What) -> Record {
    Record { at_ms, citizen: 3, witness: 1, what }
}

impl Story {
    fn new() -> Self {
        let params = WorldParams::derive(1, 10, 100, 0);
        let mut world = first_world(&params);
        let committee = TestCommittee::new(4, 0, params, world.roots());
        let founding = committee.founding.clone();
        let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
        let (key, centre) = (SecretKey::of_founding_citizen(1, 3), Area { x: 0, y: 0 });
        let mut header = founding.first_header();
        let (history, bot, observers, signed, faults) = Default::default();
        let mut story = Self { committee, history, bot, observers, signed, faults, log: "" };
        story.bot.push(record(0, What::Began { troupe: 0, troupes: 1 }));
        story.bot.push(record(0, What::LoggedOn { shares_checks: false }));
        for tick in 1..=TICKS {
            let verb = Verb::Say { text: tick.to_string() }.encode();
            let action = Action::sign(&founding, &key, 3, tick, Tick(tick + 5), verb.into());
            let seed = story.committee.tick_seed(0, Tick(tick));
            let inputs = Inputs::new(vec![action.clone()]).with_seed(Some(seed));
            let executed = executor.execute(&world, &header, &inputs).unwrap();
            (world, header) = (executed.world, executed.header);
            let certificate = story.committee.certificate(header, 0..3);
            let (at_ms, id, digest) =
                (tick * 600 + 400, Tag::of(&action.id()), header.state_hash());
            let sent = Sent {
                kind: Kind::Honest,
                phase: 0,
                behind_ms: 0,
                in_crowd: false,
                action: id,
                sequence: tick,
                expiry: action.expiry,
                verb: action.verb.clone(),
            };
            let view = Some(View::new(centre, [world.scene_hash(centre)]));
            let saw = What::Saw {
                tick: Tick(tick),
                state: Tag::of(&digest),
                view,
                bytes: 750,
                in_crowd: false,
            };
            let outcome = executed.receipts.of(3)[0].outcome.clone();
            story.bot.push(record(at_ms - 500, What::Sent(sent)));
            story.bot.push(record(at_ms, saw));
            story.bot.push(record(at_ms, What::Applied { action: id, tick: Tick(tick), outcome }));
            story.observers.push(record(at_ms, What::Held(Box::new(certificate.clone()))));
            let kind = tap::Kind::Attestation;
            let attest = |witness| Signed {
                generation: None,
                at_ms: at_ms - 100,
                witness,
                machine: witness,
                epoch: header.epoch,
                kind,
                number: tick,
                digest,
            };
            story.signed.extend((0..4).map(attest));
            story.history.push(TickRecord::new(certificate, inputs, &executed.receipts));
        }
        story.bot.extend([record(26_000, What::LoggedOff), record(26_000, What::Ended)]);
        story.observers.push(record(26_000, What::Ended));
        story
    }

    /// The bot's three records of a tick: sent, saw, applied.
    fn of_tick(&mut self, tick: usize) -> &mut [Record; 3] {
        self.bot[3 * tick - 1..].first_chunk_mut().unwrap()
    }

    fn fault(&mut self, harm: Harm, witnesses: &[usize], from_ms: u64, to_ms: u64) {
        let (witnesses, sides, ended_ms) = (witnesses.to_vec(), Vec::new(), Some(to_ms));
        let fault = Injected { index: 0, harm, witnesses, sides, started_ms: from_ms, ended_ms };
        self.faults.faults.push(fault);
    }

    /// Adds a tick that a quorum signed without executing it, and that nobody watched.
    fn append_false_tick(&mut self, actions: Vec<Action>) {
        let before = self.history.last().unwrap().certificate.header;
        let receipt = |action: &Action| (action.citizen, Receipt::new(action, [3][..].into()));
        let (receipts, inputs) = (Receipts::new(actions.iter().map(receipt)), Inputs::new(actions));
        let inputs = inputs.with_seed(Some(self.committee.tick_seed(0, before.tick + 1)));
        let header = Header {
            tick: before.tick + 1,
            epoch: before.epoch,
            previous: before.state_hash(),
            inputs: inputs.root(),
            receipts: receipts.root(),
            entities: Hash([9; 32]),
            ..before
        };
        let certificate = self.committee.certificate(header, 0..3);
        self.history.push(TickRecord::new(certificate, inputs, &receipts));
    }

    /// Through the files, as after a trial.
    fn check(&self) -> Result<Report> {
        let dir = tempfile::tempdir()?;
        let dir = dir.path();
        let run = Run {
            place: "test".into(),
            machines: "".into(),
            network: Default::default(),
            commit: "".into(),
            start_ms: 0,
        };
        fs::write(dir.join(run::WORKLOAD), WORKLOAD)?;
        fs::write(dir.join(run::FOUNDING), self.committee.founding.to_json())?;
        run::write_json(&dir.join(run::RUN), &run)?;
        run::write_json(&dir.join(run::FAULTS), &self.faults)?;
        fs::create_dir_all(run::witness_folder(dir, 0))?;
        let signed: Vec<_> = self.signed.iter().flat_map(hollowmere_protocol::encode).collect();
        fs::write(run::witness_folder(dir, 0).join(tap::FILE), signed)?;
        fs::write(run::witness_folder(dir, 0).join("log"), self.log)?;
        for (path, records) in [
            (record::troupe_file(dir, 0), &self.bot),
            (record::observers_file(dir), &self.observers),
        ] {
            let mut writer = record::Writer::create(&path)?;
            writer.write(records.iter().cloned())?;
            writer.finish()?;
        }
        let mut archive = Archive::folder(&dir.join(run::ARCHIVE))?.write(&self.committee.founding);
        self.history.iter().try_for_each(|record| block_on(archive.push(record)))?;
        block_on(archive.finish())?;
        super::run(dir)
    }
}

#[track_caller]
fn breaks(promises: &[Promise], plant: impl FnOnce(&mut Story)) -> Report {
    let mut story = Story::new();
    plant(&mut story);
    let report = story.check().unwrap();
    assert!(report.findings.0.keys().eq(promises), "{report}");
    let is_overdue = report.recoveries.iter().any(|row| row.overdue);
    assert_eq!(report.passed(), promises.is_empty() && !is_overdue && report.panics.is_empty());
    report
}

#[test]
fn a_true_run_keeps_every_promise_and_is_measured_from_the_schedule() {
    let report = breaks(&[], |story| {
        let What::Sent(sent) = &mut story.of_tick(9)[0].what else { unreachable!() };
        sent.behind_ms = 250;
    });
    let phase = &report.phases[0];
    assert_eq!(phase.wait_ms, Waits { p50: Some(500), p99: Some(750), p999: Some(750) });
    assert_eq!((phase.tick_ms.max, phase.player_kbit_s.p50), (Some(400), Some(10)));
    assert_eq!((phase.online, phase.sent_percent, phase.changed_state_percent), (1, 100.0, 100.0));
    assert_eq!((report.promises.replay, report.ticks), (Some(true), TICKS));
}

#[test]
fn goodput_counts_what_is_verified_within_two_seconds_and_a_late_phase_is_named() {
    let delay = |late_ticks: usize| {
        breaks(&[], |story| {
            for tick in 1..=TICKS as usize {
                let What::Sent(sent) = &mut story.of_tick(tick)[0].what else { unreachable!() };
                sent.behind_ms = 1_500 + u32::from(tick + late_ticks > TICKS as usize);
            }
            story.bot.splice(2..2, [(); 12].map(|()| record(0, What::Dialled)));
            story.bot.insert(story.bot.len() - 2, record(25_000, What::Dialled));
        })
    };
    let (prompt, late) = (delay(0), delay(34));
    assert_eq!((prompt.phases[0].in_time_percent, prompt.lateness().count()), (100.0, 0));
    assert!(!prompt.to_string().contains("LATE"), "{prompt}");
    let PhaseReport { in_time_per_s, in_time_percent, connections_per_s, .. } = late.phases[0];
    assert_eq!((in_time_per_s, in_time_percent, connections_per_s), (0.25, 15.0, 0.5));
    assert_eq!(late.series.seconds.iter().map(|point| point.in_time).sum::<u64>(), 6);
    assert!(late.to_string().contains("LATE: in phase 1, 15.0% of the actions"), "{late}");
}

#[test]
fn saved_breaks_when_a_tick_that_was_seen_is_gone() {
    breaks(&[Saved], |story| story.history.truncate(39));
    breaks(&[Saved], |story| drop(story.history.remove(20)));
    breaks(&[Saved], |story| {
        let header = story.history[20].certificate.header;
        story.history[20].certificate = story.committee.certificate(header, 0..2);
    });
}

#[test]
fn one_hash_breaks_on_a_second_certificate() {
    breaks(&[Saved, OneHash], |story| {
        let header = Header { entities: Hash([1; 32]), ..story.history[6].certificate.header };
        let fork = Box::new(story.committee.certificate(header, 1..4));
        story.observers.insert(7, record(5_000, What::Held(fork)));
    });
}

#[test]
fn one_hash_breaks_on_a_single_wrong_signature_unless_its_witness_was_told_to_cheat() {
    let missign = |story: &mut Story| story.signed[43].digest = Hash([1; 32]);
    breaks(&[OneHash], missign);
    breaks(&[], |story| {
        missign(story);
        story.fault(Harm::Byzantine { how: Cheat::WrongHash }, &[3], 6_000, 8_000);
    });
}

#[test]
fn one_hash_breaks_on_a_certificate_while_no_quorum_can_meet() {
    breaks(&[OneHash], |story| story.fault(Harm::Pause, &[0, 1], 6_000, 9_000));
    breaks(&[OneHash], |story| story.fault(Harm::DiskFull, &[0, 1], 6_000, 9_000));
}

fn entry(at_ms: u64, witness: usize, kind: tap::Kind, byte: u8) -> Signed {
    let (machine, epoch, digest) = (witness, Epoch(0), Hash([byte; 32]));
    Signed { at_ms, witness, machine, epoch, generation: None, kind, number: 99, digest }
}

#[test]
fn one_hash_breaks_on_a_forgotten_vote_unless_a_restored_witness_seconds() {
    // Witness 3 votes, comes back rebooted on an old disk, and votes as two others have since.
    let forgets = |promises, change: fn(&mut Story)| {
        breaks(promises, |story| {
            let votes = [(3_000, 3, 1), (3_900, 3, 2), (3_700, 0, 2), (3_800, 1, 2)];
            let vote = |(at_ms, witness, byte)| entry(at_ms, witness, tap::Kind::Notarize, byte);
            story.signed.splice(..0, votes.map(vote));
            story.fault(Harm::Rollback { age_ms: 600, in_place: false }, &[3], 3_500, 3_600);
            change(story);
        })
    };
    assert_eq!(forgets(&[], |_| ()).votes_forgotten_unnoticed, 1);
    let changes: [fn(&mut Story); 12] = [
        |story| story.signed[1].at_ms = 7_000,
        |story| story.signed[3].at_ms = 3_901,
        |story| story.signed[3].digest = Hash([1; 32]),
        |story| story.signed[..4].iter_mut().for_each(|it| it.kind = tap::Kind::Attestation),
        |story| story.faults.faults[0].ended_ms = Some(2_900),
        |story| story.faults.faults[0].harm = Harm::Rollback { age_ms: 400, in_place: false },
        |story| story.faults.faults[0].harm = Harm::Rollback { age_ms: 600, in_place: true },
        |story| story.faults.faults[0].harm = Harm::Wipe,
        |story| story.faults.faults[0].harm = Harm::PowerLoss,
        |story| story.faults.faults[0].harm = Harm::CorruptDisk { bytes: 1 },
        |story| story.fault(Harm::Wipe, &[3], 3_700, 3_800),
        |story| story.fault(Harm::Byzantine { how: Cheat::Censor }, &[0], 9_000, 9_100),
    ];
    changes.into_iter().for_each(|change| drop(forgets(&[OneHash], change)));
}

#[test]
fn a_reopening_voids_only_later_attestations_of_those_who_were_absent_or_lost_their_disks() {
    // Witness 3 attests tick 99. After a reopening without it, witness 0 attests another hash.
    let reopens = |promises, change: fn(&mut Story)| {
        breaks(promises, |story| {
            let attestation =
                |at_ms, witness, byte| entry(at_ms, witness, tap::Kind::Attestation, byte);
            let approval = Signed { number: 98, ..entry(3_800, 0, tap::Kind::Approval, 7) };
            story
                .signed
                .splice(..0, [attestation(3_000, 3, 1), approval, attestation(3_900, 0, 2)]);
            change(story);
        })
    };
    let report = reopens(&[], |_| ());
    assert_eq!((report.reopenings, report.excuses.count(Excuse::AttestedBeyondAReopening)), (1, 1));
    fn be_a_member(story: &mut Story) {
        story.signed.push(Signed { witness: 3, machine: 3, ..story.signed[1] });
    }
    reopens(&[OneHash], be_a_member);
    reopens(&[], |story| {
        be_a_member(story);
        story.fault(Harm::Wipe, &[3], 3_500, 3_600);
    });
    reopens(&[OneHash], |story| story.signed[1].number = 99);
    reopens(&[OneHash], |story| {
        story.signed.splice(..0, [1, 2].map(|id| entry(3_000, id, tap::Kind::Attestation, 1)));
    });
}

#[test]
fn replay_breaks_on_a_certified_hash_that_the_inputs_do_not_give() {
    breaks(&[Replay], |story| story.append_false_tick(Vec::new()));
}

#[test]
fn exactly_once_breaks_on_an_action_that_applies_twice() {
    breaks(&[Replay, ExactlyOnce], |story| {
        let again = story.history[39].inputs.to_vec();
        story.append_false_tick(again);
    });
}

#[test]
fn exactly_once_breaks_on_a_missing_fate_which_is_also_an_endless_wait() {
    let report = breaks(&[ExactlyOnce], |story| story.of_tick(5)[2].what = What::Stalled);
    assert_eq!(report.phases[0].wait_ms.p99, None);
}

#[test]
fn exactly_once_breaks_on_a_fate_that_the_history_denies() {
    let told = |story: &mut Story, change: fn(Tag, Tick) -> What| {
        let what = &mut story.of_tick(5)[2].what;
        let What::Applied { action, tick, .. } = *what else { unreachable!() };
        *what = change(action, tick);
    };
    breaks(&[ExactlyOnce], |it| told(it, |action, _| What::Rejected { action, tick: Tick(10) }));
    breaks(&[ExactlyOnce], |it| {
        told(it, |action, tick| What::Applied { action, tick, outcome: [0, 1][..].into() });
    });
}

#[test]
fn exactly_once_breaks_on_a_rejection_before_the_expiry_but_not_at_it() {
    let lose = |story: &mut Story, tick| {
        let What::Sent(sent) = story.of_tick(5)[0].what.clone() else { unreachable!() };
        let lost = Sent { action: Tag([7; 8]), sequence: 99, ..sent };
        story.bot.insert(2, record(9, What::Rejected { action: lost.action, tick }));
        story.bot.insert(2, record(1, What::Sent(lost)));
    };
    breaks(&[ExactlyOnce], |story| lose(story, Tick(9)));
    assert_eq!(breaks(&[], |story| lose(story, Tick(10))).phases[0].never_certified, 1);
}

#[test]
fn exactly_once_breaks_on_a_forgery_that_applies() {
    breaks(&[ExactlyOnce], |story| {
        let What::Sent(sent) = &mut story.of_tick(5)[0].what else { unreachable!() };
        sent.kind = Kind::Forged;
    });
}

#[test]
fn certified_only_breaks_on_a_false_state_false_scenes_or_a_wrong_order() {
    let saw = |story: &mut Story, change: fn(&mut Tag, &mut View)| {
        let What::Saw { state, view: Some(view), .. } = &mut story.of_tick(5)[1].what else {
            unreachable!()
        };
        change(state, view);
    };
    breaks(&[CertifiedOnly], |story| saw(story, |state, _| state.0[0] ^= 1));
    breaks(&[CertifiedOnly], |story| saw(story, |_, view| view.scenes.0[0] ^= 1));
    breaks(&[CertifiedOnly], |story| story.of_tick(6)[1] = story.of_tick(4)[1].clone());
}

/// The bot goes from tick 29 to tick 35, and gets the receipts of those between with it.
fn skip(story: &mut Story) {
    for tick in 30..35 {
        let [_, saw, applied] = story.of_tick(tick);
        (saw.what, applied.at_ms) = (What::Dialled, 35 * 600 + 400);
    }
    story.bot.sort_by_key(|record| record.at_ms);
}

#[test]
fn certified_only_breaks_on_a_skip_unless_a_halt_an_overload_or_a_stall_came_just_before_it() {
    let skips = |broken, before: &dyn Fn(&mut Story)| {
        let report = breaks(broken, |story| {
            skip(story);
            before(story);
            story.bot.sort_by_key(|record| record.at_ms);
        });
        report.excuses.0.into_keys().next_back()
    };
    skips(&[CertifiedOnly], &|_| ());
    skips(&[CertifiedOnly], &|story| story.fault(Harm::Kill, &[1], 17_500, 25_000));

    // Tick 30 is due at 18 s.
    let halt = |story: &mut Story, tick: usize| {
        story.observers[tick - 1].at_ms += 1_601;
        story.fault(Harm::Slow { delay_ms: 900 }, &[0, 1], 1_000, 21_000);
    };
    assert_eq!(skips(&[], &|story| halt(story, 10)), Some(Excuse::SkipAfterAHalt));
    skips(&[CertifiedOnly], &|story| halt(story, 9));
    skips(&[CertifiedOnly], &|story| halt(story, 36));

    let refuse = |story: &mut Story, at_ms, reason: &str| {
        story.bot.push(record(at_ms, What::Refused { reason: reason.into() }));
    };
    assert_eq!(skips(&[], &|it| refuse(it, 8_000, "Busy")), Some(Excuse::SkipAfterAnOverload));
    skips(&[CertifiedOnly], &|story| refuse(story, 7_999, "Busy"));
    skips(&[CertifiedOnly], &|story| refuse(story, 22_000, "Busy"));
    skips(&[CertifiedOnly], &|story| refuse(story, 18_000, "OverAllowance"));
    skips(&[CertifiedOnly], &|story| {
        story.fault(Harm::Byzantine { how: Cheat::Stuff }, &[1], 1_000, 21_000);
        refuse(story, 18_000, "Busy");
    });

    for (at_ms, what, broken) in [
        (17_900, What::Stalled, &[][..]),
        (7_000, What::Stalled, &[CertifiedOnly]),
        (21_500, What::Lagged { ms: 2_000 }, &[]),
        (21_500, What::Lagged { ms: 1_999 }, &[CertifiedOnly]),
        (8_000, What::Lagged { ms: 2_000 }, &[CertifiedOnly]),
    ] {
        let excuse = skips(broken, &|story| story.bot.push(record(at_ms, what.clone())));
        assert_eq!(excuse, broken.is_empty().then_some(Excuse::SkipAfterItsOwnStall));
    }
}

#[test]
fn a_skip_is_excused_if_only_a_cheat_that_the_quorum_needs_had_the_ticks_in_time() {
    // The observers get every tick from witness 1, and witness 2 gives them all so much later.
    let skips = |broken, cheat, deaf: &[usize], later_ms| {
        breaks(broken, |story| {
            skip(story);
            let again =
                |it: &Record| Record { witness: 2, at_ms: it.at_ms + later_ms, ..it.clone() };
            let again = Vec::from_iter(story.observers[..TICKS as usize].iter().map(again));
            story.observers.extend(again);
            story.observers.sort_by_key(|it| (it.what == What::Ended, it.at_ms));
            story.fault(Harm::Byzantine { how: Cheat::Skip }, &[cheat], 17_000, 21_000);
            story.fault(Harm::Slow { delay_ms: 900 }, deaf, 17_000, 21_000);
        });
    };
    skips(&[], 1, &[0], 1_601);
    skips(&[CertifiedOnly], 1, &[0], 1_600);
    skips(&[CertifiedOnly], 1, &[], 1_601);
    skips(&[CertifiedOnly], 3, &[0], 1_601);
}

#[test]
fn exactly_once_breaks_on_a_receipt_that_is_lost_in_an_excused_skip() {
    breaks(&[ExactlyOnce], |story| {
        story.of_tick(32)[2].what = What::Dialled;
        skip(story);
        story.bot.insert(87, record(17_500, What::Refused { reason: "Busy".into() }));
    });
}

#[test]
fn two_seconds_breaks_on_a_fate_that_takes_over_ten_seconds_while_a_quorum_runs() {
    // Tick 5 is out at 3.4 s.
    let told_at = |at_ms| {
        move |story: &mut Story| {
            story.of_tick(5)[2].at_ms = at_ms;
            story.bot.sort_by_key(|record| record.at_ms);
        }
    };
    breaks(&[], told_at(13_400));
    breaks(&[TwoSeconds], told_at(14_400));
    breaks(&[], |story| {
        told_at(14_400)(story);
        story.fault(Harm::Slow { delay_ms: 900 }, &[0, 1], 5_000, 6_000);
    });
}

#[test]
fn two_seconds_breaks_on_a_hostile_action_that_applied_and_that_its_bot_is_never_told_of() {
    let untold = |tick| {
        move |story: &mut Story| {
            let [sent, _, applied] = story.of_tick(tick);
            let What::Sent(sent) = &mut sent.what else { unreachable!() };
            (sent.kind, applied.what) = (Kind::Rival, What::Dialled);
        }
    };
    breaks(&[TwoSeconds], untold(5));
    // The bot logs off 2 s later.
    breaks(&[], untold(40));
}

#[test]
fn the_report_says_how_far_behind_the_players_were_and_when_they_were_back() {
    // The world halts from 3 to 6 s. The bot then gets nothing until 10 s, and moves twice.
    let report = breaks(&[], |story| {
        story.fault(Harm::Pause, &[0, 1], 3_000, 6_000);
        story.observers[4..10].iter_mut().for_each(|it| it.at_ms = 6_500);
        for tick in 5..=16 {
            story.of_tick(tick)[1..].iter_mut().for_each(|it| it.at_ms = 10_100);
        }
        for (at_ms, witness) in [(0, 1), (7_000, 2), (8_000, 2), (9_000, 3)] {
            let both = [What::Dialled, What::Chose].map(|what| record(at_ms, what));
            story.bot.extend(both.map(|record| Record { witness, ..record }));
        }
        story.bot.sort_by_key(|record| record.at_ms);
    });
    let Comeback { on_the_clock_s, wait_normal_s, wait_normal_after_clock_s, .. } =
        report.comebacks[0];
    let times = [on_the_clock_s, wait_normal_s, wait_normal_after_clock_s];
    assert_eq!(times, [0.5, 3.0, 2.5].map(Some));
    assert_eq!(report.comebacks[0].wait_p99_ms_after_clock[&5], Some(500));
    let seconds = &report.series.players[4..12];
    let behind = Vec::from_iter(seconds.iter().map(|it| it.ticks_behind.p99.unwrap()));
    assert_eq!(behind, [0, 0, 7, 8, 10, 12, 0, 0]);
    assert_eq!(Vec::from_iter(seconds.iter().map(|it| it.receipts)), [0, 0, 0, 0, 0, 0, 13, 2]);
    let by_all = |count, most| Changes { count, most_by_one_player: most, players_percent: 100.0 };
    assert_eq!((report.connections, report.moves), (by_all(4, 3), by_all(2, 2)));
    assert_eq!(report.phases[0].login_ms.max, Some(1_000));
}

#[test]
fn certified_only_breaks_when_an_honest_witness_serves_what_no_client_accepts() {
    let serve = |story: &mut Story| {
        let short = story.committee.certificate(story.history[6].certificate.header, 0..2);
        story.observers.insert(6, record(4_500, What::Held(Box::new(short))));
    };
    breaks(&[CertifiedOnly], serve);
    let report = breaks(&[], |story| {
        serve(story);
        story.fault(Harm::Byzantine { how: Cheat::LieToClients }, &[1], 4_000, 5_000);
    });
    assert_eq!((report.lies_caught, report.phases[0].tick_ms.max), (1, Some(400)));
}

#[test]
fn two_seconds_breaks_on_a_late_tick_unless_no_healthy_quorum_was_there() {
    let delay = |story: &mut Story| story.observers[9].at_ms += 1_601;
    assert_eq!(breaks(&[TwoSeconds], delay).ticks_late, 1);
    breaks(&[], |story| story.observers[9].at_ms += 1_600);
    breaks(&[TwoSeconds], |story| drop(story.observers.remove(9)));
    breaks(&[TwoSeconds], |story| story.observers[9].at_ms -= 600);
    breaks(&[TwoSeconds], |story| story.observers[9].at_ms -= 401);
    for (slowed, broken) in [(&[0][..], &[TwoSeconds][..]), (&[0, 1], &[])] {
        breaks(broken, |story| {
            delay(story);
            story.fault(Harm::Slow { delay_ms: 900 }, slowed, 1_000, 2_000);
        });
    }
}

#[test]
fn a_recovery_is_timed_by_the_first_signature_that_was_still_of_use() {
    let recovery = |back_ms| {
        let report = breaks(&[], |story| {
            story.fault(Harm::Kill, &[3], 1_000, 2_000);
            let away = story.signed.iter_mut().filter(|it| it.witness == 3 && it.at_ms < back_ms);
            away.for_each(|signed| signed.at_ms += 1_000);
        });
        let row = &report.recoveries[0];
        // The ticks of the time that it was away and of its recovery, give or take one.
        let (ticks, took_s) = (row.ticks_gained.unwrap() as f64, row.signing_again_s.unwrap());
        assert!((ticks * 0.6 - (2.0 + took_s)).abs() <= 0.6, "{row:?}");
        assert!((row.pace.unwrap() - ticks * 0.6 / took_s).abs() < 0.01);
        (row.signing_again_s, row.overdue, report.passed())
    };
    assert_eq!(recovery(6_000), (Some(4.3), false, true));
    assert_eq!(recovery(18_000), (Some(16.3), true, false));
}

#[test]
fn a_panic_fails_a_run_even_on_a_full_disk() {
    const ENGINE: &str = "thread 'a' panicked at commonware-consensus-1/x.rs:1:\nStorageFull\n";
    const OURS: &str = "thread 'a' panicked at crates/history/x.rs:1:\nStorageFull\n";
    for (log, harm) in [(ENGINE, Harm::DiskFull), (ENGINE, Harm::Pause), (OURS, Harm::DiskFull)] {
        let report = breaks(&[], |story| {
            story.log = log;
            story.fault(harm, &[0], 1_000, 1_100);
        });
        assert!(!report.passed());
    }
}

#[test]
fn a_cheat_is_excused_only_for_its_own_kind_of_lie_and_only_just_after_its_fault() {
    let signs_wrongly = |broken, how, until_ms| {
        breaks(broken, |story| {
            story.signed[43].digest = Hash([1; 32]);
            story.fault(Harm::Byzantine { how }, &[3], 1_000, until_ms);
        })
    };
    signs_wrongly(&[OneHash], Cheat::Flood, 8_000);
    signs_wrongly(&[OneHash], Cheat::WrongHash, 5_899);
    let report = signs_wrongly(&[], Cheat::WrongHash, 5_900);
    assert_eq!(report.excuses.count(Excuse::SignedJustAfterCheating), 1);

    let lies = |broken, how, until_ms| {
        breaks(broken, |story| {
            story.bot.insert(2, record(6_000, What::Caught { lie: "false".into() }));
            story.fault(Harm::Byzantine { how }, &[1], 1_000, until_ms);
        })
    };
    lies(&[CertifiedOnly], Cheat::Flood, 8_000);
    lies(&[CertifiedOnly], Cheat::LieToClients, 2_999);
    assert_eq!(
        lies(&[], Cheat::LieToClients, 3_000).excuses.count(Excuse::LieSeenAfterCheating),
        1
    );
}

#[test]
fn a_vouch_is_counted_and_breaks_saved_if_that_disk_was_restored_since_its_key_was_sure() {
    let vouches = |broken, restored, sure_at_ms| {
        breaks(broken, |story| {
            story.fault(Harm::Rollback { age_ms: 1, in_place: false }, &[restored], 3_500, 3_600);
            story.signed.push(entry(sure_at_ms, 3, tap::Kind::Sure, 0));
            story.signed.push(entry(3_800, 3, tap::Kind::Vouch, 0));
        })
    };
    assert_eq!(vouches(&[], 2, 3_000).vouches, 1);
    vouches(&[], 3, 3_700);
    vouches(&[Saved], 3, 3_000);
    vouches(&[Saved], 3, 3_900);
}

#[test]
fn a_sound_disk_may_count_as_lost_only_if_its_key_signed_votes_past_its_log() {
    let is_lost = |broken, how| {
        breaks(broken, |story| {
            story.fault(Harm::Byzantine { how }, &[3], 1_000, 2_000);
            story.signed.push(entry(3_000, 3, tap::Kind::Lost, 0));
        })
    };
    is_lost(&[Saved], Cheat::Withhold);
    let report = is_lost(&[], Cheat::Equivocate);
    assert_eq!(report.excuses.count(Excuse::LostLogAfterCheating), 1);
}

#[test]
fn a_witness_that_ended_by_itself_fails_the_check() {
    let dir = tempfile::tempdir().unwrap();
    let crash = run::Crash { witness: 2, at_ms: 5, status: "signal: 11".into() };
    run::write_json(&dir.path().join(run::CRASHES), &[crash]).unwrap();
    assert_eq!(Inside::read(dir.path()).unwrap().panics.len(), 1);
}

#[test]
fn what_is_let_pass_is_counted() {
    let granted = |plant: fn(&mut Story)| Vec::from_iter(breaks(&[], plant).excuses.0);
    assert_eq!(granted(|_| ()), []);
    let slow = granted(|story| {
        story.observers[9].at_ms += 1_601;
        story.fault(Harm::Slow { delay_ms: 900 }, &[0, 1], 1_000, 2_000);
    });
    assert_eq!(slow, [(Excuse::SlowWithoutHealthyQuorum, 1)]);
    let beside_cheats = granted(|story| {
        // The wipe's allowance would be over at 20.1 s, had the cheat been up.
        story.fault(Harm::Wipe, &[3], 0, 100);
        story.fault(Harm::Byzantine { how: Cheat::Withhold }, &[0], 0, 60_000);
        story.signed.retain(|it| it.witness != 3);
        story.observers[35].at_ms += 1_601;
    });
    assert!(beside_cheats.contains(&(Excuse::SlowWhileALostLogWaits, 1)));
    assert!(beside_cheats.contains(&(Excuse::RecoveryWhileALostLogWaits, 1)));
    let early = granted(|story| {
        story.observers[9].at_ms -= 401;
        story.fault(Harm::ClockSkew { offset_ms: 1 }, &[0, 1, 2], 1_000, 7_000);
    });
    assert_eq!(early, [(Excuse::EarlyByAQuorumsClocks, 1)]);
    let onset = granted(|story| story.fault(Harm::Pause, &[0, 1], 6_000, 6_500));
    assert_eq!(onset, [(Excuse::CertifiedAsQuorumWasLost, 1)]);
    let leaky = granted(|story| {
        story.fault(
            Harm::Partition { sizes: vec![2, 2], one_way: true },
            &[0, 1, 2, 3],
            6_000,
            9_000,
        );
        story.faults.faults[0].sides = vec![vec![0, 1], vec![2, 3]];
    });
    assert_eq!(leaky, [(Excuse::CertifiedAcrossALeakySplit, 5)]);
    let postponed = granted(|story| {
        story.fault(Harm::Kill, &[3], 1_000, 2_000);
        story.fault(Harm::Slow { delay_ms: 1 }, &[3], 1_000, 9_000);
        story.signed.retain(|it| it.witness != 3 || it.at_ms > 15_000);
    });
    assert_eq!(postponed, [(Excuse::RecoveryPostponed, 1)]);
    let too_late = granted(|story| story.fault(Harm::Kill, &[3], 20_000, 25_000));
    assert_eq!(too_late, [(Excuse::RecoveryNotJudged, 1)]);
}

#[test]
fn records_that_were_cut_short_get_no_report() {
    let mut story = Story::new();
    story.bot.pop();
    assert!(story.check().is_err());
}

#[test]
fn the_report_says_at_which_witness_and_on_which_leg_the_slowest_waited() {
    let mut story = Story::new();
    let [sent, _, applied] = story.of_tick(7);
    (sent.witness, applied.at_ms) = (2, applied.at_ms + 50);
    let report = story.check().unwrap();
    let legs = report.phases[0].legs.iter();
    let rows = legs.map(|it| (it.witness, it.actions, it.inclusion_ms.p99, it.delivery_ms.p99));
    let row = |witness, actions, delivery_ms| (witness, actions, Some(100), Some(delivery_ms));
    assert_eq!(
        Vec::from_iter(rows),
        [row(None, TICKS, 450), row(Some(1), TICKS - 1, 400), row(Some(2), 1, 450)]
    );
}
