//! What a player sends a gateway, and what a lying gateway sends back.

use super::{
    Script,
    honest::{HONEST, TICKS},
};
use hollowmere_client::{CertificateCache, Client, Command, Config, Event, Now, Seen};
use hollowmere_gateway::{Door, Limits, Next, OwnPast, Question, Sender, Session, standing};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    Action, ActionBody, Area, Certificate, EntityProof, Fate, FateProof, PageProof, SceneDelta,
    SceneProof, Tick, TickRecord,
    account::AccountVerb,
    api::{self, Follow, Hello, Reply, Request, Resume},
    decode, encode,
    keys::SecretKey,
};
use hollowmere_rules::Sight;
use std::{
    net::IpAddr,
    sync::{Arc, LazyLock},
};

const FOLLOWS: [Follow; 4] =
    [Follow::Citizen(1), Follow::Citizen(900), Follow::Area(Area { x: 0, y: 2 }), Follow::Ticks];

fn key(citizen: u32) -> SecretKey {
    SecretKey::of_founding_citizen(HONEST.params.seed, citizen)
}

/// Frames into a session and its door. Only signed actions pass, and every update is a true one.
pub fn gateway(mut script: Script) {
    let founding = &HONEST.founding;
    let (door, mut session) =
        (Door::new(founding.clone(), &Limits::default()), Session::new(founding.clone()));
    let sender = Sender::new(IpAddr::from([192, 0, 2, 1]).into(), 0);
    let (refusals, _) = tokio::sync::mpsc::unbounded_channel();
    let (mut now, mut tick) = (0, 1);
    while !script.is_over() {
        now += u64::from(script.byte());
        tick = (tick + usize::from(script.byte() > 200)).min(TICKS as usize);
        let recent = HONEST.recent(tick);
        let request = if script.byte() < 96 {
            let centre = (script.byte() > 128).then(|| Area { x: script.byte(), y: script.byte() });
            let resume =
                (script.byte() > 64).then(|| Resume { after: Tick(script.number()), centre });
            let (world, follow) = (founding.id(), *script.pick(&FOLLOWS));
            let skip_from = script.number();
            Request::Hello(Hello {
                version: api::VERSION,
                world,
                follow,
                resume,
                skip_from: Tick(skip_from),
            })
        } else if script.byte() < 32 {
            let (from, through) = (Tick(script.number()), Tick(script.number()));
            match (script.byte() % 5, script.number() as u32) {
                (4, _) => Request::Full { after: from },
                (0, citizen) => Request::Inquire(citizen),
                (1, _) => Request::Recall { from, through },
                (kind, citizen) => {
                    Request::Search { citizen, from, through, every_tick: kind == 2 }
                }
            }
        } else {
            let (citizen, signer) = (script.number() as u32, script.below(8) as u32);
            let model = script.pick(&HONEST.records[0].inputs);
            let verb = match script.byte() {
                ..32 => AccountVerb::Join { name: "Ned".into() }.encode(),
                _ => script.spoil(&model.verb),
            };
            let (sequence, expiry) = (script.number(), script.number());
            let action =
                Action::sign(founding, &key(signer), citizen, sequence, Tick(expiry), verb.into());
            Request::Submit(action)
        };
        let now = Instant::from_ms(now);
        let offer = |action| door.offer(action, &sender, &refusals, &recent, now);
        session.handle_frame(&script.spoil(&encode(&request)), true, &recent, offer);
        door.serve(usize::MAX, now, &mut rand::rng(), |checked| {
            let is_signed =
                |it: &ActionBody| matches!(&request, Request::Submit(a) if a.body == *it);
            assert!(is_signed(&checked.body) || is_small_order(&checked));
            Ok(())
        });
        match session.take_question() {
            Some(Question::Standing(citizen)) => _ = standing(&recent, Tick(tick as u64), citizen),
            Some(Question::Search(mut search)) => {
                while let Some(ticks) = search.wanted(&recent) {
                    let past = OwnPast::in_memory(&recent, *ticks.start(), search.citizen());
                    if search.handle_read(past).is_some() {
                        break;
                    }
                }
            }
            Some(Question::Full(_)) | None => {}
        }
        while let Next::Send(Reply::Update(update)) = session.poll(&recent) {
            let header = update.certificate.header;
            assert_eq!(header, HONEST.ticks[header.tick.0 as usize].certified.header);
            if let Some(Follow::Citizen(citizen)) = session.follow() {
                update.receipts.expect("a citizen has receipts").verify(citizen, &header).unwrap();
                update.record.inspect(|record| record.verify(citizen, &header).unwrap());
            }
        }
    }
}

