//! Our lanes against the BLAKE3 library.

use super::Script;
use hollowmere_protocol::Domain;

/// Each input has an allocation of its own, so that a sanitizer sees any read beyond it.
pub fn lanes(mut script: Script) {
    let mut inputs = Vec::new();
    while !script.is_over() && inputs.len() < 100 {
        let bound = *script.pick(&[70, 300, 2_100, 20_000]);
        let mut input = vec![0; script.below(bound)];
        Domain::PAGE.hasher().update(script.take(2)).finalize_xof().fill(&mut input);
        inputs.push(input);
    }
    let inputs = Vec::from_iter(inputs.iter().map(Vec::as_slice));
    let alone = Vec::from_iter(inputs.iter().map(|input| Domain::ENTITY.hash(input)));
    for together in Domain::ENTITY.hash_each_in_every_way(&inputs) {
        assert_eq!(together, alone);
    }
}
