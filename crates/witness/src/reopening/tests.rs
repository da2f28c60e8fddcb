use super::{notice::Notice, *};
use hollowmere_host::time::Instant;
use hollowmere_ordering::{Standing, cuts::Cut, lanes::Batch};
use hollowmere_protocol::{Hash, Header, Tick, decode, encode};
use hollowmere_testing::TestCommittee;
use std::ops::Range;

/// Four witnesses that have saved tick 10, and executed tick 11 from final inputs.
struct Story {
    committee: TestCommittee,
    witnesses: Vec<Witness>,
}

struct Witness {
    ceremony: Ceremony,
    facts: Facts,
    disk: Record,
    syncs: bool,
    obeys: bool,
}

impl Story {
    fn new() -> Self {
        Self::among(TestCommittee::of(4))
    }

    fn among(committee: TestCommittee) -> Self {
        let mut story = Self { committee, witnesses: Vec::new() };
        for seat in 0..4 {
            let facts = Facts {
                standing: Standing::Sure,
                due: Tick(500),
                executed: vec![story.header(11)],
                ..Facts::default()
            };
            let (ceremony, disk) = (story.process(seat, 0, Record::default()), Record::default());
            story.witnesses.push(Witness { ceremony, facts, disk, syncs: true, obeys: true });
            story.save(seat, 10);
        }
        story
    }

    fn process(&self, seat: usize, start: u8, disk: Record) -> Ceremony {
        let TestCommittee { founding, keys } = &self.committee;
        let secret = Hash([start + seat as u8; 32]);
        let mut ceremony = Ceremony::new(founding.clone(), keys[seat].clone(), secret);
        ceremony.handle_read(disk, false);
        ceremony
    }

    fn restart(&mut self, seat: usize) {
        let disk = Record::from_bytes(&self.witnesses[seat].disk.to_bytes()).unwrap();
        self.witnesses[seat].ceremony = self.process(seat, 100, disk);
    }

    fn header(&self, tick: u64) -> Header {
        let (founding, tick) = (&self.committee.founding, Tick(tick));
        Header { tick, epoch: founding.committees.at(tick).epoch(), ..founding.first_header() }
    }

    fn save(&mut self, seat: usize, tick: u64) {
        let (header, facts) = (self.header(tick), &mut self.witnesses[seat].facts);
        (facts.certified, facts.saved) = (header.tick, Some(header));
        // The founders' keys, in the seats that they had then.
        let founders = TestCommittee::of(self.committee.founding.witnesses.len());
        let signers = if header.epoch.0 == 0 { &founders } else { &self.committee };
        facts.state = Some(signers.certify(header));
        facts.held = facts.recent_ticks().collect();
        facts.executed.retain(|it| it.tick > header.tick);
    }

    fn attest(&mut self, seat: usize, tick: u64) {
        let hash = self.header(tick).state_hash();
        self.witnesses[seat].facts.attested.push((Tick(tick), hash));
    }

    fn talk(&mut self, seats: Range<usize>) {
        for from in seats.clone().cycle().take(6 * seats.len()) {
            let Witness { ceremony, facts, disk, syncs, obeys } = &mut self.witnesses[from];
            if *obeys {
                facts.stopped = ceremony.stop_number();
            }
            ceremony.poll(facts.clone(), Instant::default());
            if let Some(record) = ceremony.unsynced().filter(|_| *syncs) {
                *disk = record.clone();
                ceremony.handle_synced(record);
            }
            let notice = ceremony.notice();
            for to in seats.clone().filter(|&to| to != from) {
                self.hear(to, from, &notice);
            }
        }
    }

    fn hear(&mut self, seat: usize, from: usize, notice: &[u8]) {
        let from = self.committee.keys[from].ed25519().public();
        self.witnesses[seat].ceremony.handle_notice(from, notice, Instant::default());
    }

    fn tell(&mut self, seat: usize, command: Command) -> Result<(), Refusal> {
        self.witnesses[seat].ceremony.handle_command(command)
    }

    fn all(&mut self, seats: Range<usize>, command: Command) {
        seats.clone().for_each(|seat| self.tell(seat, command.clone()).unwrap());
        self.talk(seats);
    }

