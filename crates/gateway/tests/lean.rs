//! Lean scenes and fillers, on a real port.

mod stage;

use futures::StreamExt;
use hollowmere_client::{Client, Command, Config, Event, Now, Seen};
use hollowmere_gateway::{Limits, Next, Serving, Session};
use hollowmere_protocol::{
    CROWD_MAX, Tick,
    api::{Follow, Reason, Refusal, Reply, Request, SceneUpdate},
    decode, encode,
};
use hollowmere_rules::{Area, Verb};
use socket2::{SockFilter, SockRef};
use stage::{
    Stage,
    port::{Backstage, Raw},
    say,
};
use std::{collections::BTreeSet, ops::Range, time::Duration};
use tokio_tungstenite::tungstenite::Message;

const SQUARE: Area = Area { x: 1, y: 1 };

async fn open(backstage: &Backstage, serving: &Serving, follow: Follow, is_lean: bool) -> Raw {
    let mut stream = Raw::open(serving).await;
    if is_lean {
        stream.send(Request::Lean).await;
    }
    stream.send(Request::Hello(backstage.hello(follow, None))).await;
    stream
}

fn certify(backstage: &Backstage, citizens: Range<u32>, verb: &Verb) {
    let stage = backstage.stage.lock();
    let tick = stage.newest();
    let actions = citizens.map(|citizen| stage.sign(citizen, tick.0, tick + 9, verb)).collect();
    drop(stage);
    *backstage.lane.lock() = Some(actions);
    backstage.advance();
}

struct Viewer {
    stream: Raw,
    follow: Follow,
    seen: Option<Seen>,
    /// Of the lean scenes that it was sent: whether they were whole, and whether they were thinned.
    lean_forms: BTreeSet<(bool, bool)>,
    scene_bytes: usize,
}

impl Viewer {
    async fn verify_next(&mut self, backstage: &Backstage) {
        let update = loop {
            match self.stream.reply().await {
                Some(Reply::Update(update)) => break update,
                reply => assert_eq!(reply, Some(Reply::Filler)),
            }
        };
        let around = update.surroundings.as_ref().unwrap();
        for scene in &around.scenes {
            self.scene_bytes += scene.bytes().len();
            if let SceneUpdate::LeanDelta(_) | SceneUpdate::LeanWhole(_) = scene {
                self.lean_forms.insert((scene.is_whole(), around.thinning > 0));
            }
        }
        let (now, before) = (Now::on_one_clock(0), self.seen.as_ref());
        let seen = Seen::verify(update, 0, now, before, self.follow, &backstage.founding, None);
        self.seen = Some(seen.unwrap());
    }
}

#[tokio::test]
async fn lean_scenes_go_to_those_who_ask_and_verify_while_a_crowd_grows_until_it_is_thinned() {
    let citizens = CROWD_MAX.count + 100;
    let (backstage, serving) = Backstage::serve(Stage::new(4, citizens, 0), Limits::default(), 2);
    let travel = Verb::Travel { area: SQUARE };
    certify(&backstage, 0..300, &travel);
    let (mut viewers, wishes) = (Vec::new(), [(2, true), (3, true), (4, false)]);
    let wishes = wishes.map(|(citizen, is_lean)| (Follow::Citizen(citizen), is_lean));
    for (follow, is_lean) in
        wishes.into_iter().chain([true, false].map(|it| (Follow::Area(SQUARE), it)))
    {
        let stream = open(&backstage, &serving, follow, is_lean).await;
        let (seen, lean_forms, scene_bytes) = Default::default();
        viewers.push(Viewer { stream, follow, seen, lean_forms, scene_bytes });
    }
    let away = Verb::Travel { area: Area { x: 9, y: 9 } };
    let deeds = [
        (0..200, &say("hello")),
        (100..300, &say("and again")),
        (300..citizens, &travel),
        (0..2_000, &say("what a crowd")),
        (3..4, &away),
        (3..4, &travel),
        (0..0, &travel),
    ];
    for (citizens, verb) in deeds {
        for viewer in &mut viewers {
            viewer.verify_next(&backstage).await;
        }
        certify(&backstage, citizens, verb);
    }
    assert_eq!(Vec::from_iter(viewers.iter().map(|it| it.lean_forms.len())), [3, 4, 0, 3, 0]);
    assert!(2 * viewers[0].scene_bytes < viewers[2].scene_bytes);
}

