//! Pins `docs/reference/protocol.md` in `vectors/protocol.json`. `UPDATE_VECTORS=1` rewrites the file.
//!
//! The world here is made by hand, of bytes that mean next to nothing, so that the game can change and these stay.
//! Each case states its verdict, and the Rust must agree with it.

mod named;

use borsh::BorshSerialize;
use bytes::Bytes;
use hollowmere_client::{Follow, Now, Seen, UnixMs};
use hollowmere_protocol::{
    Entity, Epoch,
    api::{self, Reply, SceneUpdate, SurroundingsUpdate, Update},
    keys::{SecretKey, WitnessKey},
    lean,
    merkle::Tree,
    packed::Packing,
    *,
};
use hollowmere_testing::TestCommittee;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

const ADA: EntityId = 5;
const SIDE: u32 = 4;
const CROWDED: Area = Area { x: 0, y: 1 };
const PAGES: [&[u8]; 2] = [b"first page", b"second page"];

fn hex(value: &impl BorshSerialize) -> String {
    hex::encode(encode(value))
}

/// Ada, a neighbour who shares her area, some trees there and a hermit in the far corner.
struct State {
    header: Header,
    centre: Area,
    record: Bytes,
    scenes: BTreeMap<u32, Scene>,
    receipts: Receipts,
}

impl State {
    /// Without a body, Ada is resting. A crowd stands in the area beside the corner.
    fn new(previous: Header, centre: Area, body: &str, crowd: u32, applied: &[&Action]) -> Self {
        let scene = |sights: Vec<(EntityId, u8, &str)>| {
            let sights = sights.into_iter().map(|(id, part, it)| (SightKey::new(id, part), it));
            Scene::default().apply(&SceneDelta::new(BTreeMap::from_iter(sights))).unwrap()
        };
        let mut here = vec![(9, 0, "neighbour"), (10, 0, "another")];
        if !body.is_empty() {
            here.extend([(ADA, 0, body), (ADA, 1, "ada")]);
        }
        let tree = "a tree that takes 200 bytes to describe ".repeat(5);
        here.extend((100..121).map(|id| (id, 128, &tree[..])));
        // Few of the crowd have odd ids as Ada has, so that she is sent little of it.
        let crowd = (0..crowd).map(|at| (1000 + 2 * at + u32::from(at < 3), 0, "one of many"));
        let scenes = BTreeMap::from([
            (centre.leaf(), scene(here)),
            (CROWDED.leaf(), scene(crowd.collect())),
            (Area { x: 3, y: 3 }.leaf(), scene(vec![(12, 0, "hermit")])),
        ]);
        let receipts = applied.iter().map(|it| (it.citizen, Receipt::new(it, "done".into())));
        // The record says where Ada is. Nothing else in it is looked at here.
        let note = if body.is_empty() { "far" } else { body };
        let entity = Entity { area: Some(centre), ..Entity::unseen(note.as_bytes()) };
        let record = entity.begin_record(0).into();
        let receipts = Receipts::new(receipts);
        let mut state = Self { header: previous, centre, record, scenes, receipts };
        state.header = Header {
            tick: previous.tick + 1,
            previous: previous.state_hash(),
            inputs: Inputs::new(applied.iter().copied().cloned().collect()).root(),
            receipts: state.receipts.root(),
            entities: state.entities().root(),
            scenes: state.scene_tree().root(),
            ..previous
        };
        state
    }

    fn entities(&self) -> Tree {
        let ada = entity_leaf(&self.record, &pages_hash(PAGES.map(page_hash)));
        Tree::build(ENTITY_DEPTH, vec![(ADA, ada), (9, entity_leaf(b"other", &Hash::EMPTY))])
    }

    fn scene_tree(&self) -> Tree {
        Tree::build(SCENE_DEPTH, self.scenes.iter().map(|(at, it)| (*at, it.hash())).collect())
    }

    fn ada(&self) -> EntityProof {
        let (pages, proof) = (pages_hash(PAGES.map(page_hash)), self.entities().prove(&[ADA]));
        EntityProof { record: self.record.clone(), pages, proof }
    }

    fn scene(&self, area: Area) -> Scene {
        self.scenes.get(&area.leaf()).cloned().unwrap_or_default()
    }

    fn filter(&self, centre: Area) -> CrowdFilter {
        let scenes = Vec::from_iter(centre.surroundings(SIDE).into_iter().map(|it| self.scene(it)));
        CrowdMeter::default().choose(Tick(0), ADA, &Vec::from_iter(&scenes)).0
    }

    fn around(
        &self,
        centre: Area,
        filter: CrowdFilter,
        before: Option<&Self>,
    ) -> SurroundingsUpdate {
        let (areas, thinning) = (centre.surroundings(SIDE), filter.thinning());
        let before = before.filter(|it| it.filter(it.centre).thinning() <= thinning);
        let scenes = areas.iter().map(|&area| {
            let new = self.scene(area).thinned(filter).unwrap();
            let Some(before) = before.filter(|it| it.centre.surroundings(SIDE).contains(&area))
            else {
                return SceneUpdate::Whole(new.whole());
            };
            let old = before.scene(area).thinned(filter).unwrap();
            let mut changes: BTreeMap<_, &[u8]> = old.sights().map(|it| (it.0, &[][..])).collect();
            changes.extend(new.sights());
            changes.retain(|key, sight| old.get(*key) != Some(sight));
            SceneUpdate::Delta(SceneDelta::new(changes))
        });
        let unseen = areas.iter().filter(|_| thinning > 0).map(|&it| self.scene(it).unseen(filter));
        let leaves: Vec<_> = areas.iter().map(|area| area.leaf()).collect();
        SurroundingsUpdate {
            centre,
            thinning,
            scenes: scenes.collect(),
            unseen: unseen.collect(),
            proof: self.scene_tree().prove(&leaves),
        }
    }