    fn stop(&mut self, seats: Range<usize>) {
        self.all(seats, Command::Stop { waive: false });
    }

    fn approval(&self, seat: usize) -> Command {
        Command::Approve { hash: self.draft(seat).hash, accepted: Accepted::ALL }
    }

    fn view(&self, seat: usize) -> View {
        self.witnesses[seat].ceremony.view()
    }

    fn draft(&self, seat: usize) -> Draft {
        self.view(seat).draft.unwrap()
    }

    fn notice(&self, seat: usize) -> Notice {
        decode(&self.witnesses[seat].ceremony.notice()).unwrap()
    }

    fn has_signed(&self, seat: usize) -> bool {
        self.notice(seat).stop.is_some_and(|stop| stop.signature.is_some())
    }

    /// Whether each witness would move to a new generation as a member, if at all.
    fn moves(&self) -> [Option<bool>; 4] {
        std::array::from_fn(|seat| self.witnesses[seat].ceremony.change().map(|it| it.is_member))
    }

    /// Witness 0's operator approves a statement that witness 2 has tampered with.
    fn step_after_forgery(&mut self, forge: impl FnOnce(&mut statement::Statement)) -> Step {
        self.tell(2, self.approval(2)).unwrap();
        let mut notice = self.notice(2);
        let statement = notice.stop.as_mut().unwrap().approved.as_mut().unwrap();
        forge(statement);
        let hash = statement.hash();
        self.hear(0, 2, &encode(&notice));
        self.all(0..1, Command::Approve { hash, accepted: Accepted::ALL });
        assert!(!self.has_signed(0));
        self.view(0).step
    }
}

#[test]
fn nobody_enters_until_every_member_has_signed() {
    let mut story = Story::new();
    story.stop(0..2);
    assert_eq!(story.view(0).step, Step::Gathering);
    story.stop(0..4);
    assert_eq!((story.draft(0).base, story.draft(0)), (Tick(10), story.draft(3)));
    story.all(0..3, story.approval(0));
    assert_eq!(story.view(0).step, Step::AwaitingSignatures(vec!["witness-3".into()]));
    assert_eq!(story.moves(), [None; 4]);
    story.all(0..4, story.approval(0));
    assert_eq!(story.moves(), [Some(true); 4]);
}

#[test]
fn a_tick_that_one_member_attested_is_certified_before_anybody_enters() {
    let mut story = Story::new();
    story.attest(1, 11);
    story.stop(0..3);
    story.all(0..2, story.approval(0));
    assert!(story.notice(0).stop.unwrap().attestations.is_empty());
    story.all(0..3, story.approval(0));
    assert_eq!(story.moves(), [None; 4]);
    let assembly = story.witnesses[0].ceremony.assemblies().pop().unwrap();
    assert_eq!(assembly.run(&story.committee.founding).certified.unwrap().header, story.header(11));
    story.save(0, 11);
    story.talk(0..3);
    assert_eq!(story.moves(), [Some(true), None, None, None]);
}

#[test]
fn an_attested_tick_that_nobody_can_supply_must_be_waived_which_uncounts_the_member() {
    let mut story = Story::new();
    story.witnesses[0].facts.verdict.marked = Tick(12);
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Attested(Tick(12))));
    assert!(!story.has_signed(0));
    story.stop(0..3);
    story.tell(0, Command::Stop { waive: true }).unwrap();
    story.talk(0..3);
    assert_eq!(story.draft(1).counted, 2);
    story.all(0..3, story.approval(0));
    assert!(story.has_signed(0));
}

#[test]
fn members_who_cannot_reach_an_uncertified_base_sign_once_its_holders_waive_it() {
    let mut story = Story::new();
    (0..2).for_each(|seat| story.attest(seat, 11));
    (2..4).for_each(|seat| story.witnesses[seat].facts.executed.clear());
    story.stop(0..4);
    assert_eq!(story.view(3).step, Step::Vetoed(Veto::LacksBase(Tick(11))));
    story.all(0..2, Command::Stop { waive: true });
    story.stop(2..4);
    story.talk(0..4);
    assert_eq!((story.draft(3).base, story.draft(3).counted), (Tick(10), 2));
    story.all(0..4, story.approval(3));
    assert!((0..4).all(|seat| story.has_signed(seat)));
}

