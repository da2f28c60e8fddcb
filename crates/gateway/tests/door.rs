//! Who gets through a door, on a pretend clock.

mod stage;

use hollowmere_gateway::{Bounds, Door, Limits, Places, Recent, Refusals, Sender};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Action, ActionId, EntityId, Hash, Tick,
    account::AccountVerb,
    api::{Follow, Hello, Reason, VERSION},
    keys::SecretKey,
};
use stage::{Stage, say, sender};
use std::{collections::HashMap, ops::Range, sync::Arc};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

struct Porch {
    stage: Stage,
    door: Door,
    refusals: (Refusals, UnboundedReceiver<(ActionId, Reason)>),
}

impl Porch {
    fn new(citizens: u32, limits: Limits) -> Self {
        let stage = Stage::new(4, citizens, 0);
        let door = Door::new(stage.founding.clone(), &limits);
        Self { stage, door, refusals: unbounded_channel() }
    }

    fn sign(&self, citizen: EntityId, sequence: u64) -> Action {
        self.stage.sign(citizen, sequence, Tick(50), &say("hi"))
    }

    fn forge(&self, citizen: EntityId, sequence: u64) -> Action {
        let mut forged = self.sign(citizen, sequence);
        forged.signature.0[0] ^= 1;
        forged
    }

    fn knock(&self, action: &Action, now_ms: u64) -> Result<(), Reason> {
        stage::knock(&self.door, action.clone(), &self.stage.recent(Tick(0)), now_ms, |_| Ok(()))
    }

    fn offer(&self, action: Action, sender: &Sender, now_ms: u64) {
        let (recent, now) = (self.stage.recent(Tick(0)), Instant::from_ms(now_ms));
        self.door.offer(action, sender, &self.refusals.0, &recent, now).unwrap();
    }

    /// Gives the lane room for `count` actions, and returns the citizens who got it.
    fn open(&self, count: usize, now_ms: u64) -> Vec<EntityId> {
        let (work, mut admitted) = (self.sign(0, 0).work(), Vec::new());
        let (now, rng) = (Instant::from_ms(now_ms), &mut rand::rng());
        while self.door.serve((count - admitted.len()) * work, now, rng, |action| {
            admitted.push(action.citizen);
            Ok(())
        }) {}
        admitted
    }

    fn refused(&mut self) -> Vec<Reason> {
        std::iter::from_fn(|| Some(self.refusals.1.try_recv().ok()?.1)).collect()
    }
}

fn count(admitted: &[EntityId], citizens: Range<EntityId>) -> usize {
    admitted.iter().filter(|citizen| citizens.contains(citizen)).count()
}

#[test]
fn a_copy_is_dropped_at_first_and_let_through_later() {
    let porch = Porch::new(4, Limits::default());
    let (action, recent) = (porch.sign(0, 0), porch.stage.recent(Tick(0)));
    let full = stage::knock(&porch.door, action.clone(), &recent, 0, |_| Err(Reason::Busy));
    assert_eq!(full, Err(Reason::Busy));
    assert_eq!(porch.knock(&action, 1), Ok(()), "a refused copy is not remembered");
    assert_eq!(porch.knock(&action, 900), Err(Reason::Duplicate));
    assert_eq!(porch.knock(&action, 1100), Ok(()));
}

#[test]
fn a_full_door_spends_no_time_on_a_signature_and_holds_nothing_for_long() {
    let mut porch = Porch::new(4, Limits::default());
    porch.offer(porch.forge(0, 0), &sender("192.0.2.1", 0), 0);
    assert_eq!((porch.open(0, 899), porch.refused()), (vec![], vec![]));
    assert_eq!((porch.open(0, 900), porch.refused()), (vec![], vec![Reason::Busy]));
    // The lane of a witness that is catching up is closed too, but its players should not wait for it.
    let behind = Recent { current: false, ..porch.stage.recent(Tick(0)) };
    let refusal = stage::knock(&porch.door, porch.sign(0, 0), &behind, 0, |_| unreachable!());
    assert_eq!(refusal, Err(Reason::NotReady));
}