#[tokio::test]
async fn once_a_line_has_lost_a_packet_each_update_with_receipts_is_followed_by_a_filler() {
    let fillers = [Message::Pong(Default::default()), Message::binary(encode(&Reply::Filler))];
    for (is_lean, filler) in [false, true].into_iter().zip(fillers) {
        let (backstage, serving) = Backstage::serve(Stage::new(4, 4, 0), Limits::default(), 1);
        backstage.advance();
        let mut stream = open(&backstage, &serving, Follow::Citizen(0), is_lean).await;
        assert_eq!(stream.tick().await, Some(Tick(1)));

        let drop_all = [SockFilter::new(0x06, 0, 0, 0)];
        SockRef::from(stream.0.get_ref().get_ref()).attach_filter(&drop_all).unwrap();
        backstage.advance();
        while backstage.rounds.lock().last().is_none_or(|round| round.tick < Tick(2)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // The kernel may hand a packet to the filter a moment after the write.
        tokio::time::sleep(Duration::from_millis(100)).await;
        SockRef::from(stream.0.get_ref().get_ref()).detach_filter().unwrap();
        assert_eq!(stream.tick().await, Some(Tick(2)));

        // Each update is a `u`, and each filler an `f`. A pong ends the record.
        let mut record = String::new();
        for actors in [0..1, 1..2, 0..2, 0..0] {
            certify(&backstage, actors, &say("hello"));
            let (mut has_update, pong) = (false, Message::binary(encode(&Reply::Pong(7))));
            while let Some(message) =
                stream.0.next().await.map(Result::unwrap).filter(|it| *it != pong)
            {
                if message == filler {
                    record.push('f');
                } else if message.len() > 100 && !std::mem::replace(&mut has_update, true) {
                    record.push('u');
                    stream.send(Request::Ping(7)).await;
                }
            }
        }
        assert_eq!(record, "ufuufu");
    }
}

#[test]
fn a_client_plays_at_an_older_gateway_and_sends_fillers_only_after_one() {
    let mut stage = Stage::new(4, 4, 0);
    stage.advance(Vec::new());
    let (recent, now) = (stage.recent(Tick(1)), Now::on_one_clock(700));
    let config = Config::new(Follow::Citizen(0), Some(stage.key(0)), vec![0]);
    let mut client = Client::new(stage.founding.clone(), config, now);
    let Some(Command::Connect { link, .. }) = client.poll_command() else { panic!() };
    client.handle_connected(link, now);
    let requests = |client: &mut Client| {
        let frames = std::iter::from_fn(|| client.poll_command()).map(|command| match command {
            Command::Send { frame, .. } => frame,
            other => panic!("{other:?}"),
        });
        Vec::from_iter(frames)
    };
    let [lean, hello] = &requests(&mut client)[..] else { panic!() };
    assert_eq!(decode(lean), Ok(Request::Lean));
    let mut session = Session::new(stage.founding.clone());
    let status = session.handle_frame(hello, true, &recent, |_| Ok(())).unwrap();
    let Next::Send(update) = session.poll(&recent) else { panic!() };
    for reply in [Reply::Refusal(Refusal::new(None, Reason::Malformed)), status, update] {
        client.handle_frame(link, &encode(&reply), now);
    }
    let events = Vec::from_iter(std::iter::from_fn(|| client.poll_event()));
    assert!(events.iter().any(|event| matches!(event, Event::Tick(_))));
    assert!(!events.iter().any(|event| matches!(event, Event::Refused(_) | Event::Left { .. })));

    let fillers_after = |client: &mut Client, actions| {
        (0..actions).for_each(|_| drop(client.act(encode(&say("hello")).into(), now).unwrap()));
        requests(client).iter().filter(|frame| decode(frame) == Ok(Request::Filler)).count()
    };
    assert_eq!(fillers_after(&mut client, 2), 0);
    client.handle_frame(link, &encode(&Reply::Filler), now);
    assert_eq!([1, 10].map(|actions| fillers_after(&mut client, actions)), [1, 7]);
}
