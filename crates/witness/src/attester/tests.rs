use super::*;
use hollowmere_testing::TestCommittee;

struct Story {
    committee: TestCommittee,
    attester: Attester,
    good: Header,
    bad: Header,
    suspects: Vec<WitnessId>,
}

/// Witness 0 of 64.
fn story() -> Story {
    let committee = TestCommittee::of(64);
    let good = Header { tick: Tick(1), ..committee.founding.first_header() };
    let attester = Attester::new(
        committee.founding.clone(),
        committee.founding.committees.founders().clone(),
        committee.keys[0].clone(),
        Tick(0),
    );
    Story {
        committee,
        attester,
        good,
        bad: Header { entities: Hash([9; 32]), ..good },
        suspects: Vec::new(),
    }
}

impl Story {
    fn execute_final(&mut self, header: Header) {
        self.attester.handle_executed(header);
        self.attester.handle_final(Tick(1));
    }

    fn previews(&mut self, from: std::ops::Range<WitnessId>, header: Header) {
        from.for_each(|from| self.attester.handle_preview(from, preview_of(&header), Tick(0)));
    }

    fn attestation(&self, from: WitnessId, header: Header) -> Attestation {
        Attestation::sign(
            &self.committee.founding,
            &self.committee.keys[usize::from(from)],
            Tick(1),
            header.state_hash(),
        )
    }

    fn signs(&mut self) -> Option<Hash> {
        self.attester
            .poll_sign(&BTreeSet::new(), |_, _| true)
            .pop()
            .map(|attestation| attestation.state_hash)
    }

    fn assemble(&mut self) -> Option<Assembled> {
        let assembled = self
            .attester
            .poll_assembly(|from| self.suspects.contains(&from))?
            .run(&self.committee.founding);
        self.attester.handle_assembled(&assembled);
        self.suspects.extend(assembled.false_signers());
        Some(assembled)
    }
}

#[test]
fn nothing_is_signed_before_the_inputs_are_final_and_43_previews_match() {
    let mut story = story();
    story.attester.handle_executed(story.good);
    story.previews(1..43, story.good);
    assert_eq!(story.signs(), None, "not final");
    story.previews(42..43, story.bad);
    story.attester.handle_final(Tick(1));
    assert_eq!(story.signs(), None, "only 42");
    story.previews(42..43, story.good);
    assert_eq!(story.signs(), Some(story.good.state_hash()));
}

#[test]
fn previews_that_build_on_a_parent_which_lost_are_no_dispute() {
    let mut story = story();
    let own = Header { tick: Tick(2), previous: story.good.state_hash(), ..story.good };
    story.previews(1..32, own);
    story.previews(32..64, Header { previous: story.bad.state_hash(), ..own });
    story.attester.handle_saved(Tick(1));
    story.attester.handle_executed(own);
    story.attester.handle_final(Tick(2));
    assert_eq!(story.attester.comparison(Tick(2)), Comparison::Pending);

    let other = preview_of(&Header { entities: Hash([9; 32]), ..own });
    // A report that was overtaken comes last.
    for saved in [Tick(1), Tick(0)] {
        (32..64).for_each(|from| story.attester.handle_preview(from, other, saved));
        assert_eq!(story.attester.comparison(Tick(2)), Comparison::Disputed);
    }
}

#[test]
fn an_even_split_signs_nothing_and_resumes_once_a_fixed_build_runs() {
    let mut story = story();
    story.execute_final(story.bad);
    story.previews(1..32, story.bad);
    story.previews(32..64, story.good);
    assert_eq!((story.signs(), story.attester.comparison(Tick(1))), (None, Comparison::Disputed));
    story.previews(1..32, story.good);
    assert_eq!(story.signs(), None, "it never signs a hash that it did not compute");
    story.attester.handle_undone(Tick(1));
    story.execute_final(story.good);
    assert_eq!(story.signs(), Some(story.good.state_hash()));
}

#[test]
fn a_hash_signed_before_this_start_rules_out_any_other() {
    let mut story = story();
    story.attester.remember(story.attestation(0, story.bad));
    story.execute_final(story.good);
    story.previews(1..64, story.good);
    assert_eq!(story.signs(), None);
}

#[test]
fn a_false_share_delays_one_certificate_and_is_left_out_of_it() {
    let mut story = story();
    story.execute_final(story.good);
    story.attester.handle_attestation(1, story.attestation(2, story.good));
    (2..44).for_each(|from| {
        _ = story.attester.handle_attestation(from, story.attestation(from, story.good))
    });
    assert!(story.assemble().unwrap().certified.is_none());
    assert!(story.assemble().is_none(), "it waits for another share");
    story.attester.handle_attestation(1, story.attestation(3, story.good));
    story.attester.handle_attestation(44, story.attestation(44, story.good));
    let assembled = story.assemble().unwrap();
    assert!(assembled.checked.is_empty());
    assert!(assembled.certified.unwrap().signers.iter().eq(2..45));
}

#[test]
fn two_hashes_from_one_witness_are_evidence() {
    let mut story = story();
    assert_eq!(story.attester.handle_attestation(7, story.attestation(7, story.bad)), None);
    let conflict = story.attester.handle_attestation(7, story.attestation(7, story.good)).unwrap();
    assert!(conflict.holds(&story.committee.founding));
}

#[test]
fn a_key_signs_no_tick_beyond_its_committees_last_whatever_is_final() {
    let mut story = story();
    story.committee.hand_over(63, Tick(2));
    for tick in [Tick(1), Tick(2)] {
        let header = Header { tick, ..story.good };
        story.attester.handle_executed(header);
        story.attester.handle_final(tick);
        story.previews(1..64, header);
    }
    let signed = story.attester.poll_sign(&BTreeSet::new(), |_, _| true);
    assert_eq!(Vec::from_iter(signed.iter().map(|it| it.tick)), [Tick(1)]);
}

#[test]
fn attestations_from_22_stand_in_for_previews_that_are_late_and_those_from_21_do_not() {
    let mut story = story();
    story.execute_final(story.good);
    for from in 1..=22 {
        assert_eq!(story.signs(), None);
        story.attester.handle_attestation(from, story.attestation(from, story.good));
    }
    assert_eq!(story.signs(), Some(story.good.state_hash()));
}

#[test]
fn a_witness_abstains_by_a_missing_attestation_or_by_a_false_hash_that_it_takes_back() {
    let mut story = story();
    story.previews(1..2, story.bad);
    story.previews(2..3, Header { inputs: Hash([9; 32]), ..story.bad });
    story.execute_final(story.good);
    for from in 0..63 {
        story.attester.handle_attestation(from, story.attestation(from, story.good));
    }
    let abstainers = |story: &Story, tick| Vec::from_iter(story.attester.abstainers(tick).iter());
    assert_eq!(abstainers(&story, Tick(1)), [1, 63]);
    assert!(abstainers(&story, Tick(2)).is_empty());
    story.attester.handle_undone(Tick(1));
    assert_eq!(abstainers(&story, Tick(0)), [1], "a dispute does not clear it");
}
