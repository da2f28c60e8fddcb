//! A witness that has forgotten a hand-over, beside a successor whose key and address it does not know.

use bytes::Bytes;
use commonware_runtime::{Clock, Network, Runner, Sink, Stream, Supervisor, deterministic};
use hollowmere_network::{Channel, Inbox, Outbox, To, connect, envelope};
use hollowmere_protocol::{Epoch, Founding, Tick, encode, keys::WitnessKey};
use hollowmere_testing::TestCommittee;
use std::{net::SocketAddr, sync::Arc, time::Duration};

fn home(id: u8) -> SocketAddr {
    SocketAddr::from(([127, 0, 1, id], 1000))
}

/// Its list has the first founder alone.
fn start(
    context: &deterministic::Context,
    id: u8,
    founding: &Arc<Founding>,
    key: &WitnessKey,
) -> (Arc<dyn Outbox>, Inbox) {
    let (own, inbox) = (context.child("witness").with_attribute("id", id), Inbox::new(4));
    let list = [("witness-0".into(), home(0).into())].into();
    (connect(own, founding, key, home(id), list, Arc::new(inbox.clone())), inbox)
}

#[test]
fn a_successors_calls_teach_the_hand_overs_that_lead_to_it() {
    for count in [1, 3] {
        deterministic::Runner::default().start(|context| async move {
            let mut world = TestCommittee::of(4);
            let wiped = Arc::new(world.founding.fresh());
            (1..=count).for_each(|number| _ = world.hand_over(3, Tick(300 * number)));
            let (_founder, inbox) = start(&context, 0, &wiped, &world.keys[0]);
            let (successor, _) = start(&context, 3, &world.founding, &world.keys[3]);
            context.sleep(Duration::from_secs(5)).await;
            assert_eq!(wiped.committees.newest().epoch(), Epoch(count));
            successor.send(To::All, Channel::Votes, envelope::wrap(Epoch(count), "vote".into()));
            context.sleep(Duration::from_secs(1)).await;
            assert!(inbox.try_recv(Channel::Votes).is_some());
        });
    }
}

/// Calls as a card that nobody knows, and offers these bytes as the next hand-over.
async fn offer(context: &deterministic::Context, length: u16, bytes: Bytes) {
    let (mut sink, mut stream) = context.dial(home(0)).await.unwrap();
    sink.send([&[1, 9][..], &[0; 97]].concat()).await.unwrap();
    stream.recv(98).await.unwrap();
    let _ = sink.send([&length.to_le_bytes()[..], &bytes].concat()).await;
    context.sleep(Duration::from_millis(300)).await;
}

#[test]
fn a_stranger_teaches_only_what_a_quorum_has_signed() {
    deterministic::Runner::default().start(|context| async move {
        let mut world = TestCommittee::of(4);
        let wiped = Arc::new(world.founding.fresh());
        world.hand_over(3, Tick(300));
        let _founder = start(&context, 0, &wiped, &world.keys[0]);
        context.sleep(Duration::from_secs(1)).await;

        let honest = world.founding.committees.handovers_after(Epoch(0)).remove(0);
        let mut forged = honest.clone();
        forged.certificate.header.tick = forged.certificate.header.tick.next();
        let [honest, forged] = [honest, forged].map(|it| Bytes::from(encode(&it)));
        for length in [0, 1, forged.len() as u16, u16::MAX] {
            offer(&context, length, forged.clone()).await;
        }
        assert_eq!(wiped.committees.newest().epoch(), Epoch(0));
        offer(&context, honest.len() as u16, honest).await;
        assert_eq!(wiped.committees.newest().epoch(), Epoch(1));
    });
}