#[test]
fn no_waiver_gives_up_a_certificate_that_a_client_has_shown_to_one_member() {
    let mut story = Story::new();
    story.all(0..3, Command::Stop { waive: true });
    let (early, header) = (story.approval(0), story.header(12));
    (0..3).for_each(|seat| story.tell(seat, early.clone()).unwrap());
    assert!(
        story.tell(0, Command::Show(story.committee.certificate(header, 0..2).into())).is_err()
    );
    story.tell(0, Command::Show(story.committee.certificate(header, 0..3).into())).unwrap();
    story.talk(0..3);
    assert_eq!(story.view(2).step, Step::Vetoed(Veto::Certified(Tick(12))));
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    assert_eq!(story.view(2).step, Step::Vetoed(Veto::LacksBase(Tick(12))));
    assert!((0..3).all(|seat| !story.has_signed(seat)));
}

#[test]
fn a_member_signs_no_false_statement_even_if_its_operator_approves() {
    let mut story = Story::new();
    story.witnesses[0].facts.standing = Standing::Unsure;
    story.attest(0, 11);
    story.stop(0..3);
    let (outdated, ten) = (Step::Vetoed(Veto::Outdated), story.header(10).state_hash());
    assert_eq!(story.step_after_forgery(|it| it.members[0].is_counted = true), outdated);
    assert_eq!(story.step_after_forgery(|it| it.members[0].nonce = Hash::EMPTY), outdated);
    assert_eq!(story.step_after_forgery(|it| it.round = u64::MAX), outdated);
    let step = story.step_after_forgery(|it| it.base_hash = Hash::EMPTY);
    assert_eq!(step, Step::Vetoed(Veto::LacksBase(Tick(11))));
    let step = story.step_after_forgery(|it| (it.base, it.base_hash) = (Tick(10), ten));
    assert_eq!(step, Step::Vetoed(Veto::Attested(Tick(11))));
    story.witnesses[0].facts.attested = vec![(Tick(11), Hash::EMPTY)];
    assert_eq!(story.step_after_forgery(|_| ()), Step::Vetoed(Veto::Attested(Tick(11))));
}

#[test]
fn each_risk_must_be_accepted_by_name() {
    let needs = |lost_count, has_hole: bool| {
        let mut story = Story::new();
        story.witnesses[..lost_count].iter_mut().for_each(|it| it.facts.standing = Standing::Lost);
        let lacking = &mut story.witnesses[usize::from(!has_hole)..];
        lacking.iter_mut().for_each(|it| it.facts.held.retain(|&tick| tick != Tick(7)));
        story.stop(0..4);
        let Draft { hash, needs, .. } = story.draft(0);
        let verdict = story.tell(0, Command::Approve { hash, accepted: Accepted::default() });
        assert_eq!(verdict.is_ok(), needs == Accepted::default());
        [needs.fork, needs.fork_without_cheats, needs.holes]
    };
    assert_eq!([needs(1, false), needs(1, true)], [[false; 3], [false, false, true]]);
    assert_eq!([needs(2, false), needs(3, false)], [[true, false, false], [true, true, false]]);
}

#[test]
fn no_stop_or_signature_leaves_before_the_disk_has_it_and_ordering_obeys() {
    let brakes: [fn(&mut Witness) -> &mut bool; 2] = [|it| &mut it.syncs, |it| &mut it.obeys];
    for brake in brakes {
        let mut story = Story::new();
        *brake(&mut story.witnesses[0]) = false;
        story.stop(0..3);
        assert!(story.notice(0).stop.is_none());
        *brake(&mut story.witnesses[0]) = true;
        story.talk(0..3);
        *brake(&mut story.witnesses[0]) = false;
        story.all(0..3, story.approval(0));
        assert_eq!(
            (story.has_signed(0), story.has_signed(1), story.moves()),
            (false, true, [None; 4])
        );
    }
}