pub fn is_small_order(action: &Action) -> bool {
    action.signature.0[32..] == [0; 32]
}

/// A client against gateways that spoil their honest frames. It shows the truth or nothing.
pub fn client(mut script: Script) {
    static CERTIFICATES: LazyLock<Arc<CertificateCache>> = LazyLock::new(Arc::default);
    let (founding, is_honest) = (&HONEST.founding, script.is_over());
    let follow = *script.pick(&FOLLOWS);
    let mut config = Config::new(follow, Some(key(1)), vec![0, 1, 2]);
    config.certificates = Some(CERTIFICATES.clone());
    config.first_jump = 0;
    let mut now = founding.boundary_ms(Tick(1));
    let mut client = Client::new(founding.clone(), config, Now::on_one_clock(now));
    let (mut sessions, mut shown) = (Vec::new(), Vec::new());
    for step in 0..4 * TICKS as usize {
        let recent = HONEST.recent(1 + step / 4);
        now += 150 + 20 * u64::from(script.byte().saturating_sub(128));
        client.handle_timeout(Now::on_one_clock(now));
        _ = client.act(vec![0].into(), Now::on_one_clock(now));
        let mut replies = Vec::new();
        while let Some(command) = client.poll_command() {
            match command {
                Command::Connect { link, .. } => {
                    sessions.push((link, Session::new(founding.clone())));
                    client.handle_connected(link, Now::on_one_clock(now));
                }
                Command::Send { link, frame } => {
                    let own = sessions.iter_mut().filter(|(id, _)| *id == link);
                    let busy = |_| Err(api::Reason::Busy);
                    let own =
                        own.filter_map(|(_, it)| it.handle_frame(&frame, true, &recent, busy));
                    replies.extend(own.map(|reply| (link, reply)));
                }
                Command::Close { link } => sessions.retain(|(id, _)| *id != link),
            }
        }
        for (link, session) in &mut sessions {
            while let Next::Send(reply @ Reply::Update(_)) = session.poll(&recent) {
                replies.push((*link, session.pack(reply)));
            }
        }
        for (link, reply) in replies {
            client.handle_frame(link, &script.spoil(&encode(&reply)), Now::on_one_clock(now));
        }
        while let Some(event) = client.poll_event() {
            match event {
                Event::Tick(seen) => shown.push(check_seen(&seen, follow)),
                Event::Settled { fate, .. } => assert!(!matches!(fate, Fate::Applied { .. })),
                _ => {}
            }
        }
    }
    assert!(shown.is_sorted_by(|a, b| a + 1 == *b), "{shown:?}");
    assert!(!is_honest || shown.last() == Some(&TICKS), "{shown:?}");
}

fn check_seen(seen: &Seen, follow: Follow) -> u64 {
    let truth = &HONEST.ticks[seen.tick().0 as usize];
    assert_eq!(seen.certified.header, truth.certified.header);
    for (area, scene) in seen.surroundings.iter().flat_map(|around| &around.scenes) {
        assert_eq!(scene, truth.world.scene(*area));
    }
    if let Follow::Citizen(citizen) = follow {
        let receipts = truth.executed.as_ref().map_or(&[][..], |tick| tick.receipts.of(citizen));
        assert_eq!(seen.receipts, receipts);
        if let Some((tick, record)) = &seen.record {
            let world = &HONEST.ticks[tick.0 as usize].world;
            assert_eq!(*record, world.record(citizen).unwrap_or_default());
        }
    }
    seen.tick().0
}

