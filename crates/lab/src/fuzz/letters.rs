//! Sealed letters, which any citizen may post and no rule can look into.

use super::Script;
use hollowmere_letters::{Address, open, seal};
use hollowmere_protocol::{
    Hash,
    keys::{PublicKey, SecretKey},
};

pub fn letters(mut script: Script) {
    let is_honest = script.is_over();
    let (seed, address) = ([7; 32], Address { world: Hash::EMPTY, from: 1, to: 2 });
    let own = SecretKey::from_seed(&seed).public();
    // The recipient chooses the keys, and the writer the text.
    let mut readers = vec![own; script.byte() as usize % 40];
    readers.iter_mut().for_each(|PublicKey(key)| script.overwrite(key));
    readers.push(own);
    let text =
        String::from_utf8_lossy(&script.spoil("Meet me\nat the café".as_bytes())).into_owned();
    let Ok(sealed) = seal(address, &readers, &text) else { return assert!(!is_honest) };
    assert_eq!(open(address, &seed, &sealed).as_ref(), Some(&text));
    assert!(text.chars().all(|it| it == '\n' || !it.is_control()), "it could steer a terminal");

    let (posted, from) = (script.spoil(&sealed), address.from ^ script.number() as u32);
    let is_true = posted == sealed && from == address.from;
    assert_eq!(open(Address { from, ..address }, &seed, &posted).is_some(), is_true);
    assert_eq!(open(address, &[8; 32], &posted), None);
}