#[test]
fn an_allowance_is_spent_only_by_its_own_citizen() {
    let porch = Porch::new(4, Limits::default());
    let admitted = |citizen, sequences: Range<u64>, now_ms| {
        let actions = sequences.map(|sequence| porch.sign(citizen, sequence));
        actions.filter(|action| porch.knock(action, now_ms).is_ok()).count()
    };
    for sequence in 0..64 {
        assert_eq!(porch.knock(&porch.forge(0, sequence), 0), Err(Reason::Forged));
    }
    assert_eq!(admitted(0, 0..64, 0), 16);
    assert_eq!(admitted(1, 0..64, 0), 16);
    assert_eq!(admitted(0, 16..64, 600), 4);
    // Or a thief could fend off the revocation of the key that he stole.
    let revoke = porch.stage.sign(
        0,
        99,
        Tick(50),
        &AccountVerb::RevokeKey { key: hollowmere_protocol::keys::PublicKey([9; 32]) },
    );
    assert_eq!(porch.knock(&revoke, 600), Ok(()));
}

#[test]
fn votes_pass_a_crowd_of_players_and_take_a_quarter_of_the_room_at_most() {
    use hollowmere_governance::amendment::{Amendment, voter_id};
    let porch = Porch::new(400, Limits::default());
    for citizen in 0..400 {
        porch.offer(porch.sign(citizen, 0), &sender("192.0.2.1", citizen.into()), 0);
    }
    let (founding, key) = (&porch.stage.founding, porch.stage.committee.keys[0].ed25519());
    for sequence in 0..16 {
        let verb = Amendment::NONE.verb().into();
        let vote = Action::sign(founding, key, voter_id(0), sequence, Tick(50), verb);
        porch.offer(vote, &sender("192.0.2.1", 400), 0);
    }
    let serve = |room: usize| {
        let (mut votes, mut players_work) = (0, 0);
        porch.door.serve(room, Instant::from_ms(1), &mut rand::rng(), |action| {
            match action.citizen == voter_id(0) {
                true => votes += 1,
                false => players_work += action.work(),
            }
            Ok(())
        });
        (votes, players_work)
    };
    assert_eq!(serve(Action::WORK_MAX), (1, 0));
    assert_eq!(serve(20 * Action::WORK_MAX), (5, 15 * Action::WORK_MAX));
}

#[test]
fn a_thiefs_votes_do_not_use_up_the_allowance_for_calling_off_a_cold_key() {
    use hollowmere_governance::{
        cold_keys,
        succession::{Nomination, nominator_id},
    };
    let porch = Porch::new(4, Limits::default());
    let founding = &porch.stage.founding;
    let seed = hollowmere_testing::TestCommittee::seed(founding.world.seed, 0);
    let key = hollowmere_protocol::keys::WitnessKey::from_seed(&seed);
    let knock = |sequence, expiry, verb: Vec<u8>| {
        let (key, id) = (key.ed25519(), nominator_id(0));
        porch.knock(&Action::sign(founding, key, id, sequence, Tick(expiry), verb.into()), 0)
    };
    let refusal = (0..64).find_map(|sequence| knock(sequence, 50, Nomination::NONE.verb()).err());
    assert_eq!(refusal, Some(Reason::OverAllowance));
    let word = |expiry| knock(0, expiry, cold_keys::verb(Some(key.ed25519().public())));
    assert_eq!(
        word(1),
        Err(Reason::OverAllowance),
        "it could expire, and leave the notice running"
    );
    assert_eq!(word(50), Ok(()));
}

