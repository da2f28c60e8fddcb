//! Tests with a caller that writes on its streams what no honest one would.

use super::{link::Control, *};
use crate::{Inbox, URGENT_BYTES_MAX};
use hollowmere_protocol::{Epoch, Tick, encode};
use hollowmere_testing::{TestCommittee, net::home};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};

#[derive(Default)]
struct Sent(Mutex<Vec<Vec<u8>>>);

impl Wire for Sent {
    fn send(&self, Datagrams { to, bytes, each_bytes, .. }: Datagrams) {
        if [home(0), home(1)].contains(&to) {
            self.0.lock().extend(bytes.chunks(each_bytes).map(<[u8]>::to_vec));
        }
    }
}

/// Witness 0, and the holder of seat 3, who calls it.
struct Pair {
    ends: [(Links, Arc<Sent>); 2],
    inbox: Inbox,
    now: Instant,
    /// Datagrams of this length are lost.
    lost_bytes: Option<usize>,
}

impl Pair {
    fn new(world: &TestCommittee, known_to_witness: &Arc<Founding>) -> Self {
        Self::seeded(world, known_to_witness, 0)
    }

    fn seeded(world: &TestCommittee, known_to_witness: &Arc<Founding>, seed: u64) -> Self {
        let (inbox, now) = (Inbox::new(4), Instant::now());
        inbox.handle_chain_loaded();
        let end = |seat: usize, founding: &Arc<Founding>, inbox| {
            let setup = Setup {
                founding: founding.clone(),
                key: world.keys[seat].ed25519().clone(),
                addresses: [("witness-0".into(), home(0).into())].into(),
                versions: VERSIONS,
                build: String::new(),
                inbox: Arc::new(inbox),
            };
            let sent = Arc::<Sent>::default();
            (
                Links::new(
                    setup,
                    sent.clone(),
                    &mut StdRng::seed_from_u64(seed + seat as u64),
                    now,
                ),
                sent,
            )
        };
        let witness = end(0, known_to_witness, inbox.clone());
        Self {
            ends: [witness, end(3, &world.founding, Inbox::new(4))],
            inbox,
            now,
            lost_bytes: None,
        }
    }

    fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            for from in 0..2 {
                self.ends[from].0.poll(self.now);
                let sent = std::mem::take(&mut *self.ends[from].1.0.lock());
                for datagram in sent.into_iter().filter(|it| Some(it.len()) != self.lost_bytes) {
                    self.ends[1 - from].0.handle_datagram(home(from), None, &datagram, self.now);
                }
            }
        }
    }

    /// The caller's, as soon as it has one.
    fn link(&mut self) -> &mut Link {
        for _ in 0..10_000 {
            if let Some(&handle) = self.ends[1].0.table.find(Link::is_welcomed).first() {
                return &mut self.ends[1].0.table[handle];
            }
            self.run_ms(1);
        }
        panic!("the caller gets no link");
    }
}

#[test]
fn a_stranger_teaches_only_what_a_quorum_has_signed() {
    let mut world = TestCommittee::of(4);
    let wiped = Arc::new(world.founding.fresh());
    world.hand_over(3, Tick(300));
    let mut pair = Pair::new(&world, &wiped);
    let mut forged = world.founding.committees.handovers_after(Epoch(0)).remove(0);
    forged.certificate.header.tick = forged.certificate.header.tick.next();
    let offer = encode(&Control::Handover(Box::new(forged)));
    for length in [0, 1, offer.len(), u16::MAX.into()] {
        let (link, mut offer) = (pair.link(), offer.clone());
        offer.resize(length, 0);
        link.push(Class::Urgent, streams::frame(streams::CONTROL, offer.into()));
        // A second hello ends the call, ahead of the true hand-over.
        link.tell(&Control::Hello(Hello { process: 0, build: String::new() }));
        pair.run_ms(100);
        assert_eq!(wiped.committees.newest().epoch(), Epoch(0));
    }
    pair.run_ms(300);
    assert_eq!(wiped.committees.newest().epoch(), Epoch(1));
}

#[test]
fn a_flood_of_false_hand_overs_keeps_no_successor_from_teaching() {
    let mut world = TestCommittee::of(4);
    let wiped = Arc::new(world.founding.fresh());
    world.hand_over(3, Tick(300));
    let mut pair = Pair::new(&world, &wiped);
    let mut forged = world.founding.committees.handovers_after(Epoch(0)).remove(0);
    forged.certificate.header.tick = forged.certificate.header.tick.next();
    for stranger in (0..20).cycle().take(4_000) {
        // Just ahead of whatever the successor sends in the next millisecond.
        let (from, now) = ([198, 51, stranger, 1].into(), pair.now + Duration::from_millis(1));
        let _ = pair.ends[0].0.learn(forged.clone(), from, now);
        pair.run_ms(1);
    }
    assert_eq!(wiped.committees.newest().epoch(), Epoch(1));
}