/// What is looked up over HTTP or read from a file. A proof that holds, proves the truth.
pub fn proofs(mut script: Script) {
    let (founding, newest) = (&*HONEST.founding, HONEST.newest());
    let (world, header) = (&newest.world, &newest.certified.header);
    let (id, area) = (script.below(10) as u32, Area { x: 0, y: script.below(3) as u8 });
    match script.byte() % 6 {
        0 => {
            let spoilt = decode::<EntityProof>(&script.spoil(&encode(&world.prove_entity(id))));
            if let Some(proof) = spoilt.ok().filter(|proof| proof.verify(id, header).is_ok()) {
                assert_eq!(proof.record, world.record(id).unwrap_or_default());
            }
        }
        1 => {
            let page = |number| world.page(id, number).unwrap().unwrap_or_default();
            let (entity, hashes) = (world.prove_entity(id), world.page_hashes(id));
            let honest = PageProof { entity, hashes, page: page(1).into() };
            let (spoilt, number) = (script.spoil(&encode(&honest)), script.number() as u32);
            let spoilt = decode::<PageProof>(&spoilt).ok();
            if let Some(proof) = spoilt.filter(|proof| proof.verify(id, number, header).is_ok()) {
                assert_eq!(proof.page, page(number));
            }
        }
        2 => {
            let record = script.pick(&HONEST.records);
            let action = script.pick(&record.inputs);
            let ticks = HONEST.ticks.iter().filter_map(|tick| tick.executed.as_ref());
            let fates = ticks.clone().map(|it| (it.header.tick, it.receipts.of(action.citizen)));
            let truth = Vec::from_iter(fates.filter_map(|(n, own)| Fate::in_tick(action, n, own)));
            let citizen = action.citizen & 0xff_ffff;
            let ticks = ticks.map(|tick| (tick.header, tick.receipts.prove(citizen)));
            let ticks = ticks.skip(script.below(TICKS as usize)).collect();
            let honest = FateProof { certificate: newest.certified.certificate().clone(), ticks };
            let spoilt = decode::<FateProof>(&script.spoil(&encode(&honest))).ok();
            if let Some(fate) = spoilt.and_then(|proof| proof.verify(action, founding).ok()) {
                assert_eq!(Some(&fate), truth.first());
            }
        }
        3 => {
            let honest = script.pick(&HONEST.records);
            if let Ok(record) = decode::<TickRecord>(&script.spoil(&encode(honest)))
                && record.receipts().is_ok()
                && record.certificate.header == honest.certificate.header
            {
                assert_eq!((&record.inputs, &record.outcomes), (&honest.inputs, &honest.outcomes));
            }
        }
        4 => {
            let deltas = &newest.executed.as_ref().expect("it was executed").deltas;
            let delta = script.spoil(&deltas.get(area).cloned().unwrap_or_default().0);
            let scene = HONEST.ticks[3].world.scene(area);
            let next = scene.apply(&SceneDelta(delta.into())).unwrap_or_else(|_| scene.clone());
            let proof = SceneProof::new(&next, 0, newest.world.prove_scenes(&[area]));
            if let Ok(proof) = decode::<SceneProof>(&script.spoil(&encode(&proof)))
                && let Ok((proved, _)) = proof.verify(area, 0, &newest.certified.header)
            {
                assert_eq!(&proved, newest.world.scene(area));
            }
            next.sights().for_each(|(_, sight)| drop(Sight::decode(sight)));
        }
        _ => {
            let honest = newest.certified.certificate();
            let spoilt: Option<Certificate> = match script.byte() % 2 {
                0 => decode(&script.spoil(&encode(honest))).ok(),
                _ => {
                    serde_json::from_slice(&script.spoil(&serde_json::to_vec(honest).unwrap())).ok()
                }
            };
            if let Some(certified) = spoilt.and_then(|it| it.verify(founding).ok()) {
                assert_eq!(
                    certified.header,
                    HONEST.ticks[certified.tick().0 as usize].certified.header
                );
            }
        }
    }
}