/// A citizen can have its join dropped in every tick, by using up its allowance at another door.
/// Voters would take only so many of the copies, and the whole lane would wait behind the rest.
#[test]
fn copies_of_joins_that_never_apply_stay_within_what_voters_let_a_lane_bring() {
    let (porch, key) = (Porch::new(4, Limits::default()), SecretKey::from_seed(&[1; 32]));
    let (founding, verb) = (&porch.stage.founding, AccountVerb::Join { name: "x".into() }.encode());
    let join = |id: EntityId| Action::sign(founding, &key, id, 0, Tick(50), verb.clone().into());
    let (joins, tick_count) = (Vec::from_iter((4..260).map(join)), 20);
    let admitted = |tick| joins.iter().filter(|it| porch.knock(it, tick * 600).is_ok()).count();
    let admitted: usize = (0..tick_count).map(admitted).sum();
    assert!(
        admitted <= tick_count as usize * founding.in_first_epoch().lane_joins_max(),
        "{admitted}"
    );
    assert_eq!(porch.knock(&joins[0], tick_count * 600), Err(Reason::Duplicate));
}

/// A witness sees the first join in the lane, and comes to the same door as a player.
#[test]
fn a_slot_of_one_lane_is_kept_for_the_first_key_for_as_long_as_its_join_may_apply() {
    let porch = Porch::new(4, Limits::default());
    let (founding, verb) = (&porch.stage.founding, AccountVerb::Join { name: "x".into() }.encode());
    let id = founding.committees.founders().slots().own(0).next().unwrap();
    let join = |key, expiry| {
        let key = SecretKey::from_seed(&[key; 32]);
        Action::sign(founding, &key, id, 0, Tick(expiry), verb.clone().into())
    };
    assert_eq!(porch.knock(&join(1, 50), 0), Ok(()));
    assert_eq!(porch.knock(&join(2, 50), 1), Err(Reason::JoinElsewhere));
    assert_eq!(porch.knock(&join(1, 51), 2), Ok(()));
    porch.open(1, 60_000);
    assert_eq!(porch.knock(&join(2, 50), 60_000), Err(Reason::JoinElsewhere));
    porch.open(1, 64_000);
    assert_eq!(porch.knock(&join(2, 50), 64_000), Ok(()));
}

#[test]
fn joins_which_anyone_can_sign_cannot_fill_a_lane() {
    let (porch, key) = (Porch::new(4, Limits::default()), SecretKey::from_seed(&[1; 32]));
    let (founding, verb) = (&porch.stage.founding, AccountVerb::Join { name: "x".into() }.encode());
    let join = |id: EntityId| Action::sign(founding, &key, id, 0, Tick(50), verb.clone().into());
    assert!(join(4).is_join());
    let answers = Vec::from_iter((4..1000).map(|id| porch.knock(&join(id), 0)));
    let (admitted, refused) = answers.split_at(founding.in_first_epoch().door_joins());
    assert!(admitted.iter().all(Result::is_ok));
    assert!(refused.iter().all(|&answer| answer == Err(Reason::JoinElsewhere)));
    assert_eq!(porch.knock(&porch.stage.sign(0, 0, Tick(50), &say("hi")), 0), Ok(()));
}

#[test]
fn neither_coming_first_nor_having_the_most_keys_decides_who_gets_in() {
    let ipv4: fn(u32) -> String = |key| format!("10.0.{}.1", key % 72);
    let beside_the_phones = |_| "192.0.2.1".into();
    for attacker in [ipv4, |key| format!("2001:db8:0:{key:x}::1"), beside_the_phones] {
        let mut porch = Porch::new(2_500, Limits::default());
        for key in 300..2_500 {
            porch.offer(
                porch.sign(key, 0),
                &sender(&attacker(key), 1_000 + u64::from(key % 72)),
                0,
            );
        }
        for citizen in 0..300 {
            let address = if citizen < 12 {
                "192.0.2.1".into()
            } else {
                format!("11.{}.{}.1", citizen / 256, citizen % 256)
            };
            porch.offer(porch.sign(citizen, 0), &sender(&address, citizen.into()), 599);
        }
        let admitted = porch.open(1_200, 600);
        assert_eq!((count(&admitted, 0..300), admitted.len()), (300, 1_200));
        assert!(porch.open(0, 900).is_empty() && porch.refused() == [Reason::Busy; 1_300]);
    }
}

