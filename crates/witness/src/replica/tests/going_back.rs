//! A quorum has gone back to builds that do not know the switch of counting.

use super::*;
use hollowmere_governance::counting::Counting;

#[test]
fn a_replica_follows_old_builds_past_the_switch_of_counting() {
    let mut story = Story::voting();
    let Town { executor, world, header, committee, .. } = &story.town;
    let (words, none) = (Inputs::new(committee.upgrade_words(0)), Inputs::of([]));
    let switched = executor.execute(world, header, &words).unwrap();
    assert!(Counting::of(&switched.world).is_corrected());
    let first = switched.unswitched.unwrap();
    let second = executor.execute(&first.world, &first.header, &none).unwrap();
    for (inputs, header) in [(words, first.header), (none, second.header)] {
        let certified = story.town.committee.certify(header);
        let tick = CertifiedInputs { certified, inputs: inputs.into() };
        story.replica.handle_event(Event::Fetched { tick, is_in_history: false }, story.now);
    }
    story.poll();
    // The first job executes the second tick on the switched state.
    story.execute();
    assert_eq!(story.replica.status.divergences, 0);
    story.execute();
    let written = story.written();
    assert_eq!(
        Vec::from_iter(written.iter().map(|it| (it.certified.header, Counting::of(&it.world)))),
        [(first.header, Counting::First), (second.header, Counting::First)]
    );
}