#[test]
fn only_the_process_that_stopped_may_cancel_and_only_before_its_first_signature() {
    let mut story = Story::new();
    story.stop(0..4);
    story.all(0..1, story.approval(0));
    story.restart(1);
    story.talk(0..4);
    assert_eq!(story.view(0).step, Step::Spoiled(vec!["witness-1".into()]));
    assert_eq!(story.tell(0, story.approval(2)), Err(Refusal::SignedAnother));
    story.stop(0..4);
    assert_eq!(
        [0, 1, 2].map(|seat| story.tell(seat, Command::Cancel).is_ok()),
        [false, false, true]
    );
}

#[test]
fn a_member_that_spoils_a_round_by_its_restart_names_itself_as_the_others_do() {
    let mut story = Story::new();
    story.stop(0..3);
    story.all(0..2, story.approval(0));
    story.restart(2);
    story.talk(0..3);
    for seat in 0..3 {
        assert_eq!(story.view(seat).step, Step::Spoiled(vec!["witness-2".into()]));
    }
}

#[test]
fn a_restarted_signer_and_an_absentee_move_as_outsiders_once_the_generation_has_certified_a_tick() {
    let mut story = Story::new();
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    story.restart(2);
    story.talk(0..4);
    assert_eq!(story.moves(), [Some(true), Some(true), None, None]);
    (2..4).for_each(|seat| story.save(seat, 11));
    story.talk(0..4);
    assert_eq!(story.moves(), [Some(true), Some(true), Some(false), Some(false)]);
}

#[test]
fn a_reopening_that_lacks_a_signature_or_a_quorum_moves_nobody() {
    let mut story = Story::new();
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    story.save(3, 11);
    story.talk(3..4);
    let (mut unsigned, mut few) = (story.notice(0), story.notice(0));
    unsigned.reopening.as_mut().unwrap().signatures.copy_within(0..1, 1);
    let reopening = few.reopening.as_mut().unwrap();
    reopening.statement.members.pop();
    let keys = story.committee.keys[..2].iter();
    reopening.signatures = keys.map(|key| reopening.statement.sign(key)).collect();
    for (notice, moves) in [(unsigned, None), (few, None), (story.notice(0), Some(false))] {
        story.hear(3, 0, &encode(&notice));
        assert_eq!(story.moves()[3], moves);
    }
}

#[test]
fn whoever_was_uncounted_stays_so_for_128_ticks_although_entering_makes_it_sure() {
    let mut story = Story::new();
    story.witnesses[0].facts.standing = Standing::Lost;
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    for Witness { ceremony, facts, .. } in &mut story.witnesses[..3] {
        ceremony.handle_changed(ceremony.change().unwrap());
        facts.standing = Standing::Sure;
    }
    let counted = [137, 138].map(|tick| {
        story.save(0, tick);
        story.stop(0..3);
        story.draft(0).counted
    });
    assert_eq!(counted, [2, 3]);
}

#[test]
fn rejoining_ends_a_stop_only_by_a_nonce_that_is_newer_than_the_stop() {
    let mut story = Story::new();
    (story.witnesses[0].obeys, story.witnesses[0].facts.has_rejoined) = (false, true);
    story.stop(0..2);
    let Witness { obeys, facts, .. } = &mut story.witnesses[1];
    (*obeys, facts.stopped, facts.has_rejoined) = (false, None, true);
    story.talk(0..2);
    assert_eq!([0, 1].map(|seat| story.witnesses[seat].disk.is_stopped), [true, false]);
}

#[test]
fn a_generation_has_its_own_cuts_and_batches_and_the_same_id_for_clients() {
    let mut world = TestCommittee::of(4);
    let first = world.founding.committees.founders().clone();
    let second =
        first.reopened(hollowmere_protocol::Generation { id: Hash([1; 32]), base: Tick(9) });
    assert_eq!((first.ordering_id(), second.id()), (first.id(), first.id()));
    assert_eq!((Cut::first(&second).parent, Cut::first(&second).closed), (Hash([1; 32]), Tick(9)));
    assert_ne!(Batch::namespace(&first).as_bytes(), Batch::namespace(&second).as_bytes());
    world.hand_over(3, Tick(300));
    assert_eq!(second.last_tick(), Tick(299));
}