#[test]
fn streams_behind_one_address_have_a_share_each_up_to_their_networks_places() {
    let (porch, limits) = (Porch::new(400, Limits::default()), Limits::default());
    let bounds = Bounds { network_places: 8, ..limits.bounds(&porch.stage.founding) };
    let (places, mut held) = (Places::new(bounds, porch.stage.founding.tick_length()), Vec::new());
    for citizen in 0..400 {
        let address = match citizen {
            0..8 => "192.0.2.1".into(),
            8..300 => "198.51.100.1".into(),
            _ => format!("11.0.{}.1", citizen - 300),
        };
        let (sender, world) = (sender(&address, citizen.into()), Hash::default());
        let hello = Hello {
            version: VERSION,
            world,
            follow: Follow::Citizen(citizen),
            resume: None,
            skip_from: Tick(0),
        };
        held.push(places.enter(&sender, &hello, Arc::default(), Instant::default()).unwrap());
        (0..2).for_each(|sequence| porch.offer(porch.sign(citizen, sequence), &sender, 0));
    }
    let admitted = porch.open(116, 0);
    assert_eq!([0..8, 8..300, 300..400].map(|citizens| count(&admitted, citizens)), [8, 8, 100]);
}

#[test]
fn a_stream_that_replaces_another_gets_the_share_that_has_become_free() {
    let founding = Stage::new(4, 0, 0).founding;
    let bounds = Bounds { network_places: 8, ..Limits::default().bounds(&founding) };
    let (places, mut inside) = (Places::new(bounds, founding.tick_length()), Vec::new());
    let (world, follow) = (Hash::default(), Follow::Ticks);
    let hello = Hello { version: VERSION, world, follow, resume: None, skip_from: Tick(0) };
    for connection in 0..20 {
        if inside.len() == 8 {
            drop(inside.remove(0));
        }
        let sender = sender("192.0.2.1", connection);
        let place = places.enter(&sender, &hello, Arc::default(), Instant::default()).unwrap();
        inside.push((place, sender));
    }
    let shares = inside.iter().map(|(_, sender)| sender.path_of_actions()[0]);
    assert_eq!(std::collections::BTreeSet::from_iter(shares).len(), 8);
}

#[test]
fn the_citizens_on_one_connection_share_its_part() {
    let (porch, follower) = (Porch::new(9, Limits::default()), sender("192.0.2.1", 0));
    (0..16).for_each(|sequence| porch.offer(porch.sign(0, sequence), &follower, 0));
    (1..9).for_each(|citizen| porch.offer(porch.sign(citizen, 0), &follower, 0));
    assert_eq!(count(&porch.open(10, 0), 1..9), 8);
}

#[test]
fn a_flood_pushes_out_only_its_own_actions() {
    let mut porch = Porch::new(4, Limits::default());
    let (flooder, forged) = (sender("198.51.100.1", 0), porch.forge(1, 0));
    let flood = || (0..40_000).for_each(|_| porch.offer(forged.clone(), &flooder, 0));
    flood();
    porch.offer(porch.sign(0, 0), &sender("192.0.2.1", 1), 0);
    flood();
    assert!(porch.door.backlog() <= 32_768);
    assert_eq!(porch.open(1, 0), [0]);
    assert!(porch.refused().iter().filter(|&&reason| reason == Reason::Forged).count() <= 1);
}

#[test]
fn forgers_get_their_share_of_the_checks_and_keep_out_neither_neighbours_nor_victims() {
    let mut porch =
        Porch::new(200, Limits { signature_checks_per_s: Some(500), ..Limits::default() });
    for connection in 200..450 {
        let forger = sender("192.0.2.1", connection);
        (0..8).for_each(|victim| porch.offer(porch.forge(victim, 1), &forger, 0));
    }
    for citizen in 0..200 {
        porch.offer(porch.sign(citizen, 0), &sender("192.0.2.1", citizen.into()), 0);
    }
    assert_eq!(porch.open(10_000, 0).len(), 200);
    assert!(porch.refused() == [Reason::Forged; 300]);
}

