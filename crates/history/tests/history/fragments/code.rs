//! The erasure code and its proofs.

use bytes::Bytes;
use hollowmere_history::fragments::code::{Entries, Layout};
use hollowmere_protocol::{Tick, pledge::Code};
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

fn coded(code: Code, length: usize) -> (Bytes, Layout, Vec<Vec<u8>>) {
    let mut pack = vec![0; length];
    Xoshiro256PlusPlus::seed_from_u64(length as u64).fill_bytes(&mut pack);
    let (pack, all) = (Bytes::from(pack), Vec::from_iter(0..code.fragment_count()));
    let parts = [pack.slice(..length / 3), pack.slice(length / 3..)];
    let (layout, files) = Layout::encode(code, Tick(1)..=Tick(9), &parts, &all).unwrap();
    (pack, layout, files)
}

#[test]
fn any_quarter_of_the_seats_restore_a_pack_and_rebuild_any_fragment_and_one_fewer_cannot() {
    let mut chance = Xoshiro256PlusPlus::seed_from_u64(1);
    for (seats, length) in [(16, 1), (16, 262_144), (17, 1_700_001), (64, 2_100_000), (256, 9_999)]
    {
        let code = Code::for_seats(seats);
        let (pack, layout, files) = coded(code, length);
        let mut numbers = Vec::from_iter(0..code.fragment_count());
        for _ in 0..4 {
            let file = |&number: &u16| (number, Bytes::from(files[usize::from(number)].clone()));
            let mut entries = Entries::from_iter(numbers[..code.needed()].iter().map(file));
            assert_eq!(layout.restore(&entries).unwrap().concat()[..length], pack);
            let (lost, file) = file(&numbers[code.needed()]);
            assert_eq!(layout.rebuild(lost, &entries).unwrap(), file);
            entries.pop_first();
            assert_eq!(layout.restore(&entries), None);
            numbers.shuffle(&mut chance);
        }
    }
}

#[test]
fn a_block_proves_itself_only_in_its_own_place_and_with_every_bit_right() {
    let (_, layout, files) = coded(Code(4), 600_000);
    let entry = &files[9][layout.entry_bytes()..2 * layout.entry_bytes()];
    assert!(layout.proves(9, 1..2, entry));
    assert!(!layout.proves(9, 0..1, entry) && !layout.proves(8, 1..2, entry));
    assert!(!layout.proves(9, 5..6, entry) && !layout.proves(9 + 64, 1..2, entry));
    for at in [0].into_iter().chain(entry.len() - 500..entry.len()) {
        let mut spoilt = entry.to_vec();
        spoilt[at] ^= 1;
        assert!(!layout.proves(9, 1..2, &spoilt), "byte {at}");
    }
}