    fn update(&self, committee: &TestCommittee, before: Option<&Self>) -> Update {
        Update {
            certificate: committee.certificate(self.header, 1..4),
            receipts: Some(self.receipts.prove(ADA)),
            record: Some(self.ada()),
            surroundings: Some(self.around(self.centre, self.filter(self.centre), before)),
        }
    }
}

struct Story {
    committee: TestCommittee,
    /// Applied in tick 2; displaced by that one; never applied, and expired with tick 3.
    actions: [Action; 3],
    /// Ticks 1 to 4: at rest, a step, at rest, into the next area. In tick 5 a crowd
    /// comes, and it grows in tick 6. In tick 7 it has gone, and Ada is resting.
    states: [State; 7],
}

impl Story {
    fn new() -> Self {
        let world = WorldParams {
            seed: u64::MAX - 1,
            areas_per_side: SIDE,
            ..TestCommittee::of(4).founding.world
        };
        let roots = Roots { entities: Hash([1; 32]), scenes: Hash([2; 32]) };
        let TestCommittee { founding, keys } =
            TestCommittee::new(4, 1_800_000_000_000, world, roots);
        // Defaults, which may be tuned.
        let record = FoundingRecord {
            tick_work: 2_048,
            notice_ticks: 1000,
            ..FoundingRecord::clone(&founding)
        };
        let committee = TestCommittee { founding: record.check().unwrap().into(), keys };
        let key = SecretKey::from_seed(&[7; 32]);
        let sign = |sequence, expiry, verb: &'static str| {
            Action::sign(&committee.founding, &key, ADA, sequence, expiry, verb.into())
        };
        let actions =
            [sign(0, Tick(97), "step"), sign(0, Tick(97), "other"), sign(1, Tick(3), "lost")];
        let (corner, beside) = (Area { x: 0, y: 0 }, Area { x: 1, y: 0 });
        let one = State::new(committee.founding.first_header(), corner, "here", 0, &[]);
        let two = State::new(one.header, corner, "there", 0, &[&actions[0]]);
        let three = State::new(two.header, corner, "there", 0, &[]);
        let last = [sign(2, Tick(99), "far"), sign(3, Tick(99), "farther")];
        let four = State::new(three.header, beside, "far", 0, &[&last[0], &last[1]]);
        let five = State::new(four.header, beside, "far", CROWD_MAX.count, &[]);
        let six = State::new(five.header, beside, "far", CROWD_MAX.count + 1, &[]);
        let seven = State::new(six.header, beside, "", 0, &[]);
        Self { committee, actions, states: [one, two, three, four, five, six, seven] }
    }

    fn actions(&self) -> Vec<Value> {
        let (founding, good) = (&self.committee.founding, &self.actions[0]);
        let altered = |change: &dyn Fn(&mut Action)| {
            let mut action = good.clone();
            change(&mut action);
            action
        };
        let long = Bytes::from(vec![0; 257]);
        let cases = [
            ("signed by the seed", true, good.clone()),
            ("another sequence number", false, altered(&|it| it.body.sequence = 1)),
            ("another world's tag", false, altered(&|it| it.body.world[0] ^= 1)),
            ("a verb of 257 bytes", false, {
                Action::sign(founding, &SecretKey::from_seed(&[7; 32]), ADA, 0, Tick(97), long)
            }),
        ];
        let case = |(name, valid, action): (&str, bool, Action)| {
            assert_eq!(action.clone().check(founding).is_ok(), valid, "{name}");
            json!({ "name": name, "valid": valid, "seed": hex(&[7u8; 32]), "bytes": hex(&action),
                "id": action.id(), "citizen": action.citizen, "sequence": action.sequence,
                "expiry": action.expiry, "verb": hex::encode(&action.verb), "work": action.work() })
        };
        cases.map(case).into()
    }

    fn certificates(&self) -> Vec<Value> {
        let (founding, header) = (&self.committee.founding, self.states[1].header);
        let by = |signers| self.committee.certificate(header, signers);
        let claiming =
            |bitmap: &[u8], real| Certificate { signers: Signers(bitmap.into()), ..real };
        let (first, other) = (Certificate::of_founding(founding), self.states[0].header);
        let cases = [
            ("a quorum", true, by(1..4)),
            ("everyone", true, by(0..4)),
            ("tick 0", true, first.clone()),
            ("one short of a quorum", false, by(0..2)),
            ("names a witness that did not sign", false, claiming(&[0b0111], by(0..2))),
            ("names a witness that does not exist", false, claiming(&[0b1_0011], by(0..2))),
            ("a bitmap that is too long", false, claiming(&[0b1110, 0], by(1..4))),
            ("another header", false, Certificate { header: other, ..by(1..4) }),
            ("another world", false, {
                self.committee.certificate(Header { world: Hash::EMPTY, ..header }, 1..4)
            }),
            ("an epoch that is not known", false, {
                self.committee.certificate(Header { epoch: Epoch(1), ..header }, 1..4)
            }),
            ("tick 0 with another state", false, {
                Certificate { header: Header { scenes: Hash::EMPTY, ..first.header }, ..first }
            }),
        ];
        let case = |(name, valid, it): (&str, bool, Certificate)| {
            assert_eq!(it.clone().verify(founding).is_ok(), valid, "{name}");
            json!({ "name": name, "valid": valid, "bytes": hex(&it),
                "state_hash": it.header.state_hash(), "json": it })
        };
        cases.map(case).into()
    }

    fn proofs_of_the_present(&self) -> Vec<Value> {
        let (founding, challenge) = (&self.committee.founding, Hash([5; 32]));
        let path = vec![Hash([1; 32]), Hash([0xff; 32])];
        let root = path.iter().copied().fold(challenge, present::pair);
        let answer = |seat: WitnessId, root, signed| {
            let (founders, key) =
                (founding.committees.founders(), &self.committee.keys[usize::from(seat)]);
            (seat, present::SignedAnswer::new(founders, key, root, Tick(signed)))
        };
        let [a, b, c] = [answer(0, root, 6), answer(1, root, 7), answer(3, root, 6)];
        let mut lowered = b;
        lowered.1.signed = Tick(6);
        let cases = [
            ("a quorum", Some(Tick(7)), vec![a, b, c]),
            ("one short of a quorum", None, vec![a, c]),
            ("one witness twice", None, vec![a, c, c]),
            ("a tick that was lowered", None, vec![a, lowered, c]),
            ("an answer to another challenge", None, vec![a, answer(1, Hash::EMPTY, 6), c]),
            ("a seat that does not exist", None, vec![a, b, (4, c.1)]),
        ];
        let case = |(name, newest, answers): (&str, Option<Tick>, Vec<_>)| {
            let proof = (&path, Epoch(0), answers);
            assert_eq!(present::verify(founding, challenge, &encode(&proof)), newest, "{name}");
            json!({ "name": name, "challenge": challenge, "bytes": hex(&proof), "newest": newest })
        };
        cases.map(case).into()
    }

    /// Three ways from the founders: to epoch 2, to a rival epoch 1, and some that lead nowhere.
    fn succession(&self) -> Value {
        let founding = &self.committee.founding;
        let newcomer = |number: u8| WitnessKey::from_seed(&[number; 32]);
        let change = |epoch, first_tick, seat, number| SeatChange {
            epoch: Epoch(epoch),
            first_tick: Tick(first_tick),
            seat,
            card: newcomer(number).card(&format!("newcomer-{number}")),
            tick_work: 2_048,
            address: format!("newcomer-{number}.example:7600"),
            url: format!("https://newcomer-{number}.example"),
        };
        let founders = &self.committee;
        let mut keys = [founders.keys.clone(), founders.keys.clone()];
        keys[0][3] = newcomer(1);
        keys[1][2..].clone_from_slice(&[newcomer(2), newcomer(1)]);
        let [firsts, seconds] = keys.map(|keys| TestCommittee { founding: founding.clone(), keys });
        let header =
            |tick, epoch| Header { tick: Tick(tick), epoch: Epoch(epoch), ..self.states[0].header };
        let handover = |by: &TestCommittee, header: Header, change: &SeatChange| {
            let record = change.record();
            let leaf = entity_leaf(&record, &Hash::EMPTY);
            let tree = Tree::build(ENTITY_DEPTH, vec![(HANDOVER_ID, leaf)]);
            let proof = tree.prove(&[HANDOVER_ID]);
            Handover {
                certificate: by.certificate(Header { entities: tree.root(), ..header }, 1..4),
                entity: EntityProof { record: record.into(), pages: Hash::EMPTY, proof },
            }
        };
        let (first, second) = (change(1, 210, 3, 1), change(2, 500, 2, 2));
        let by_founders = |change: &SeatChange| handover(founders, header(10, 0), change);
        let rogue = Card { bls: second.card.bls, ..first.card.clone() };
        let seated = founding.witnesses[0].clone();
        let swapped =
            Handover { entity: by_founders(&change(1, 210, 3, 9)).entity, ..by_founders(&first) };
        let steps = [
            ("one is left out", "gap", handover(&firsts, header(300, 1), &second)),
            ("another record than was certified", "invalid", swapped),
            ("signed by the newcomer", "invalid", handover(&firsts, header(10, 0), &first)),
            ("an epoch is skipped", "invalid", by_founders(&second)),
            ("certified in its first tick", "invalid", handover(founders, header(210, 0), &first)),
            ("no such seat", "invalid", by_founders(&change(1, 210, 4, 1))),
            ("a rogue key", "invalid", by_founders(&SeatChange { card: rogue, ..first.clone() })),
            (
                "a key that has a seat",
                "invalid",
                by_founders(&SeatChange { card: seated, ..first.clone() }),
            ),
            ("the first", "new", by_founders(&first)),
            ("the first by a later tick", "known", handover(founders, header(209, 0), &first)),
            ("signed by the retired key", "invalid", handover(founders, header(300, 1), &second)),
            (
                "certified before its committee began",
                "invalid",
                handover(&firsts, header(209, 1), &second),
            ),
            ("the second", "new", handover(&firsts, header(300, 1), &second)),
            ("a rival of the first", "two_chains", by_founders(&change(1, 210, 3, 9))),
        ];
        let learner = founding.fresh();
        let steps = steps.map(|(name, verdict, handover)| {
            assert_eq!(verdict_on(&learner, &handover), verdict, "{name}");
            json!({ "name": name, "verdict": verdict, "bytes": hex(&handover),
                "committee_id": learner.committees.newest().id() })
        });
        let certificates = [
            ("the founders' last tick", true, founders.certificate(header(209, 0), 1..4)),
            ("the founders, one tick too many", false, founders.certificate(header(210, 0), 0..3)),
            ("the retired key", false, founders.certificate(header(210, 1), 1..4)),
            ("the newcomer's first tick", true, firsts.certificate(header(210, 1), 1..4)),
            ("the newcomer, a tick early", false, firsts.certificate(header(209, 1), 1..4)),
            ("both newcomers", true, seconds.certificate(header(500, 2), 1..4)),
            ("an epoch that is not known", false, seconds.certificate(header(900, 3), 1..4)),
        ];
        let certificates = certificates.map(|(name, valid, certificate)| {
            assert_eq!(certificate.clone().verify(&learner).is_ok(), valid, "{name}");
            json!({ "name": name, "valid": valid, "bytes": hex(&certificate) })
        });
        let newest = learner.committees.newest();
        json!({
            "about": "Learn the hand-overs in this order. The certificates are checked after the second.",
            "handovers": steps,
            "certificates": certificates,
            "knows": hex(&api::Request::Knows(newest.id())),
            "reply": hex(&Reply::Handover(newest.handover().unwrap().clone())),
        })
    }

    /// From 4 seats to 9, then to 5, and then to more slots. It has the form of [`Self::succession`].
    fn resizing(&self) -> Value {
        let founding = std::sync::Arc::new(self.committee.founding.fresh());
        let newcomers = Vec::from_iter((1..=5).map(|number| WitnessKey::from_seed(&[number; 32])));
        let keys = [self.committee.keys.clone(), newcomers].concat();
        let among = |order: &[usize]| TestCommittee {
            founding: founding.clone(),
            keys: order.iter().map(|&at| keys[at].clone()).collect(),
        };
        let (nine, five) = (among(&[0, 1, 2, 3, 4, 5, 6, 7, 8]), among(&[6, 1, 2, 8, 4]));
        let first_tick = |epoch: u64| Tick(1 + 300 * epoch);
        let header = |epoch| Header {
            tick: first_tick(epoch),
            epoch: Epoch(epoch),
            ..self.states[0].header
        };
        let add = |numbers: &[usize]| {
            let arrival = |&at: &usize| Arrival {
                card: keys[at].card(&format!("newcomer-{at}")),
                address: format!("newcomer-{at}.example:7600"),
                url: format!("https://newcomer-{at}.example"),
            };
            Resize::Add(numbers.iter().map(arrival).collect())
        };
        let (remove, most) = (
            |seats: &[u16]| Resize::Remove(seats.into()),
            founding.committees.newest().slots().added_max(),
        );
        let steps = [
            ("nobody is added", "invalid", 0, 3, add(&[])),
            ("a key is added twice", "invalid", 0, 3, add(&[4, 4])),
            ("a founder is added", "invalid", 0, 3, add(&[4, 0])),
            ("three seats are left", "invalid", 0, 3, remove(&[1])),
            ("five are added", "new", 0, 3, add(&[4, 5, 6, 7, 8])),
            ("six of nine signed", "invalid", 1, 6, remove(&[0, 3, 5, 7])),
            ("seats out of order", "invalid", 1, 7, remove(&[3, 0])),
            ("a seat twice", "invalid", 1, 7, remove(&[3, 3])),
            ("no such seat", "invalid", 1, 7, remove(&[9])),
            ("four are removed, and two move", "new", 1, 7, remove(&[0, 3, 5, 7])),
            ("the same by more signers", "known", 1, 9, remove(&[0, 3, 5, 7])),
            ("no slots", "invalid", 2, 4, Resize::Slots(0)),
            ("too many slots", "invalid", 2, 4, Resize::Slots(most + 1)),
            ("slots are added", "new", 2, 4, Resize::Slots(most)),
            ("a rival of the first", "two_chains", 0, 3, add(&[4])),
        ];
        let steps = steps.map(|(name, verdict, epoch, signer_count, resize)| {
            let kind = ChangeKind::Resize(resize);
            let change = CommitteeChange {
                epoch: Epoch(epoch + 1),
                first_tick: first_tick(epoch + 1),
                tick_work: 2_048,
                kind,
            };
            let record = change.record();
            let tree =
                Tree::build(ENTITY_DEPTH, vec![(HANDOVER_ID, entity_leaf(&record, &Hash::EMPTY))]);
            let by = if epoch < 2 { &nine } else { &five };
            let handover = Handover {
                certificate: by.certificate(
                    Header { entities: tree.root(), ..header(epoch) },
                    0..signer_count,
                ),
                entity: EntityProof {
                    record: record.into(),
                    pages: Hash::EMPTY,
                    proof: tree.prove(&[HANDOVER_ID]),
                },
            };
            assert_eq!(verdict_on(&founding, &handover), verdict, "{name}");
            json!({ "name": name, "verdict": verdict, "bytes": hex(&handover),
                "committee_id": founding.committees.newest().id() })
        });
        let certificates = [
            ("seven of nine", true, nine.certificate(header(1), 2..9)),
            ("six of nine", false, nine.certificate(header(1), 0..6)),
            ("four of five", true, five.certificate(header(2), 0..4)),
            ("three of five", false, five.certificate(header(2), 0..3)),
            ("removed keys in their old seats", false, nine.certificate(header(2), 0..4)),
            ("with more slots", true, five.certificate(header(3), 1..5)),
        ];
        let certificates = certificates.map(|(name, valid, certificate)| {
            assert_eq!(certificate.clone().verify(&founding).is_ok(), valid, "{name}");
            json!({ "name": name, "valid": valid, "bytes": hex(&certificate) })
        });
        let newest = founding.committees.newest();
        json!({
            "about": "Learn the hand-overs in this order. The certificates are checked before the last.",
            "handovers": steps,
            "certificates": certificates,
            "knows": hex(&api::Request::Knows(newest.id())),
            "reply": hex(&Reply::Handover(newest.handover().unwrap().clone())),
        })
    }

    fn fates(&self) -> Vec<Value> {
        let proof = |ticks: &[usize]| {
            let states = || ticks.iter().map(|tick| &self.states[tick - 1]);
            FateProof {
                certificate: self.committee.certificate(states().next_back().unwrap().header, 1..4),
                ticks: states().map(|state| (state.header, state.receipts.prove(ADA))).collect(),
            }
        };
        let mut hidden = proof(&[2]);
        hidden.ticks[0].1.receipts.clear();
        let [applied, displaced, lost] = &self.actions;
        let [vote, pledge] = [applied, displaced]
            .map(|it| Action { body: ActionBody { citizen: IDS_MAX, ..it.body.clone() }, ..*it });
        let receipts = Receipts::new([(IDS_MAX, Receipt::new(&vote, "done".into()))]);
        let header = Header { receipts: receipts.root(), ..self.states[1].header };
        let of_vote = FateProof {
            certificate: self.committee.certificate(header, 1..4),
            ticks: vec![(header, receipts.prove(IDS_MAX))],
        };
        let cases = [
            ("its own receipt", Some("applied"), applied, proof(&[2])),
            ("another's receipt under its number", Some("displaced"), displaced, proof(&[2])),
            ("every tick of its life", Some("expired"), lost, proof(&[1, 2, 3])),
            ("the start of its life is missing", None, lost, proof(&[2, 3])),
            ("the middle of its life is missing", None, lost, proof(&[1, 3])),
            ("the end of its life is missing", None, lost, proof(&[1, 2])),
            ("the receipt is hidden", None, applied, hidden),
            ("a seat's own receipt", Some("applied"), &vote, of_vote.clone()),
            ("another's receipt under a seat's number", None, &pledge, of_vote),
        ];
        let case = |(name, fate, action, proof): (&str, Option<&str>, &Action, FateProof)| {
            let found =
                proof.verify(action, &self.committee.founding).ok().map(|fate| match fate {
                    Fate::Applied { .. } => "applied",
                    Fate::Displaced { .. } => "displaced",
                    Fate::Expired { .. } => "expired",
                });
            assert_eq!(found, fate, "{name}");
            json!({ "name": name, "fate": fate, "action": hex(action), "proof": hex(&proof) })
        };
        cases.map(case).into()
    }

    /// A tick in which the citizens 3, 6, 9 and so on act once. Each page has the true proof of what it shows.
    fn pages_of_actions(&self) -> Value {
        let act = |citizen| {
            let body = ActionBody { citizen, ..self.actions[0].body.clone() };
            Action { body, ..self.actions[0] }
        };
        let all = Vec::from_iter((1..=52).map(|nth| act(3 * nth)));
        let leaf =
            |it: &Action| Domain::RECEIPTS.hash_encoded(&vec![Receipt::new(it, "done".into())]);
        let tree = Tree::build(ENTITY_DEPTH, all.iter().map(|it| (it.citizen, leaf(it))).collect());
        let header = Header { receipts: tree.root(), ..self.states[0].header };
        let case = |(name, [from, asked, through], hidden, valid): (
            &str,
            [EntityId; 3],
            _,
            bool,
        )| {
            let is_shown =
                |it: &&Action| (from..=through).contains(&it.citizen) && Some(it.citizen) != hidden;
            let actions = Vec::from_iter(
                all.iter().filter(is_shown).map(|it| (it.body.clone(), "done".into())),
            );
            let ids = actions.iter().map(|(body, _)| body.citizen).chain([from, through]);
            let proof = tree.prove(&Vec::from_iter(std::collections::BTreeSet::from_iter(ids)));
            let page = ActionsProof { through, actions, proof };
            assert_eq!(page.verify(from, asked, &header).is_ok(), valid, "{name}");
            json!({ "name": name, "from": from, "through": asked, "proof": hex(&page), "valid": valid })
        };
        let pages = [
            ("a full page", [0, 999, 152], None, true),
            ("the last page", [153, 999, 999], None, true),
            ("one citizen", [6, 6, 6], None, true),
            ("nobody", [7, 8, 8], None, true),
            ("it ends early", [0, 999, 8], None, false),
            ("it ends late", [0, 8, 9], None, false),
            ("the first is hidden", [3, 10, 10], Some(3), false),
            ("one between is hidden", [3, 10, 10], Some(6), false),
            ("the only one is hidden", [154, 999, 999], Some(156), false),
        ];
        json!({ "header": header, "pages": Vec::from_iter(pages.map(case)) })
    }

    fn lookups(&self) -> Value {
        let (state, header) = (&self.states[1], &self.states[1].header);
        let proof = state.entities().prove(&[6]);
        let vacant = EntityProof { record: Bytes::new(), pages: Hash::EMPTY, proof };
        // Of the 36 siblings the first is empty, and the bitmap has four bits to spare.
        let (mut spare_bit, mut empty_listed) = (state.ada(), state.ada());
        spare_bit.proof.present[4] |= 0x10;
        empty_listed.proof.present[0] |= 1;
        empty_listed.proof.hashes.insert(0, Hash::EMPTY);
        let entities = [
            (ADA, true, state.ada()),
            (6, true, vacant.clone()),
            (9, false, vacant),
            (ADA, false, spare_bit),
            (ADA, false, empty_listed),
        ];
        let entities = entities.map(|(id, valid, proof)| {
            assert_eq!(proof.verify(id, header).is_ok(), valid);
            json!({ "id": id, "valid": valid, "proof": hex(&proof) })
        });
        let hashes = PAGES.map(page_hash).into();
        let page = PageProof { entity: state.ada(), hashes, page: PAGES[1].into() };
        let pages = [(1, true), (0, false), (2, false)].map(|(number, valid)| {
            assert_eq!(page.verify(ADA, number, header).is_ok(), valid);
            json!({ "id": ADA, "number": number, "valid": valid, "proof": hex(&page) })
        });
        let area = state.centre;
        let scenes =
            [(state.scene(area), true), (Scene::default(), false)].map(|(scene, valid)| {
                let proof = SceneProof::new(&scene, 0, state.scene_tree().prove(&[area.leaf()]));
                assert_eq!(proof.verify(area, 0, header).is_ok(), valid);
                json!({ "area": area, "valid": valid, "proof": hex(&proof) })
            });
        let certificate = self.committee.certificate(*header, 1..4);
        json!({ "certificate": certificate, "entities": entities, "pages": pages, "scenes": scenes })
    }

    /// The honest updates, and lies that each stand in the place of the second.
    fn stream(&self) -> Value {
        let founding = &self.committee.founding;
        let verify_at = |update: &Update, now, before: Option<&Seen>| {
            Seen::verify(update.clone(), 0, now, before, Follow::Citizen(ADA), founding, None)
        };
        let verify = |update: &Update, at_ms, before: Option<&Seen>| {
            verify_at(update, Now::on_one_clock(at_ms), before)
        };
        let on_time = |tick| founding.boundary_ms(tick) + 400;
        let frame = |update: &Update| hex(&Reply::Update(update.clone()));
        let (mut updates, mut seen) = (Vec::new(), Vec::<Seen>::new());
        for (at, state) in self.states.iter().enumerate() {
            let update = state.update(&self.committee, self.states[..at].last());
            let at_ms = on_time(state.header.tick);
            seen.push(verify(&update, at_ms, seen.last()).unwrap());
            let scenes = seen[at].surroundings.iter().flat_map(|around| &around.scenes);
            let scenes =
                scenes.map(|it| json!({ "area": it.0, "scene": hex::encode(it.1.whole().0) }));
            let around = seen[at].surroundings.as_ref().unwrap();
            updates.push(json!({ "frame": frame(&update), "at_ms": at_ms,
                "state_hash": seen[at].state_hash,
                "thinning": around.filter.thinning(), "citizen_count": around.citizen_count,
                "receipt_count": seen[at].receipts.len(), "scenes": Vec::from_iter(scenes) }));
        }

        let [one, two, three, _, five, six, _] = &self.states;
        let scene = |update: &mut Update, scene| {
            update.surroundings.as_mut().unwrap().scenes[0] = scene;
        };
        let without =
            |scene: Scene, id| SceneDelta::new(scene.sights().filter(|it| it.0.entity() != id));
        let (all, half) = (CrowdFilter::default(), CrowdFilter::new(ADA, 1).unwrap());
        type Tell<'a> = &'a dyn Fn(&mut Update);
        let lies: [(&str, Tell); 16] = [
            ("the same tick again", &|it| *it = one.update(&self.committee, None)),
            ("a tick is skipped", &|it| *it = three.update(&self.committee, None)),
            ("too few signers", &|it| {
                it.certificate = self.committee.certificate(two.header, 0..2)
            }),
            ("no receipts at all", &|it| it.receipts = None),
            ("the receipt is hidden", &|it| it.receipts.as_mut().unwrap().receipts.clear()),
            ("another outcome", &|it| it.receipts.as_mut().unwrap().receipts[0].outcome.clear()),
            ("the old record", &|it| it.record = Some(one.ada())),
            ("a receipt without the record", &|it| it.record = None),
            ("a change is held back", &|it| scene(it, SceneUpdate::Delta(SceneDelta::default()))),
            ("an entity is left out", &|it| {
                scene(it, SceneUpdate::Whole(without(two.scene(two.centre), 9)));
            }),
            ("a change that changes nothing", &|it| {
                let changes =
                    [(ADA, "there"), (9, "neighbour")].map(|it| (SightKey::new(it.0, 0), it.1));
                scene(it, SceneUpdate::Delta(SceneDelta::new(BTreeMap::from(changes))));
            }),
            ("an area is left out", &|it| drop(it.surroundings.as_mut().unwrap().scenes.pop())),
            ("no surroundings", &|it| it.surroundings = None),
            ("a young tick passed off as one from history", &|it| {
                (it.record, it.surroundings) = (None, None);
            }),
            ("true scenes of another place", &|it| {
                it.surroundings = Some(two.around(Area { x: 3, y: 3 }, all, None));
            }),
            ("a few are thinned as if they were a crowd", &|it| {
                it.surroundings = Some(two.around(two.centre, half, None));
            }),
        ];
        let lies = lies.map(|(name, tell)| {
            let mut update = two.update(&self.committee, Some(one));
            tell(&mut update);
            assert!(verify(&update, on_time(Tick(2)), Some(&seen[0])).is_err(), "{name}");
            json!({ "name": name, "frame": frame(&update), "at_ms": on_time(Tick(2)) })
        });

        // The scenes are those of 0,0 and 1,0, where Ada is, and then the crowd's.
        type Thin<'a> = &'a dyn Fn(&mut SurroundingsUpdate);
        let seen_here = || six.scene(six.centre).thinned(half).unwrap();
        let crowd_lies: [(&str, Thin); 7] = [
            ("thinned further than the rule allows", &|it| {
                *it = six.around(six.centre, CrowdFilter::new(ADA, 2).unwrap(), None);
            }),
            ("a count is false", &|it| it.unseen[2].siblings[0].1.count += 1),
            ("nothing is said of the unseen", &|it| it.unseen.clear()),
            ("one of the crowd is left out", &|it| {
                it.scenes[2] =
                    SceneUpdate::Whole(without(six.scene(CROWDED).thinned(half).unwrap(), 1001));
            }),
            ("a neighbour is passed off as unseen", &|it| {
                it.scenes[1] = SceneUpdate::Whole(without(seen_here(), 9));
                let rest = [(10, "another"), (9, "neighbour")];
                it.unseen[1].rest = SceneDelta::new(rest.map(|it| (SightKey::new(it.0, 0), it.1)));
            }),
            ("one who is unseen is shown", &|it| {
                it.scenes[1] = SceneUpdate::Whole(six.scene(six.centre).whole());
                it.unseen[1].rest = SceneDelta::default();
            }),
            ("more bits than an id has", &|it| it.thinning = 25),
        ];
        let crowd_lies = crowd_lies.map(|(name, tell)| {
            let mut update = six.update(&self.committee, Some(five));
            tell(update.surroundings.as_mut().unwrap());
            assert!(verify(&update, on_time(Tick(6)), Some(&seen[4])).is_err(), "{name}");
            json!({ "name": name, "frame": frame(&update), "at_ms": on_time(Tick(6)) })
        });

        // Nothing happens to Ada in the third tick, but only the record's proof shows that.
        let quiet = Update { record: None, ..three.update(&self.committee, Some(two)) };
        assert!(verify(&quiet, on_time(Tick(3)), Some(&seen[1])).is_err());
        let quiet =
            json!({ "name": "no record", "frame": frame(&quiet), "at_ms": on_time(Tick(3)) });

        let bare = Update { record: None, surroundings: None, ..two.update(&self.committee, None) };
        let old_ms = founding.boundary_ms(Tick(2 + api::YOUNG_TICKS));
        let from_history = [(old_ms - 1, false), (old_ms, true)].map(|(at_ms, valid)| {
            assert_eq!(verify(&bare, at_ms, Some(&seen[0])).is_ok(), valid);
            json!({ "frame": frame(&bare), "at_ms": at_ms, "valid": valid })
        });
        // A wall clock that was set back only makes it wait for as long as the first tick was late.
        for (at_ms, valid) in [(old_ms + 399, false), (old_ms + 400, true)] {
            let now = Now { wall: UnixMs(0), ..Now::on_one_clock(at_ms) };
            assert_eq!(verify_at(&bare, now, Some(&seen[0])).is_ok(), valid);
        }

        json!({ "citizen": ADA, "updates": updates, "lies_after_the_first_update": lies,
            "lies_after_the_second_update": [quiet],
            "meter": meter(),
            "lies_after_the_fifth_update": crowd_lies,
            "from_history_after_the_first_update": from_history })
    }

    /// The stream's honest updates as a gateway sends them, and lies that each come `after` so many of those.
    fn packed(&self) -> Value {
        let (founding, follow) = (&self.committee.founding, Follow::Citizen(ADA));
        let receive = |replies: &[Reply]| {
            let (mut packing, mut seen, mut last) = (Packing::default(), None, None);
            for reply in replies {
                let Reply::Update(update) =
                    last.insert(packing.unpack(reply.clone()).ok()?).clone()
                else {
                    return None;
                };
                let now = Now::on_one_clock(0);
                seen =
                    Some(Seen::verify(update, 0, now, seen.as_ref(), follow, founding, None).ok()?);
            }
            last
        };
        let (mut packing, mut sent, mut updates) = (Packing::default(), Vec::new(), Vec::new());
        for (at, state) in self.states.iter().enumerate() {
            let update = state.update(&self.committee, self.states[..at].last());
            sent.push(packing.pack(Reply::Update(update)));
            let unpacked = receive(&sent).unwrap();
            // The first has no base, and two are thinned.
            assert_eq!(unpacked == sent[at], [0, 4, 5].contains(&at));
            let unpacked = (unpacked != sent[at]).then(|| hex(&unpacked));
            updates.push(json!({ "frame": hex(&sent[at]), "unpacked": unpacked }));
        }

        let Reply::Packed(second) = &sent[1] else { panic!("it has a base") };
        let with = |end: &[u8]| Reply::Packed([second, end].concat().into());
        let [one, two, ..] = &self.states;
        packing.pack(sent[0].clone());
        let endless = with(&[&[59, 0, 0, 0, 0], &[27; 140_000][..], &[65]].concat());
        assert!(packing.unpack(endless).is_err());
        let hiding = Update { receipts: None, ..two.update(&self.committee, Some(one)) };
        let lies = [
            ("no base", 0, sent[1].clone()),
            ("the same again", 2, sent[1].clone()),
            ("a tick is skipped", 1, sent[2].clone()),
            ("a receipt is hidden, but the record changed", 1, packing.pack(Reply::Update(hiding))),
            ("an entry after the last scene", 1, with(&[0, 1, 2, 3, 4])),
            ("an entry is cut short", 1, with(&[64])),
            ("an unknown item", 1, with(&[28])),
            ("a lean scene is cut short", 1, with(&[67, 1, 0, 0, 0])),
            ("one scene too many", 1, with(&[65])),
        ];
        let lies = lies.map(|(name, after, reply)| {
            let frame = hex(&reply);
            assert_eq!(receive(&[&sent[..after], &[reply]].concat()), None, "{name}");
            json!({ "name": name, "after": after, "frame": frame })
        });
        json!({ "updates": updates, "lies": lies })
    }

    /// The stream's honest updates once more, for a player who has asked for lean scenes.
    fn lean(&self) -> Vec<String> {
        let (founding, follow) = (&self.committee.founding, Follow::Citizen(ADA));
        let (mut packing, mut seen, mut forms) = (Packing::default(), None, BTreeSet::new());
        let frames = Vec::from_iter(self.states.iter().enumerate().map(|(at, state)| {
            let before = self.states[..at].last();
            let mut update = state.update(&self.committee, before);
            let (around, filter) =
                (update.surroundings.as_mut().unwrap(), state.filter(state.centre));
            for (scene, area) in around.scenes.iter_mut().zip(state.centre.surroundings(SIDE)) {
                let held = before.map(|it| it.scene(area).thinned(filter).unwrap());
                let lean = match &*scene {
                    SceneUpdate::Delta(it) => {
                        lean::shrink(&held.unwrap(), it).map(SceneUpdate::LeanDelta)
                    }
                    SceneUpdate::Whole(it) => {
                        lean::shrink(&Scene::default(), it).map(SceneUpdate::LeanWhole)
                    }
                    _ => None,
                };
                *scene = lean.unwrap_or(scene.clone());
            }
            let tags = Vec::from_iter(around.scenes.iter().map(|scene| encode(scene)[0]));
            let mut unpacking = packing.clone();
            let sent = packing.pack(Reply::Update(update));
            forms.extend(tags.into_iter().map(|tag| (tag, matches!(sent, Reply::Packed(_)))));
            let Ok(Reply::Update(update)) = unpacking.unpack(sent.clone()) else { panic!() };
            let now = Now::on_one_clock(0);
            seen =
                Some(Seen::verify(update, 0, now, seen.as_ref(), follow, founding, None).unwrap());
            hex(&sent)
        }));
        assert_eq!(forms.len(), 8, "each form of a scene comes plain and packed: {forms:?}");
        frames
    }

    fn messages(&self) -> Value {
        let (version, world) = (api::VERSION, self.committee.founding.id());
        let hello = |follow, resume, skip_from| {
            hex(&api::Request::Hello(api::Hello { version, world, follow, resume, skip_from }))
        };
        let area = Area { x: 1, y: 2 };
        let resume = api::Resume { after: Tick(3), centre: Some(area) };
        let refusal = |action, reason| hex(&Reply::Refusal(api::Refusal::new(action, reason)));
        let Update { certificate, receipts, record, .. } =
            self.states[1].update(&self.committee, None);
        let standing = api::Standing { certificate: certificate.clone(), record: record.unwrap() };
        let recalled = api::Recalled { certificate, receipts: receipts.unwrap() };
        json!({
            "recalled: tick 2": hex(&Reply::Recalled(recalled.clone())),
            "found: tick 2": hex(&Reply::Found(vec![recalled])),
            "standing: tick 2": hex(&Reply::Standing(standing)),
            "inquire: citizen 5": hex(&api::Request::Inquire(ADA)),
            "search: citizen 5, every tick from 2 to 9": hex(&api::Request::Search { citizen: ADA, from: Tick(2), through: Tick(9), every_tick: true }),
            "hello: ticks, every one": hello(Follow::Ticks, None, Tick::MAX),
            "hello: area 1,2": hello(Follow::Area(area), None, Tick(0)),
            "hello: citizen 5, after tick 3, centre 1,2, skip from 7": hello(Follow::Citizen(ADA), Some(resume), Tick(7)),
            "recall: ticks 2 to 9": hex(&api::Request::Recall { from: Tick(2), through: Tick(9) }),
            "submit: the first action": hex(&api::Request::Submit(self.actions[0].clone())),
            "full: after tick 3": hex(&api::Request::Full { after: Tick(3) }),
            "fullness: tick 4, by two of four": hex(&Reply::Full(self.committee.prove_full(Tick(4), 2))),
            "fullness: tick 4, by too few": hex(&Reply::Full(self.committee.prove_full(Tick(4), 1))),
            "ping: 258": hex(&api::Request::Ping(258)),
            "lean": hex(&api::Request::Lean),
            "filler: to a gateway": hex(&api::Request::Filler),
            "filler: from a gateway": hex(&Reply::Filler),
            "pong: 258": hex(&Reply::Pong(258)),
            "status: tick 4": hex(&Reply::Status(api::Status { newest: Tick(4) })),
            "refusal: malformed": refusal(None, api::Reason::Malformed),
            "refusal: the first action, busy": refusal(Some(self.actions[0].id()), api::Reason::Busy),
            "goodbye: not_ready": hex(&Reply::Goodbye(api::Goodbye::NotReady)),
        })
    }

    fn unsound_records(&self) -> Vec<Value> {
        type Spoil = fn(&mut FoundingRecord);
        let cases: [(&str, Spoil); 6] = [
            ("an unsafe quorum", |it| it.quorum = 2),
            ("a duplicate key", |it| it.witnesses[1] = it.witnesses[0].clone()),
            ("a rogue key", |it| it.witnesses[1].possession = it.witnesses[0].possession),
            ("no notice", |it| it.notice_ticks = 0),
            ("too large a cap", |it| it.tick_work = FoundingRecord::TICK_WORK_MAX + 1),
            ("too small a cap", |it| it.tick_work = 127),
        ];
        let case = |(name, spoil): (&str, Spoil)| {
            let mut record = FoundingRecord::clone(&self.committee.founding);
            spoil(&mut record);
            assert!(record.clone().check().is_err(), "{name}");
            json!({ "name": name, "record": record })
        };
        cases.map(case).into()
    }
}