/// A citizen, the time, and its action's wait.
type Admission = (EntityId, u64, u64);

/// Each of 300 players has a network of its own. The lane's room opens every 200 ms, for `room` units.
/// `sends` gives a player's action of a millisecond. Returns the admissions,
/// and each refusal's time and wait.
fn rush(
    room: usize,
    sends: impl Fn(&Porch, u64) -> Vec<Action>,
) -> (Vec<Admission>, Vec<(u64, u64)>) {
    let mut porch = Porch::new(300, Limits::default());
    let from = |id: u32| sender(&format!("11.{}.{}.1", id / 256, id % 256), id.into());
    let (senders, mut sent_ms) = (Vec::from_iter((0..300).map(from)), HashMap::new());
    let (mut admitted, mut refused) = (Vec::new(), Vec::new());
    for now_ms in 0..9_000 {
        for action in sends(&porch, now_ms) {
            sent_ms.insert(action.id(), now_ms);
            porch.offer(action.clone(), &senders[action.citizen as usize], now_ms);
        }
        let room = if now_ms % 200 == 0 { room } else { 0 };
        porch.door.serve(room, Instant::from_ms(now_ms), &mut rand::rng(), |action| {
            admitted.push((action.citizen, now_ms, now_ms - sent_ms[&action.id()]));
            Ok(())
        });
        while let Ok((id, reason)) = porch.refusals.1.try_recv() {
            assert_eq!(reason, Reason::Busy);
            refused.push((now_ms, now_ms - sent_ms[&id]));
        }
    }
    porch.open(0, 60_000);
    assert_eq!(
        admitted.len() + refused.len() + porch.refused().len(),
        sent_ms.len(),
        "each is answered once"
    );
    (admitted, refused)
}

/// Every player acts once a tick, always at the same moment of it. The first one's action is dear.
fn in_turn(porch: &Porch, now_ms: u64) -> Vec<Action> {
    let (citizen, sequence) = ((now_ms / 2 % 300) as EntityId, now_ms / 600);
    let walk = hollowmere_rules::Verb::Move { to: hollowmere_rules::Tile { x: 0, y: 0 } };
    let verb = if citizen == 0 { say("hi") } else { walk };
    let action = || porch.stage.sign(citizen, sequence, Tick(50), &verb);
    Vec::from_iter(now_ms.is_multiple_of(2).then(action))
}

#[test]
fn a_standing_queue_fills_the_lane_with_fresh_actions_and_refuses_the_rest_within_half_a_tick() {
    let (admitted, refused) = rush(25, in_turn);
    let later = Vec::from_iter(admitted.iter().filter(|(_, at_ms, _)| *at_ms >= 3_600));
    assert!(later.len() >= 27 * 24, "{}", later.len());
    assert!(later.iter().all(|(.., wait_ms)| *wait_ms <= 300));
    assert!(
        refused.iter().all(|&(at_ms, wait_ms)| wait_ms <= if at_ms > 3_100 { 300 } else { 900 })
    );
}

#[test]
fn at_four_times_the_room_every_player_gets_its_turn_whenever_it_acts_and_at_whatever_price() {
    let porch = Porch::new(2, Limits::default());
    assert!(in_turn(&porch, 0)[0].work() > in_turn(&porch, 2)[0].work());
    let (admitted, _) = rush(25, in_turn);
    for citizen in 0..300 {
        let turns = admitted.iter().filter(|it| it.0 == citizen).count();
        assert!(turns >= 2, "citizen {citizen} had {turns} turns in 15 ticks");
    }
}

#[test]
fn a_rise_in_the_load_loses_nothing_while_the_lanes_share_is_on_its_way() {
    let walks = |now_ms| now_ms < 1_800 && now_ms % 600 > 0;
    let (admitted, refused) =
        rush(75, |porch, now_ms| if walks(now_ms) { in_turn(porch, now_ms) } else { Vec::new() });
    assert_eq!((admitted.len(), refused.len()), (3 * 299, 0));
}

