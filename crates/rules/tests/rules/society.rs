//! Handles, friends, mute lists, letters and visits.

use crate::*;
use hollowmere_game::{Entity, IDS_MAX};
use hollowmere_rules::social::{
    Directory, FRIENDS_MAX, Lists, MUTED_MAX, Mailbox, Refusal, SEALED_BYTES_MAX, SUBSCRIPTIONS_MAX,
};

fn claim(handle: &str) -> Verb {
    Verb::ClaimHandle { handle: handle.into() }
}

fn letter(to: u32, mark: u8) -> Verb {
    Verb::Letter { to, sealed: vec![mark; SEALED_BYTES_MAX] }
}

fn befriend(citizen: u32) -> Verb {
    Verb::Befriend { citizen, is_on: true }
}

impl Story {
    fn social(citizens: u32) -> Story {
        let params = Params(WorldParams::derive(SEED, citizens, citizens + 800, 1));
        Story { params, ledger: MemoryStorage::found(&params), version: VERSION_SOCIAL, now: 1 }
    }

    /// Each citizen has a handle.
    fn of_members(citizens: u32) -> Story {
        let mut story = Story::social(citizens);
        for id in 0..citizens {
            let letters = format!("{id:03}").replace('6', "k").replace('9', "x");
            story.does(id, claim(&format!("c{letters}")));
        }
        story
    }

    fn does(&mut self, citizen: u32, verb: Verb) {
        self.wait(1);
        assert_eq!(self.apply(&self.sign(citizen, key(citizen), verb)), Some(Outcome::Said));
    }

    /// Checks that the refusal changed nothing but the account.
    fn refusal(&mut self, citizen: u32, verb: Verb) -> Option<Refusal> {
        self.wait(1);
        let (mut before, own) = (self.ledger.clone(), self.citizen(citizen));
        let outcome = self.act(citizen, &verb);
        before.set_record(citizen, self.ledger.records[&citizen].clone());
        assert!(self.ledger.records == before.records && self.ledger.pages == before.pages);
        assert_eq!(self.citizen(citizen), own);
        verb.refusal(&outcome)
    }

    fn holder(&self, handle: &str) -> Option<u32> {
        let record = self.ledger.record(self.params.directory()?.id_of(handle))?;
        let Record::Handles(handles) = Record::decode(record)? else { return None };
        handles.holder(handle)
    }

    fn lists(&self, id: u32) -> Lists {
        Lists::decode(&self.ledger.pages[&(id, self.params.member(id).lists_page())]).unwrap()
    }

    fn mailbox(&self, id: u32, writer: u32) -> Mailbox {
        let page = self.params.member(id).mailbox_page(writer);
        Mailbox::decode(&self.ledger.pages[&(id, page)]).unwrap()
    }

    /// The first bytes of that writer's letters.
    fn marks(&self, id: u32, writer: u32) -> Vec<u8> {
        let letters = self.mailbox(id, writer).letters;
        letters.iter().filter(|it| it.from == writer).map(|it| it.sealed[0]).collect()
    }
}

/// A world in which Bram has used all of his lists, and one of each verb.
pub fn example() -> (Story, [Verb; 6]) {
    let mut story = Story::social(10);
    let verbs = [
        claim("bram"),
        befriend(ADA),
        Verb::Mute { citizens: vec![9, CORA], is_on: true },
        Verb::Subscribe { citizen: ADA, is_on: true },
        Verb::Letter { to: BRAM, sealed: vec![1, 2, 3] },
        Verb::Visit { citizen: ADA },
    ];
    story.does(ADA, claim("ada"));
    verbs[..4].iter().for_each(|verb| story.does(BRAM, verb.clone()));
    story.does(ADA, verbs[4].clone());
    (story, verbs)
}

#[test]
fn earlier_versions_know_none_of_these_verbs() {
    let (mut story, verbs) = example();
    story.version = VERSION_SOCIAL - 1;
    for verb in verbs {
        assert_eq!(story.act(BRAM, verb), failed(Failure::Malformed));
    }
}

#[test]
fn a_handle_leads_to_its_citizen_and_stays_in_sight_whatever_that_does() {
    let mut story = Story::social(10);
    let name = story.citizen(ADA).name;
    story.does(ADA, claim("ada"));
    story.does(ADA, Verb::Say { text: "Hello".into() });
    story.act(ADA, Verb::Travel { area: Area { x: 0, y: 0 } });
    assert_eq!([story.holder("ada"), story.holder("bram")], [Some(ADA), None]);
    let seen = sights(story.ledger.record(ADA).unwrap(), Tick(story.now));
    let Some(Sight::Name { text, .. }) = Sight::decode(&seen[1].2) else { panic!("{seen:?}") };
    assert_eq!(split_name(&text), (&name[..], Some("ada")));
    assert_eq!(story.refusal(ADA, claim("other")), Some(Refusal::HasHandle));
}