#[test]
fn a_signature_never_leaves_if_the_witness_has_attested_a_later_tick_since_it_signed() {
    let mut story = Story::new();
    story.stop(0..3);
    story.witnesses[0].obeys = false;
    story.all(0..3, story.approval(0));
    story.attest(0, 11);
    story.witnesses[0].obeys = true;
    story.talk(0..3);
    assert_eq!((story.has_signed(0), story.moves()), (false, [None; 4]));
}

#[test]
fn an_abandoned_round_with_a_later_base_does_not_outrank_the_running_one() {
    let mut story = Story::new();
    story.attest(0, 11);
    for waive in [false, true] {
        story.all(0..3, Command::Stop { waive });
        story.all(0..3, story.approval(0));
    }
    let ceremony = &mut story.witnesses[0].ceremony;
    ceremony.handle_changed(ceremony.change().unwrap());
    story.save(0, 12);
    story.talk(0..3);
    assert_eq!(story.moves()[0], None);
}

#[test]
fn a_certificate_on_one_members_disk_is_the_base_of_every_draft_and_no_waiver_gives_it_up() {
    let mut story = Story::new();
    story.witnesses[0].facts.newest = Some(story.committee.certify(story.header(44)));
    story.all(0..3, Command::Stop { waive: true });
    story.all(0..3, story.approval(2));
    assert!((0..3).all(|seat| story.view(seat).step == Step::Vetoed(Veto::LacksBase(Tick(44)))));
}

#[test]
fn a_member_that_cannot_read_a_disk_signs_only_after_a_waiver_which_uncounts_it() {
    let mut story = Story::new();
    story.witnesses[0].facts.verdict.unread = [Source::Archive].into();
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Unread(Source::Archive)));
    assert!(!story.has_signed(0));
    story.tell(0, Command::GiveUpFolders).unwrap();
    story.talk(0..3);
    assert!(!story.has_signed(0), "it is still counted");
    story.stop(0..3);
    story.tell(0, Command::Stop { waive: true }).unwrap();
    story.talk(0..3);
    story.all(0..3, story.approval(0));
    assert!(story.has_signed(0) && story.draft(1).counted == 2);
}

#[test]
fn a_member_signs_only_after_a_look_at_its_archive_that_began_after_the_approval() {
    let mut story = Story::new();
    story.stop(0..3);
    for is_approved in [false, true] {
        let own = &mut story.witnesses[0];
        own.facts.look_count = Some(own.ceremony.look_count());
        story.all(0..3, story.approval(0));
        assert_eq!(story.has_signed(0), is_approved);
    }
}

#[test]
fn a_waiver_covers_no_unread_source_that_was_not_given_up() {
    let mut story = Story::new();
    story.witnesses[0].facts.verdict.unread = [Source::State].into();
    story.witnesses[0].facts.verdict.marked = Tick(40);
    story.stop(0..3);
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Unread(Source::State)));
    story.tell(0, Command::GiveUpFolders).unwrap();
    story.witnesses[0].facts.verdict.unread.insert(Source::Archive);
    story.all(0..3, Command::Stop { waive: true });
    story.all(0..3, story.approval(1));
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Unread(Source::Archive)));
    assert!(!story.has_signed(0) && story.view(0).unread == [Source::Archive]);
}

#[test]
fn a_reopening_of_an_earlier_epoch_that_is_shown_late_ends_no_stop() {
    let mut story = Story::new();
    story.stop(0..3);
    story.all(0..3, story.approval(0));
    let late = encode(&story.notice(0));

    // Witness 3 was absent then, and signs a statement of the next epoch.
    story.committee.hand_over(0, Tick(300));
    let header = story.header(400);
    for seat in 1..4 {
        story.witnesses[seat].ceremony = story.process(seat, 50, Record::default());
        let facts = &mut story.witnesses[seat].facts;
        (facts.certified, facts.saved, facts.executed) = (header.tick, Some(header), Vec::new());
        facts.state = Some(story.committee.certify(header));
    }
    story.stop(1..4);
    story.all(3..4, story.approval(3));
    assert!(story.has_signed(3));

    story.hear(3, 1, &late);
    let ceremony = &mut story.witnesses[3].ceremony;
    ceremony.handle_changed(ceremony.change().unwrap());
    assert!(ceremony.record().is_stopped && ceremony.stop_number().is_some());
}

