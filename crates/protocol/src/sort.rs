//! Puts a tick's actions in order. All of a tick waits for this.
//!
//! The actions lie all over memory, so each is visited only twice: once in the order in which they lie,
//! for a key to sort by, and once to copy it, in a loop whose cache misses can overlap.

use crate::{
    Action, ActionBody, Shares, Spread, Tick,
    cache::prefetch,
    keys::{PublicKey, Signature},
};
use bytes::Bytes;

/// Fewer actions are not worth waking a thread.
const SHARE_ACTIONS: usize = 2048;
/// So many actions share a buffer of verbs, and are still in the cache when they get their slices of it.
const COPIED_AT_ONCE: usize = 512;
/// How many actions ahead a verb is asked for. Its action is asked for twice as early.
const AHEAD: usize = 12;

/// An action after its [`owner`] and its sequence number, in which copies of one body agree.
type Keyed<'a> = (u64, u64, &'a Action);

/// The first two fields, as a number that sorts as they do.
fn owner(action: &Action) -> u64 {
    u64::from(u32::from_be_bytes(action.world)) << 32 | u64::from(action.citizen)
}

/// Each body once, with its lowest signature. The copies keep no batch's buffer alive.
pub fn distinct(threads: &impl Spread, lists: &[&[Action]]) -> Vec<Action> {
    let count = lists.iter().map(|list| list.len()).sum();
    let blanks = || Vec::from_iter(std::iter::repeat_with(blank).take(count));
    let sort = || sorted_shares(threads, lists);
    let (shares, mut sorted) =
        if count < 2 * SHARE_ACTIONS { (sort(), blanks()) } else { threads.join(sort, blanks) };
    sorted.truncate(shares.iter().map(Vec::len).sum());
    let mut rest = &mut sorted[..];
    let places = shares.iter().map(|it| rest.split_off_mut(..it.len()).expect("all have room"));
    threads.map(shares.iter().zip(places).collect(), |(share, place)| copy(share, place));
    sorted
}

fn sorted_shares<'a>(threads: &impl Spread, lists: &[&'a [Action]]) -> Vec<Vec<Keyed<'a>>> {
    let keyed = |_, action: &'a Action| Some((owner(action), action.sequence, action));
    let dealt = Shares::deal(threads, lists, SHARE_ACTIONS, owner, keyed);
    threads.map(dealt.numbers(), |number| {
        let mut share = dealt.gather(number);
        share.sort_unstable_by_key(|it| it.0);
        share.chunk_by_mut(|a, b| a.0 == b.0).for_each(<[_]>::sort_unstable);
        share.dedup_by(|b, a| (a.0, a.1) == (b.0, b.1) && a.2.body == b.2.body);
        share
    })
}

fn copy(share: &[Keyed], place: &mut [Action]) {
    let actions = |from: usize| share.iter().skip(from).map(|it| it.2);
    let mut actions_ahead = actions(2 * AHEAD).map(prefetch);
    let mut verbs_ahead = actions(AHEAD).map(|action| prefetch(&action.verb[..]));
    let mut verbs = Vec::new();
    for (few, copies) in share.chunks(COPIED_AT_ONCE).zip(place.chunks_mut(COPIED_AT_ONCE)) {
        verbs.clear();
        for ((.., Action { body, signature }), copy) in few.iter().zip(&mut *copies) {
            actions_ahead.next();
            verbs_ahead.next();
            *copy =
                Action { body: ActionBody { verb: Bytes::new(), ..*body }, signature: *signature };
            verbs.extend_from_slice(&body.verb);
        }
        // Sharing a buffer is an atomic step, which in the loop above would make the misses take turns.
        let mut verbs = Bytes::copy_from_slice(&verbs);
        for ((.., action), copy) in few.iter().zip(copies) {
            copy.body.verb = verbs.split_to(action.verb.len());
        }
    }
    // A citizen's actions go by key before they go by number.
    for own in place.chunk_by_mut(|a, b| owner(a) == owner(b)) {
        if own[1..].iter().any(|action| action.key != own[0].key) {
            own.sort_unstable();
        }
    }
}

fn blank() -> Action {
    let (key, verb) = (PublicKey([0; 32]), Bytes::new());
    let body = ActionBody { world: [0; 4], citizen: 0, key, sequence: 0, expiry: Tick(0), verb };
    Action { body, signature: Signature([0; 64]) }
}