#[test]
fn nobody_gets_a_handle_that_looks_like_a_taken_or_a_reserved_one() {
    let mut story = Story::social(10);
    story.does(ADA, claim("wilma_old"));
    let mimics = ["wilma_old", "wilmaold", "w1lma_old", "wiima_oid", "vvilrna_0lcl", "uuilm4_old_"];
    for mimic in mimics.into_iter().chain(["moderator", "the_m0derat0r_7", "aclrnin"]) {
        assert_eq!(story.refusal(BRAM, claim(mimic)), Some(Refusal::Taken), "{mimic}");
    }
    let too_long = "x".repeat(21);
    for bad in
        ["Wilma_old", "wіlma_old", "wilma_old\u{200b}", "wilma old", "_ab", "7ab", "ab", &too_long]
    {
        assert_eq!(story.refusal(BRAM, claim(bad)), Some(Refusal::BadText), "{bad}");
    }
    story.does(BRAM, claim("wilma_new"));
}

#[test]
fn a_newcomer_cannot_join_with_a_handle_and_keeps_its_slot_once_an_owner_claims_one() {
    let mut story = Story::social(10);
    let (owner, guest) = (key(NEWCOMER), key(NEWCOMER + 1));
    let join = |name: &str| AccountVerb::Join { name: name.into() };
    assert!(story.receipt(&story.sign(NEWCOMER, owner, join("Eve\t@ada"))).is_err());
    story.act(NEWCOMER, join("Eve @ada"));
    assert_eq!(story.citizen(NEWCOMER).handle(), None);

    story.change_keys(NEWCOMER, owner, AccountVerb::AddKey { key: guest, owner: false });
    let outcome = story.act_with(NEWCOMER, guest, claim("eve"));
    assert_eq!(claim("eve").refusal(&outcome), Some(Refusal::NotOwner));
    assert!(!story.account(NEWCOMER).has_earned);
    story.does(NEWCOMER, claim("eve"));
    assert!(story.account(NEWCOMER).has_earned);
    // Its vault and its journal lie before the new pages.
    let deposit = story.act(NEWCOMER, Verb::Deposit { vault: 0, good: Good::Coin, amount: 3 });
    assert!(matches!(deposit, Outcome::Deposited { holds: 3, .. }));
    story.does(NEWCOMER, Verb::Say { text: "Hello".into() });
    assert_eq!(story.lists(NEWCOMER), Lists::default());
}

#[test]
fn friends_lists_and_letters_need_a_handle_on_both_sides() {
    let (mut story, verbs) = example();
    for verb in &verbs[1..5] {
        assert_eq!(story.refusal(CORA, verb.clone()), Some(Refusal::NoHandle));
    }
    let plot = story.params.first_thing() + 3;
    for citizen in [CORA, NEWCOMER, plot, story.params.directory().unwrap().id_of("ada"), u32::MAX]
    {
        let subscribe = Verb::Subscribe { citizen, is_on: true };
        for verb in [befriend(citizen), subscribe, letter(citizen, 0), Verb::Visit { citizen }] {
            assert_eq!(story.refusal(ADA, verb), Some(Refusal::NoMember));
        }
    }
    assert_eq!(story.refusal(ADA, befriend(ADA)), Some(Refusal::NoMember));
    assert_eq!(
        story.refusal(ADA, Verb::Letter { to: BRAM, sealed: vec![] }),
        Some(Refusal::BadText)
    );
}

#[test]
fn a_mute_list_changes_no_outcome_and_no_quest_counts_these_verbs_as_speech() {
    let (mut story, _) = example();
    assert_eq!(story.lists(BRAM), Lists { muted: vec![CORA, 9], subscriptions: vec![ADA] });
    story.edit(CORA, |cora| cora.career.quest = Quest::GoodManners as u8);
    story.does(CORA, claim("cora"));
    story.does(CORA, letter(BRAM, 7));
    assert_eq!((story.marks(BRAM, CORA), story.citizen(CORA).career.progress), (vec![7], 0));
    story.does(BRAM, Verb::Mute { citizens: vec![CORA, 5], is_on: false });
    story.does(BRAM, Verb::Subscribe { citizen: ADA, is_on: false });
    assert_eq!(story.lists(BRAM), Lists { muted: vec![9], subscriptions: vec![] });
}

