//! What changes seats: votes, consents, cold keys and pledges, the files that carry them, and hand-overs.

use super::{Script, game::with_other_numbers};
use hollowmere::{
    ballot_file::{BallotFile, FiledVote},
    node::{addresses, cold_key::ColdKey},
};
use hollowmere_gateway::json;
use hollowmere_governance::{
    amendment::{Amendment, voter_id},
    cold_keys::{self, Custody},
    election::Consent,
    last_sequence,
    motion::{Candidate, Motion, Subject, Vote},
    pledges::{Statement, pledger_id},
    succession::{self, nominator_id},
    upgrades::Upgrades,
};
use hollowmere_protocol::{
    Card, ChangeKind, EntityId, Epoch, Founding, FoundingRecord, HANDOVER_ID, Hash, Resize, Tick,
    Upgrade, WitnessId, WorldParams, decode, encode,
    keys::{PublicKey, SecretKey, WitnessKey},
    pledge::{self, Chapters, Code, Head, Holding, Pledge, Terms},
    present::{self, SignedAnswer},
};
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Execute, Executor, Origin, Threads, World};
use hollowmere_testing::{Deed, TestCommittee, first_world, replica};
use std::sync::LazyLock;

/// Enough to share history.
const SEATS: usize = Terms::SEATS_MIN;
const COLD_KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

static NEWCOMER_KEY: LazyLock<WitnessKey> = LazyLock::new(|| WitnessKey::from_seed(&[3; 32]));
static NEWCOMER: LazyLock<Card> = LazyLock::new(|| NEWCOMER_KEY.card("new"));

/// Four founders, after one hand-over of each kind.
pub static CHAIN: LazyLock<TestCommittee> = LazyLock::new(|| {
    let mut committee = TestCommittee::of(4);
    committee.hand_over(3, Tick(300));
    committee.add_seats(2, Tick(600));
    committee.remove_seats(&[3], Tick(900));
    committee.change(ChangeKind::Resize(Resize::Slots(9)), Tick(1_200));
    committee
});

/// Something that this seat or a newcomer can say, and the id under which it goes.
fn saying(
    script: &mut Script,
    seat: WitnessId,
    upgrades: Upgrades,
    founding: &Founding,
) -> (EntityId, Vec<u8>) {
    let candidate = Candidate { card: NEWCOMER.hash(), address: "new:1".into(), url: "".into() };
    let (number, cold_key) = (script.below(SEATS) as u8, COLD_KEYS.get(script.below(3)).copied());
    let vote = match script.below(11) {
        0 => return (nominator_id(seat), cold_keys::verb(cold_key)),
        1 => {
            return (
                HANDOVER_ID,
                Consent::verb_under((&NEWCOMER_KEY, &NEWCOMER), cold_key, upgrades, founding),
            );
        }
        2 => return (voter_id(seat), Amendment::NONE.verb()),
        3 => {
            return (
                pledger_id(seat),
                Statement::Vote(pledge::Vote::Share(Terms::usual(600))).verb(),
            );
        }
        4 => {
            let head = Head { code: Code(4), chapter: 9, manifest: Hash::EMPTY };
            let [firsts, seconds] = [9, number.into()].map(|end| Chapters { start: 0, end });
            let holdings = vec![Holding { head, firsts, seconds }];
            let pledge = Pledge { nonce: 0, whole_from: 5, holdings };
            return (pledger_id(seat), Statement::Pledge(pledge).verb());
        }
        5 => Vote::For(Motion::Replace { seat: number.into(), candidate }),
        6 => Vote::For(Motion::Remove { seats: (0..number).collect() }),
        7 => Vote::For(Motion::Add { count: number, candidates: vec![candidate] }),
        8 => Vote::For(Motion::AddSlots { total: number.into() }),
        9 => Vote::AlsoAdd { place: number, candidate },
        _ => Vote::Withdraw(Some(Subject::Seat(number.into()))),
    };
    (nominator_id(seat), vote.verb(Epoch(0)))
}