#[test]
fn a_tick_from_before_a_removal_is_certified_again_by_the_seats_that_its_signers_had_then() {
    let mut committee = TestCommittee::of(5);
    committee.remove_seats(&[0], Tick(12));
    let mut story = Story::among(committee);
    let header = story.header(12);
    story.witnesses.iter_mut().for_each(|it| it.facts.executed.push(header));
    story.all(0..4, Command::Show(story.committee.certificate(header, 0..3).into()));
    story.stop(0..4);
    story.all(0..4, story.approval(0));
    for Witness { ceremony, .. } in &story.witnesses {
        let assembled = ceremony.assemblies().remove(0).run(&story.committee.founding);
        assert_eq!(assembled.false_signers().count(), 0);
        assert_eq!(assembled.certified.unwrap().header, story.header(11));
    }
}

#[test]
fn a_newcomer_can_stop_only_once_it_knows_that_its_seat_has_begun() {
    let mut story = Story::new();
    story.committee.hand_over(3, Tick(300));
    story.restart(3);
    story.talk(0..4);
    assert!(matches!(story.tell(3, Command::Stop { waive: false }), Err(Refusal::SeatNotBegun)));
    assert_eq!(story.witnesses[3].ceremony.stop_number(), None);

    // Its own disk may be empty, so a stopped peer's certificate is enough.
    story.save(0, 299);
    story.stop(0..1);
    story.talk(0..4);
    story.stop(3..4);
    assert!(story.notice(3).stop.is_some());
}

#[test]
fn a_certificate_from_after_a_forgotten_hand_over_binds_once_that_is_shown_too() {
    let mut story = Story::new();
    story.committee.founding = story.committee.founding.fresh().into();
    story.committee.hand_over(3, Tick(300));
    let show = Command::Show(story.committee.certificate(story.header(310), 0..3).into());
    assert!(story.tell(0, show.clone()).is_err());
    let handover = story.committee.founding.committees.newest().handover().unwrap().clone();
    let mut forged = handover.clone();
    forged.certificate.header.inputs = Hash([1; 32]);
    assert!(story.tell(0, Command::ShowHandover(encode(&forged))).is_err());
    story.tell(0, Command::ShowHandover(encode(&handover))).unwrap();
    story.tell(0, show).unwrap();
    assert_eq!(story.view(0).certified, Tick(310));
}

#[test]
fn no_base_is_signed_or_attested_whose_ticks_contradict_an_earlier_certificate() {
    // The certificate comes before all signatures, or before the last one.
    for early_signers in [0, 3] {
        let mut story = Story::new();
        for seat in 0..4 {
            let header = story.header(12);
            story.witnesses[seat].facts.executed.push(header);
            story.attest(seat, 12);
        }
        story.stop(0..4);
        assert_eq!(story.draft(0).base, Tick(12));
        let approval = story.approval(0);
        story.all(0..early_signers, approval.clone());
        let other = Header { inputs: Hash([1; 32]), ..story.header(11) };
        story.all(0..4, Command::Show(story.committee.certificate(other, 0..3).into()));
        (early_signers..4).for_each(|seat| _ = story.tell(seat, approval.clone()));
        story.talk(0..4);
        assert!(!story.has_signed(3));
        assert!((0..4).all(|seat| story.notice(seat).stop.unwrap().attestations.is_empty()));
    }
}

/// Known issue: see `journal/bugs/base-on-another-branch.md`.
#[test]
#[should_panic(expected = "it needs a waiver")]
fn attestations_on_a_branch_that_a_certificate_has_outweighed_hold_up_no_reopening() {
    let mut story = Story::new();
    for seat in 0..4 {
        story.witnesses[seat].facts.attested = [11, 12].map(|it| (Tick(it), Hash([1; 32]))).into();
        story.save(seat, 11);
    }
    story.stop(0..4);
    story.all(0..4, story.approval(0));
    assert!(story.has_signed(0), "it needs a waiver");
}