#[test]
fn a_full_list_refuses_more_and_drops_nobody() {
    let mut story = Story::of_members(4 * FRIENDS_MAX as u32 + 5);
    let mute = |ids: &[u32]| Verb::Mute { citizens: ids.into(), is_on: true };
    let ids = Vec::from_iter(1..MUTED_MAX as u32);
    ids.chunks(62).for_each(|ids| story.does(ADA, mute(ids)));
    assert_eq!(story.refusal(ADA, mute(&[5_000, 5_001])), Some(Refusal::Full));
    story.does(ADA, mute(&[5_000, 1]));

    let subscribe = |citizen| Verb::Subscribe { citizen, is_on: true };
    (1..=SUBSCRIPTIONS_MAX as u32).for_each(|keeper| story.does(ADA, subscribe(keeper)));
    assert_eq!(story.refusal(ADA, subscribe(99)), Some(Refusal::Full));
    (1..=FRIENDS_MAX as u32).for_each(|friend| story.does(ADA, befriend(4 * friend)));
    assert_eq!(story.refusal(ADA, befriend(4 * FRIENDS_MAX as u32 + 4)), Some(Refusal::Full));
    // The fullest pages are within the engine's limit, or these writes would be dropped.
    (0..20).for_each(|mark| story.does(4, letter(ADA, mark)));
    assert_eq!(story.marks(ADA, 4), Vec::from_iter(6..20));
    assert_eq!(story.lists(ADA).muted.len() + story.lists(ADA).subscriptions.len(), 916);
}

#[test]
fn a_flood_of_strangers_leaves_friends_three_quarters_of_a_mailbox() {
    let mut story = Story::of_members(200);
    story.does(ADA, befriend(4));
    (0..11).for_each(|mark| story.does(4, letter(ADA, mark)));
    for stranger in (8..200).step_by(4) {
        story.does(stranger, letter(ADA, 1));
        story.does(stranger, Verb::Letter { to: ADA, sealed: vec![2] });
        assert_eq!(story.marks(ADA, stranger).last(), Some(&2));
    }
    assert_eq!(story.marks(ADA, 4), Vec::from_iter(0..11));
}

#[test]
fn one_flooder_pushes_out_only_its_own_letters() {
    for are_friends in [false, true] {
        let mut story = Story::of_members(20);
        let [honest, flooder, third] = [4, 8, 12];
        if are_friends {
            [honest, flooder, third].into_iter().for_each(|id| story.does(ADA, befriend(id)));
        }
        (0..3).for_each(|mark| story.does(honest, letter(ADA, mark)));
        (0..100).for_each(|mark| story.does(flooder, letter(ADA, mark)));
        story.does(third, letter(ADA, 0));
        assert_eq!(story.marks(ADA, honest), [0, 1, 2]);
        assert_eq!(story.marks(ADA, flooder), Vec::from_iter(90..100));
    }
}

#[test]
fn a_visit_ends_on_open_ground_beside_the_host() {
    let (mut story, _) = example();
    let side = story.params.tiles_per_side() as u16;
    let tiles = (0..side).flat_map(|at| [(at, 0), (side - 1, at), (at, at)]);
    for to in tiles.map(|(x, y)| Tile { x, y }) {
        if terrain(&story.params, to).is_open() {
            story.wait(1);
            story.edit(ADA, |ada| ada.walk = Walk::standing(to, 0));
            story.apply(&story.sign(CORA, key(CORA), Verb::Visit { citizen: ADA }));
            let at = story.citizen(CORA).walk.position(story.now);
            assert!(at.distance(to) == 1 && terrain(&story.params, at).is_open(), "{to:?}");
        }
    }
}

#[test]
fn the_market_and_the_directory_never_write_over_each_other() {
    let mut story = Story::social(10);
    let directory = story.params.directory().unwrap();
    assert_eq!(directory.ids().end, IDS_MAX - story.params.added_slots_max());
    let spare = |next| Record::Spare(Spare { next }).with_entity(|it| it.begin_record(0));
    let (taken, head) = (directory.id_of("ada"), story.params.spare_list());
    let order = |story: &mut Story, price| {
        story.tick(&[(CORA, Verb::Trade { side: Side::Buy, good: Good::Wood, price, amount: 1 })]);
        story.citizen(CORA).dealings.orders.last().unwrap().pool
    };

    // Under version 4 the pools have come this far.
    story.ledger.set_record(head, spare(taken));
    story.version = VERSION_SOCIAL - 1;
    assert_eq!(order(&mut story, 1), taken);
    story.version = VERSION_SOCIAL;
    assert_eq!(story.refusal(ADA, claim("ada")), Some(Refusal::Full));
    story.tick(&[(CORA, Verb::Cancel { order: 0 })]);
    assert_eq!([order(&mut story, 2), order(&mut story, 3)], [taken, directory.ids().end]);
}

#[test]
fn a_full_part_of_the_directory_refuses_and_a_crowded_world_has_none() {
    let mut story = Story::social(10);
    let id = story.params.directory().unwrap().id_of("ada");
    let body = [vec![0x70], vec![9; 12 * 341]].concat();
    story.ledger.set_record(id, Entity::unseen(&body).begin_record(0));
    assert_eq!(story.refusal(ADA, claim("ada")), Some(Refusal::Full));
    let crowded = WorldParams { citizen_slots: IDS_MAX - 2 * Directory::IDS, ..story.params.0 };
    assert_eq!(Params(crowded).directory(), None);
}
