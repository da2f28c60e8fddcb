//! How nominations and an acceptance change a seat, and all that must not.

mod amendments;
mod cold_keys;
mod counting;
mod motions;
mod owners;
mod pledges;
mod removal;

use hollowmere_governance::{
    amendment::{Amendment, voter_id},
    counting::consent_sequence,
    succession::{self, Acceptance, Nomination, nominator_id},
};
use hollowmere_protocol::{
    Action, Card, CertificateError, Epoch, FoundingRecord, HANDOVER_ID, HandoverError, Header,
    Inputs, SeatChange, Tick, WitnessId, WorldParams, keys::WitnessKey,
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executor, Origin, Threads, World};
use hollowmere_testing::{TestCommittee, first_world};

struct Story {
    committee: TestCommittee,
    world: World,
    header: Header,
}

fn newcomer(number: u8) -> (WitnessKey, Card) {
    let key = WitnessKey::from_seed(&[number; 32]);
    let card = key.card(&format!("newcomer-{number}"));
    (key, card)
}

fn nomination(epoch: u64, seat: WitnessId, card: &Card) -> Nomination {
    let (address, url) = ("new.example:7000".into(), "https://new.example".into());
    Nomination { epoch: Epoch(epoch), seat, card: card.hash(), address, url }
}

impl Story {
    /// A world with the first counting.
    fn of(witness_count: usize) -> Self {
        Self::founded(witness_count, Origin::Older)
    }

    fn founded(witness_count: usize, origin: Origin) -> Self {
        let params = WorldParams::derive(1, 1, 200, 0);
        let world = first_world(&params).founded_as(origin);
        let committee = TestCommittee::new(witness_count, 0, params, world.roots());
        Self { header: committee.founding.first_header(), committee, world }
    }

    fn with_notice(witness_count: usize, notice_ticks: u32) -> Self {
        Self::of(witness_count).giving_notice(notice_ticks)
    }

    fn giving_notice(mut self, notice_ticks: u32) -> Self {
        let record = FoundingRecord::clone(&self.committee.founding);
        self.committee.founding = FoundingRecord { notice_ticks, ..record }.check().unwrap().into();
        Self { header: self.committee.founding.first_header(), ..self }
    }

    /// A consent or an acceptance, as this build's witness sends it.
    fn answer(&self, key: &WitnessKey, verb: Vec<u8>) -> Action {
        self.sign(key, HANDOVER_ID, consent_sequence(self.header.tick + 50), verb)
    }

    fn sign(&self, key: &WitnessKey, citizen: u32, sequence: u64, verb: Vec<u8>) -> Action {
        let (founding, expiry) = (&self.committee.founding, self.header.tick + 50);
        Action::sign(founding, key.ed25519(), citizen, sequence, expiry, verb.into())
    }

    fn nominate(&self, count: WitnessId, nomination: &Nomination) -> Vec<Action> {
        let vote =
            |(id, key)| self.sign(key, nominator_id(id), self.header.tick.0, nomination.verb());
        (0..count).zip(&self.committee.keys).map(vote).collect()
    }

    fn accept(&self, key: &WitnessKey, card: &Card, nomination: &Nomination) -> Vec<Action> {
        vec![self.answer(key, Acceptance::new(nomination, card).verb())]
    }

    /// Returns the number of receipts.
    fn tick(&mut self, actions: Vec<Action>) -> usize {
        let founding = &self.committee.founding;
        let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
        let executed = executor.execute(&self.world, &self.header, &Inputs::new(actions)).unwrap();
        self.world = executed.world;
        self.header = executed.header;
        let is_news = succession::newest_change(&self.world)
            .is_some_and(|change| founding.committees.of(change.epoch).is_none());
        if is_news {
            let certified = self.committee.certify(self.header);
            let handover = self.world.handover(&certified).unwrap();
            assert_eq!(founding.learn(handover), Ok(true));
        }
        executed.receipts.iter().count()
    }

    fn idle_until(&mut self, tick: Tick) {
        while self.header.tick < tick {
            self.tick(vec![]);
        }
    }

    /// Whether the card's acceptance counts after a quorum has nominated it.
    fn offer(&mut self, key: &WitnessKey, card: &Card, epoch: u64, seat: WitnessId) -> bool {
        let nomination = nomination(epoch, seat, card);
        self.tick(self.nominate(self.committee.founding.quorum, &nomination));
        self.tick(self.accept(key, card, &nomination)) == 1
    }

    fn first_tick(&self) -> Tick {
        succession::newest_change(&self.world).unwrap().first_tick
    }
}