/// In each tick a run of seats says the same spoilt thing. Only the key that has a seat's vote changes
/// its custody, and clients can follow whatever change is accepted.
pub fn seats(mut script: Script) {
    static FOUNDED: LazyLock<[(TestCommittee, World); 2]> = LazyLock::new(|| {
        [Origin::New, Origin::Older].map(|origin| {
            let params = WorldParams::derive(1, 1, 200, 0);
            let world = first_world(&params).founded_as(origin);
            (TestCommittee::new(SEATS, 0, params, world.roots()), world)
        })
    });
    let (committee, first_state) = script.pick(&*FOUNDED);
    let founding = &committee.founding;
    let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
    let (mut world, mut header) = (first_state.clone(), founding.first_header());
    while !script.is_over() && succession::newest_change(&world).is_none() {
        header.tick += *script.pick(&[0u64, 0, 0, 199, 1_000]);
        let (tick, first, signer) = (header.tick.next(), script.below(SEATS), script.below(8));
        let (sequence, choices) = (script.number().checked_sub(64), script);
        let deed = |seat: WitnessId| {
            script = choices;
            let (citizen, verb) = saying(&mut script, seat, Upgrades::of(&world), founding);
            let card = if citizen == HANDOVER_ID {
                &*NEWCOMER
            } else {
                &founding.witnesses[usize::from(seat)]
            };
            let key = COLD_KEYS.get(signer).copied().unwrap_or(card.ed25519);
            let last = world.record(citizen).as_deref().and_then(last_sequence);
            let expiry = tick + 50;
            let sequence = sequence.unwrap_or(match citizen {
                HANDOVER_ID => Upgrade::NEWEST.consent_sequence(expiry),
                _ => last.map_or(0, |last| last.wrapping_add(1)),
            });
            Deed { citizen, key, sequence, expiry: expiry.0, verb: script.spoil(&verb) }
        };
        let inputs = replica::inputs((first as WitnessId..SEATS as WitnessId).map(deed));
        inputs
            .iter()
            .for_each(|action| _ = hollowmere_governance::admits(action, &world, tick, founding));
        // The one honest way for a tick to fail is an amendment to rules that this build lacks.
        let Ok(executed) = executor.execute(&world, &header, &inputs) else { return };
        assert_eq!(executed.faults, []);
        for (seat, card) in (0..).zip(&founding.witnesses) {
            let before = Custody::of(&world, seat);
            let owner = (nominator_id(seat), before.cold_key().unwrap_or(card.ed25519));
            let has_spoken = inputs.iter().any(|action| (action.citizen, action.key) == owner);
            assert!(has_spoken || Custody::of(&executed.world, seat) == before);
        }
        (world, header) = (executed.world, executed.header);
    }
    if succession::newest_change(&world).is_some() {
        let handover = world.handover(&committee.certify(header)).unwrap();
        assert_eq!(founding.fresh().learn(handover), Ok(true));
    }
}

/// A spoilt chain teaches only true committees, and a spoilt proof of the present proves no other tick.
pub fn handovers(mut script: Script) {
    let (truth, is_honest) = (&CHAIN.founding, script.is_over());
    let (learner, newest) = (truth.fresh(), truth.committees.newest());
    for honest in truth.committees.handovers_after(Epoch(0)) {
        _ = decode(&script.spoil(&encode(&honest))).map(|handover| learner.learn(handover));
    }
    let learned = learner.committees.newest();
    assert_eq!(truth.committees.of(learned.epoch()).map(|it| it.id()), Some(learned.id()));

    let (challenge, sibling, now) = (Hash([1; 32]), Hash([2; 32]), Tick(1_300));
    let answer = |key| SignedAnswer::new(newest, key, present::pair(challenge, sibling), now);
    let answers =
        Vec::from_iter((0..newest.quorum() as WitnessId).zip(CHAIN.keys.iter().map(answer)));
    let proof = script.spoil(&encode(&(vec![sibling], newest.epoch(), answers)));
    let proved = present::verify(&learner, challenge, &proof);
    assert!(proved == Some(now) || proved.is_none() && !is_honest);
}

/// A ballot from a machine that was broken into. What the signer reads has no line that the program
/// did not begin, and what is cast is what was read. Also the texts that operators send each other.
pub fn ballots(mut script: Script) {
    let (key, is_honest) = (SecretKey::from_seed(&[9; 32]), script.is_over());
    let (voter, verb) = saying(&mut script, 1, Upgrades::default(), &CHAIN.founding);
    let mut handovers = json::Handover::chain(&CHAIN.founding.committees);
    handovers.truncate(script.below(5));
    let honest = BallotFile {
        founding: FoundingRecord::clone(&CHAIN.founding),
        handovers,
        cold_key: key.public(),
        voter,
        first_sequence: script.number(),
        first_tick: Tick(script.number()),
        life_ticks: script.number() as u32,
        votes: vec![FiledVote { verb: script.spoil(&verb), signatures: Vec::new() }],
    };
    let ballot = match script.byte() % 2 {
        0 => serde_json::from_slice(&script.spoil(&serde_json::to_vec(&honest).unwrap())).ok(),
        _ => with_other_numbers(&honest, &mut script),
    };
    assert!(ballot.and_then(|ballot| sign(ballot, &key)).is_some() || !is_honest);

    let cold_key = ColdKey(Some(key.public()));
    let mut spoil =
        |text: &str| String::from_utf8_lossy(&script.spoil(text.as_bytes())).into_owned();
    let read: ColdKey = spoil(&cold_key.to_string()).parse().unwrap_or_default();
    assert!(read == cold_key || read == ColdKey(None) && !is_honest);
    let listed = addresses::parse(&spoil("new [::1]:7600 https://new.example/world\n"));
    assert!(listed.is_ok() || !is_honest);
}

fn sign(mut ballot: BallotFile, key: &SecretKey) -> Option<()> {
    let founding = ballot.check().ok()?;
    let shown = ballot.describe(&founding).ok()?;
    let lines = shown.split('\n').inspect(|line| assert!(!line.contains(char::is_control)));
    // A change of seats that is still to come gets a note.
    let notes = usize::from(founding.committees.at(ballot.first_tick.next()).next().is_some());
    let count = lines.filter(|line| !line.starts_with("card   ")).count();
    assert_eq!(count, 3 + ballot.votes.len() + notes);
    // A week's signatures would take a second.
    if ballot.life_ticks < 1_000 && ballot.cold_key == key.public() {
        ballot.sign(&founding, key);
        let cast = ballot.action(&founding, 0, ballot.first_tick).ok()?;
        assert!(cast.verb == ballot.votes[0].verb && cast.life().contains(&ballot.first_tick));
    }
    Some(())
}