/// Updates one after another, and the deepest thinning that each allows for a crowd of 150,001 bytes in the next tick.
fn meter() -> Vec<Value> {
    let mut meter = CrowdMeter::default();
    let updates = [
        (1, 0, (0, 0), 450_000, 0),
        (2, 0, (0, 0), 150_000, 0),
        (3, 0, (0, 0), 150_001, 1),
        (4, 1, (7_000, 400_000), 150_001, 2),
        (5, 2, (3_500, 200_000), 149_999, 2),
        (6, 2, (3_500, 200_000), 150_001, 2),
        (90, 1, (12_001, 400_000), 0, 2),
        (202, 1, (12_000, 700_000), 0, 2),
        (203, 1, (12_000, 700_000), 0, 1),
        (289, 1, (12_000, 700_000), 0, 0),
        (290, 1, (5_000, 700_001), 0, 1),
    ];
    let case = |(tick, thinning, (count, bytes), delta_bytes, allowed): (u64, u8, _, usize, u8)| {
        let delta = SceneUpdate::Delta(SceneDelta(vec![0; delta_bytes].into()));
        meter.record(Tick(tick), thinning, CrowdSize { count, bytes }, &[delta]);
        let allows = |&deeper: &u8| {
            meter.allows(Tick(tick + 1), deeper, CrowdSize { count: 1, bytes: 150_001 })
        };
        assert_eq!((0..=24).rfind(allows), Some(allowed), "{tick}");
        json!({ "tick": tick, "thinning": thinning, "wider": { "count": count, "length": bytes },
            "delta_bytes": delta_bytes, "allowed": allowed })
    };
    updates.map(case).into()
}