#[test]
fn players_who_all_act_at_once_lose_nothing_while_the_lane_has_room_for_them_in_each_tick() {
    let work = Porch::new(1, Limits::default()).sign(0, 0).work();
    let (admitted, refused) = rush(100 * work, |porch, now_ms| {
        let acting = if now_ms % 600 == 0 { 0..300 } else { 0..0 };
        acting.map(|citizen| porch.sign(citizen, now_ms / 600)).collect()
    });
    assert_eq!((admitted.len(), refused.len()), (15 * 300, 0));
}

#[test]
fn actions_behind_a_later_one_go_last_and_leave_half_of_the_room() {
    let porch = Porch::new(40, Limits::default());
    let senders = Vec::from_iter((0..40).map(|at| sender(&format!("10.0.{at}.1"), at)));
    let offer = |citizens: Range<EntityId>, sequence, now_ms| {
        citizens
            .for_each(|it| porch.offer(porch.sign(it, sequence), &senders[it as usize], now_ms));
    };
    offer(0..40, 5, 0);
    assert_eq!(porch.open(40, 0).len(), 40);
    assert!(porch.open(20, 700).is_empty());
    // Only a checked action can make others stragglers.
    porch.offer(porch.forge(39, 50), &senders[39], 1300);
    assert!(porch.open(20, 1300).is_empty());
    offer(0..20, 4, 1400);
    offer(20..40, 6, 1400);
    assert_eq!(count(&porch.open(20, 1400), 20..40), 20);
    assert_eq!(count(&porch.open(20, 1600), 0..20), 10);
    assert_eq!(count(&porch.open(20, 1800), 0..20), 10);
}

#[test]
fn one_large_pool_is_all_that_a_forger_can_spoil() {
    let mut porch = Porch::new(4, Limits::default());
    let forged = porch.forge(0, 0);
    let checked = [0, 1].map(|connection| {
        let forger = sender("198.51.100.1", connection);
        (0..1_000).for_each(|_| porch.offer(forged.clone(), &forger, 0));
        porch.open(10_000, 0);
        porch.refused().into_iter().filter(|&reason| reason == Reason::Forged).count()
    });
    assert_eq!(checked, [1_000, 64]);
}

#[test]
#[ignore = "a measurement"]
fn measure_what_a_door_spends_on_an_action() {
    const COUNT: u32 = 4_096;
    let limits = Limits { signature_checks_per_s: Some(u32::MAX), ..Limits::default() };
    let mut porch = Porch::new(COUNT, limits);
    let actions = Vec::from_iter((0..COUNT).map(|citizen| porch.sign(citizen, 0)));
    let address = |index| format!("11.{}.{}.1", index / 256, index % 256);
    let senders = Vec::from_iter((0..COUNT).map(|index| sender(&address(index), index.into())));
    let (recent, now, rng) = (porch.stage.recent(Tick(0)), Instant::default(), &mut rand::rng());
    for (name, at_once, room) in [
        ("admitted alone", 1, usize::MAX),
        ("admitted 24 at a time", 24, usize::MAX),
        ("admitted in batches", 4_096, usize::MAX),
        ("refused", 4_096, 0),
    ] {
        let mut quickest = std::time::Duration::MAX;
        for _ in 0..9 {
            porch.door = Door::new(porch.stage.founding.clone(), &limits);
            let start = std::time::Instant::now();
            for (actions, senders) in actions.chunks(at_once).zip(senders.chunks(at_once)) {
                for (action, sender) in actions.iter().zip(senders) {
                    porch
                        .door
                        .offer(action.clone(), sender, &porch.refusals.0, &recent, now)
                        .unwrap();
                }
                while porch.door.serve(room, now, rng, |_| Ok(())) {}
            }
            porch.open(0, 900);
            quickest = quickest.min(start.elapsed() / COUNT);
            assert_eq!(porch.refused().len() as u32, if room == 0 { COUNT } else { 0 });
        }
        println!("{name}: {quickest:?}");
    }
}
