//! No key signs against a certificate that it holds, whichever folders are lost or restored.

use hollowmere_lab::sim::{self, Judged};
use rayon::prelude::*;

#[test]
fn in_seeds_that_lose_folders_separately_no_key_signs_against_a_certificate() {
    (sim::FIRST_WITH_FOLDERS..sim::FIRST_WITH_FOLDERS + 50).into_par_iter().for_each(|seed| {
        assert!(sim::draw(seed).contains("Folders are lost separately"));
        let (_, Judged { report, failures, .. }) = sim::run_seed(seed).unwrap();
        assert!(failures.is_empty(), "seed {seed}: {failures:?}\n{report}");
    });
}