#[test]
fn the_committed_vectors_are_what_this_build_makes() {
    let story = Story::new();
    let record: &FoundingRecord = &story.committee.founding;
    let vectors = json!({
        "about": "Cases for docs/reference/protocol.md, made by crates/client/tests/vectors.rs. \
            Sights, verbs and outcomes here are not the game's, and a record has only its area and a body. \
            `at_ms` is the Unix time at which a frame arrives.",
        "founding": { "record": record, "bytes": hex(record), "world_id": record.world_id() },
        "founding_records_to_refuse": story.unsound_records(),
        "actions": story.actions(),
        "certificates": story.certificates(),
        "proofs_of_the_present": story.proofs_of_the_present(),
        "succession": story.succession(),
        "resizing": story.resizing(),
        "fates": story.fates(),
        "pages_of_actions": story.pages_of_actions(),
        "lookups": story.lookups(),
        "stream": story.stream(),
        "packed": story.packed(),
        "lean": story.lean(),
        "messages": story.messages(),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/protocol.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(committed == vectors, "the protocol changed: every other client must change with it");
}

fn verdict_on(learner: &Founding, handover: &Handover) -> &'static str {
    match learner.learn(handover.clone()) {
        Ok(true) => "new",
        Ok(false) => "known",
        Err(HandoverError::Gap(_)) => "gap",
        Err(HandoverError::Invalid) => "invalid",
        Err(HandoverError::TwoChains(_)) => "two_chains",
    }
}