#[test]
fn forty_three_nominations_and_an_acceptance_change_a_seat_after_the_notice_and_42_do_not() {
    let (mut story, (key, card)) = (Story::of(64), newcomer(1));
    let choice = nomination(1, 5, &card);
    assert_eq!(story.tick(story.nominate(42, &choice)), 42);
    let elsewhere = Nomination { address: "thief.example:7000".into(), ..choice.clone() };
    story.tick(story.nominate(43, &elsewhere).split_off(42));
    assert_eq!(story.tick(story.accept(&key, &card, &choice)), 0);
    story.tick(story.nominate(43, &choice).split_off(42));
    story.idle_until(Tick(300));
    assert_eq!(story.header.epoch, Epoch(0), "a newcomer who does not turn up changes nothing");

    assert_eq!(story.tick(story.accept(&key, &card, &choice)), 1);
    assert_eq!(story.first_tick(), Tick(301) + SeatChange::NOTICE_TICKS);
    story.idle_until(story.first_tick() - 1);
    assert_eq!(story.header.epoch, Epoch(0));
    story.tick(vec![]);
    assert_eq!(story.header.epoch, Epoch(1));
    assert_eq!(story.committee.founding.committees.at(story.header.tick).cards()[5], card);
}

#[test]
fn only_the_card_s_owner_accepts_and_only_what_was_offered_and_not_withdrawn() {
    let (mut story, (key, card), (other_key, other_card)) =
        (Story::of(4), newcomer(1), newcomer(2));
    let choice = nomination(1, 0, &card);
    story.tick(story.nominate(3, &choice));
    let void = [
        story.accept(&other_key, &card, &choice),
        story.accept(&other_key, &other_card, &choice),
        story.accept(&key, &card, &nomination(1, 1, &card)),
        story.accept(&key, &card, &nomination(2, 0, &card)),
        vec![story.sign(&key, nominator_id(0), 9, choice.verb())],
        vec![story.sign(&key, nominator_id(4), 9, choice.verb())],
    ];
    let admits = |story: &Story, action: &Action| {
        hollowmere_governance::admits(
            action,
            &story.world,
            story.header.tick + 1,
            &story.committee.founding,
        )
    };
    assert!(!void.iter().flatten().any(|action| admits(&story, action)));
    assert_eq!(story.tick(void.concat()), 0);
    assert!(admits(&story, &story.accept(&key, &card, &choice)[0]));
    story.tick(story.nominate(1, &Nomination::NONE));
    assert_eq!(story.tick(story.accept(&key, &card, &choice)), 0);
}

#[test]
fn a_quorum_cannot_seat_a_rogue_key_a_used_key_or_a_second_newcomer_within_the_notice() {
    let (mut story, (key, card), (next_key, next_card)) = (Story::of(4), newcomer(1), newcomer(2));
    let rogue = Card { bls: next_card.bls, ..card.clone() };
    assert!(!story.offer(&key, &rogue, 1, 3));
    assert!(!story.offer(&key, &card, 1, 4), "there is no such seat");
    assert!(!story.offer(&key, &card, 2, 3), "an epoch is skipped");
    assert!(story.offer(&key, &card, 1, 3));
    assert!(!story.offer(&next_key, &next_card, 2, 2));
    story.idle_until(story.first_tick());
    let leaver = std::mem::replace(&mut story.committee.keys[3], key);
    assert!(!story.offer(&leaver, &leaver.card("again"), 2, 2));
    assert!(story.offer(&next_key, &next_card, 2, 2));
}

#[test]
fn the_leaver_s_votes_end_with_its_seat_and_its_key_counts_for_no_later_tick() {
    let (mut story, (key, card)) = (Story::of(4), newcomer(1));
    assert!(story.offer(&key, &card, 1, 0));
    let votes = |story: &Story, key, sequence| {
        let nominates = story.sign(key, nominator_id(0), sequence, Nomination::NONE.verb());
        vec![nominates, story.sign(key, voter_id(0), sequence, Amendment::NONE.verb())]
    };
    let leaver = WitnessKey::from_seed(&TestCommittee::seed(1, 0));
    story.idle_until(story.first_tick() - 2);
    assert_eq!(story.tick([votes(&story, &leaver, u64::MAX), votes(&story, &key, 0)].concat()), 2);
    assert_eq!(story.tick(votes(&story, &leaver, 0)), 0);
    assert_eq!(story.tick(votes(&story, &key, 0)), 2);

    let founding = story.committee.founding.clone();
    let verify = |header, signers| story.committee.certificate(header, signers).verify(&founding);
    let tick = story.header.tick;
    assert_eq!(verify(story.header, 0..3), Err(CertificateError::Forged { tick }));
    assert!(verify(Header { epoch: Epoch(0), ..story.header }, 0..3).is_err());
    assert!(verify(story.header, 1..4).is_ok());
    let unchanged = story.committee.certificate(story.header, 1..4);
    assert!(unchanged.verify(&founding.fresh()).is_err(), "no hand-over can be hidden");
}

#[test]
fn a_second_chain_is_noticed() {
    let chains = [1, 2].map(|number| {
        let (mut story, (key, card)) = (Story::of(4), newcomer(number));
        assert!(story.offer(&key, &card, 1, 0));
        story.committee.founding
    });
    let other = chains[1].committees.handovers_after(Epoch(0)).remove(0);
    assert_eq!(chains[0].learn(other), Err(HandoverError::TwoChains(Epoch(1))));
}
