# Ticks as types, and a committee for each tick

**Decision.** `Tick`, `View` and `Epoch` are distinct types, and counts of them are plain `u64`. Keys, names and the line of leaders
belong to a `Committee`, which is asked for by tick: `founding.committees.at(tick)`. Every header names its epoch, and all three verifiers refuse one that they do not know.
**Reason.** Seats are to change hands. A verifier must then use the keys of the tick in question, and a gateway must not be able to hide
a hand-over by serving certificates that leave the changed seats out. The header had to break before any world ships.

## The types (`8eb87db`)

All three were `u64`, as were counts of ticks. One macro, `ordinal!`, gives each what a place in a sequence has: a place plus a count is a place, and two places
differ by a count. There is no comparison with a bare number, no multiplication, and no `Deref`. Bytes and JSON are those of the number, and the vectors did not change.

- The compiler found no bug. It did find that some thirty constants and fields typed as `Tick` were counts, such as `LIFE_TICKS`.
- `saturating_sub` had been used both for "so many ticks earlier" and for "how many ticks between". The second is now `since`.
- A range of newtypes cannot be iterated on stable Rust, hence `through` and `until`. `Range<Tick>` still serves for `contains`.
- A type for counts too was left out. Counts are multiplied by lengths, work and times everywhere, so nearly every use would unwrap it.
- `rules` keeps plain numbers, since it does arithmetic on time throughout and knows no other sequence.

## The committee (`4f2c568`, `07b943f`)

| What | Belongs to | Why |
| --- | --- | --- |
| keys, names, the line of leaders, the epoch | `Committee` | They change with a hand-over. |
| the number of seats, and so the quorum and the width of a bitmap | the world | A hand-over gives a seat to a new card, and adds or removes none. `Founding::quorum` only asks the committee. |
| which committee has a tick | `Committees` | So far the founding committee has them all. |

Certificates and attestations are checked against `at(tick)`. An instance of `ordering` is given one committee, and takes from it the engine's
epoch and participants, the keys of batches and tickets, and the line. Links and reports belong to no tick, and use `newest()`.

`Committees` hangs on `Founding`, which some fifty structs already hold. The other way was to pass it beside `Founding` to everything that verifies.
That is more explicit, but it is a second argument through the client, history, state and the witness, and we did not build it.

## What hand-overs must still do

- `Committees` must grow while it is shared, and `at` must be able to say that it does not know. The simulator gives all its nodes one `Founding`, and would need one each.
- Execution copies the epoch from the header before. It must come from certified state.
- Batches and tickets do not name their epoch. Views begin again with each epoch, so a ticket of an earlier one would be valid, and known in advance.
- Nothing stops a cut at an epoch's last tick, and nothing starts a second instance of `ordering`.

## What broke

The epoch adds 8 bytes to each record. A test of history flipped byte 5,000 of a segment and expected it to lie in tick 4, which it no longer did.
We had run the vectors and not that crate's tests, and found it only in the next whole run.