#[test]
fn a_missing_folder_keeps_only_an_uncounted_member_from_signing_even_if_it_waives() {
    let mut story = Story::new();
    assert_eq!(story.tell(0, Command::GiveUpFolders), Err(Refusal::NothingMissing));
    (0..2).for_each(|seat| story.witnesses[seat].facts.verdict.missing = [Source::Archive].into());
    story.witnesses[0].facts.standing = Standing::Unsure;
    story.all(0..4, Command::Stop { waive: true });
    story.all(0..4, story.approval(1));
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Missing(Source::Archive)));
    assert_eq!([0, 1].map(|seat| story.has_signed(seat)), [false, true]);
}

#[test]
fn only_a_waiver_that_names_it_gives_up_a_tick_that_was_seen_certified() {
    let mut story = Story::new();
    story.witnesses[0].facts.verdict.noted = Tick(12);
    for stop in [Command::Stop { waive: true }, Command::Waive(Tick(11))] {
        story.all(0..4, stop);
        story.all(0..4, story.approval(1));
        let View { step, lacked, .. } = story.view(0);
        assert_eq!((step, lacked), (Step::Vetoed(Veto::Noted(Tick(12))), Some(Tick(12))));
        assert!(!story.has_signed(0));
    }
    story.all(0..4, Command::Waive(Tick(12)));
    story.all(0..4, story.approval(1));
    assert!(story.has_signed(0) && story.draft(0).counted == 0);
}

#[test]
fn an_untagged_folder_keeps_an_uncounted_member_from_signing() {
    let mut story = Story::new();
    (0..2).for_each(|seat| story.witnesses[seat].facts.verdict.untagged = [Source::State].into());
    story.witnesses[0].facts.standing = Standing::Lost;
    story.stop(0..4);
    story.all(0..4, story.approval(1));
    assert_eq!(story.view(0).step, Step::Vetoed(Veto::Untagged(Source::State)));
    assert_eq!([0, 1].map(|seat| story.has_signed(seat)), [false, true]);
    let looks = story.witnesses[0].ceremony.look_count();
    assert_eq!(story.tell(0, Command::GiveUpFolders), Ok(()));
    assert!(story.witnesses[0].ceremony.look_count() > looks, "a disk may just have been mounted");
}

#[test]
fn a_member_that_attested_a_false_branch_is_told_so_at_every_step_until_it_waives() {
    let mut story = Story::new();
    // Only a certificate tells the first, and only its own result the second.
    story.witnesses[0].facts.attested = [10, 12].map(|it| (Tick(it), Hash([1; 32]))).into();
    story.witnesses[1].facts.attested = vec![(Tick(11), Hash([1; 32]))];
    // A certificate outweighs all that the third has attested.
    story.witnesses[2].facts.attested = vec![(Tick(10), Hash([1; 32]))];
    let told = |story: &Story| [0, 1, 2, 3].map(|seat| story.view(seat).contradicted);
    story.talk(0..4);
    assert_eq!(told(&story), [Some(Tick(10)), Some(Tick(11)), None, None]);
    story.stop(0..4);
    story.all(0..4, story.approval(3));
    assert_eq!(told(&story), [Some(Tick(10)), Some(Tick(11)), None, None]);
    story.all(0..2, Command::Stop { waive: true });
    assert_eq!(told(&story), [None; 4]);
    story.stop(2..4);
    story.talk(0..4);
    story.all(0..4, story.approval(3));
    assert!((0..4).all(|seat| story.has_signed(seat)));
}

#[test]
fn a_leaver_is_counted_unless_the_next_committee_may_have_voted() {
    let risk = |first_tick| {
        let mut story = Story::new();
        story.committee.keys[3] = story.committee.hand_over(3, Tick(first_tick));
        story.witnesses[0].facts.standing = Standing::Lost;
        story.stop(0..4);
        let Draft { base, counted, needs, .. } = story.draft(0);
        assert_eq!(base, Tick(10));
        (counted, needs.fork)
    };
    assert_eq!([12, 13].map(risk), [(2, true), (3, false)]);
}