#[test]
fn the_rate_of_calls_from_one_address_grows_with_the_committee() {
    let mut world = TestCommittee::of(4);
    let Pair { ends: [(mut witness, _), _], now, .. } = Pair::new(&world, &world.founding);
    let admitted = |witness: &mut Links| {
        (0..200).filter(|_| witness.callers.admits(home(1).ip(), true, now)).count()
    };
    assert_eq!(admitted(&mut witness), 28);
    world.add_seats(5, Tick(300));
    witness.poll(now);
    assert_eq!(admitted(&mut witness), 38);
}

#[test]
fn a_second_link_gets_a_key_no_more_room_for_unread_answers() {
    let world = TestCommittee::of(4);
    let mut pair = Pair::new(&world, &world.founding);
    // A stateless reset would end the first link.
    pair.lost_bytes = Some(21);
    for seed in 0..2 {
        let Pair { ends: [_, another_process], .. } = Pair::seeded(&world, &world.founding, seed);
        pair.ends[1] = another_process;
        pair.run_ms(3_000);
        let witness = &mut pair.ends[0].0;
        for _ in 0..20 {
            witness.handle_message(To::One(3), Channel::Asks, vec![0; 3 << 20].into(), pair.now);
        }
        pair.now += CHORES_EVERY;
        witness.poll(pair.now);
        let links = witness.table.find(Link::is_welcomed);
        let queued: usize = links.iter().map(|&it| witness.table[it].queued_bytes()).sum();
        assert!((28..=40).contains(&(queued >> 20)), "{} MiB wait", queued >> 20);
    }
}

#[test]
fn false_hand_overs_have_a_rate() {
    let mut world = TestCommittee::of(4);
    let wiped = Arc::new(world.founding.fresh());
    world.hand_over(3, Tick(300));
    let Pair { ends: [(mut witness, _), _], now, .. } = Pair::new(&world, &wiped);
    let honest = world.founding.committees.handovers_after(Epoch(0)).remove(0);
    let mut forged = honest.clone();
    forged.certificate.header.tick = forged.certificate.header.tick.next();
    for offer in [forged.clone(), forged, honest.clone()] {
        assert!(witness.learn(offer, home(1).ip(), now).is_err());
    }
    witness.learn(honest, home(1).ip(), now + Duration::from_millis(100)).unwrap();
}

#[test]
fn a_message_on_another_channels_stream_gets_neither_its_quota_nor_its_size() {
    let world = TestCommittee::of(4);
    let mut pair = Pair::new(&world, &world.founding);
    let mut is_heard = |class, bytes| {
        pair.link().push(class, streams::frame(Channel::Votes as u8, vec![0; bytes].into()));
        pair.run_ms(1_000);
        pair.inbox.try_recv(Channel::Votes).is_some()
    };
    assert!(!is_heard(Class::Batches, 1) && !is_heard(Class::Asks, 1));
    assert!(is_heard(Class::Urgent, URGENT_BYTES_MAX));
}

#[test]
fn a_seats_junk_panics_nowhere_and_is_never_anothers_word() {
    let (world, mut rng) = (TestCommittee::of(4), StdRng::seed_from_u64(1));
    let (mut pair, mut heard_count) = (Pair::new(&world, &world.founding), 0);
    let beacons = Twins::new(&world.founding.id(), world.keys[3].ed25519().clone(), 1);
    for _ in 0..2_000 {
        let (beacon, number) = (beacons.handle(None, moment(pair.now)).0, rng.random_range(0..2));
        let number = [0, u64::MAX][number];
        let mut bytes = encode(&match rng.random_range(0..8) {
            0 => Control::Hello(Hello { process: number, build: "\x1b".into() }),
            1 => Control::Unknown(Epoch(number)),
            2 | 3 => Control::Twin(Some(beacon)),
            4 => Control::Beacon(beacon),
            _ => Control::Restored(number),
        });
        bytes.truncate(rng.random_range(0..4 * bytes.len()));
        let kind = if rng.random() { streams::CONTROL } else { rng.random_range(0..9) };
        let class = Class::ALL[rng.random_range(0..10usize).saturating_sub(7)];
        pair.link().push(class, streams::frame(kind, bytes.into()));
        pair.run_ms(rng.random_range(0..100));
        for (from, message) in Channel::ALL.into_iter().filter_map(|it| pair.inbox.try_recv(it)) {
            assert!(from == 3 && !message.is_empty());
            heard_count += 1;
        }
    }
    assert!(heard_count > 100, "{heard_count}");
}
