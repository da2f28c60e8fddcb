# Bugs in a game's rules, and things that happen by themselves

**Decision.** A call of the rules writes to an overlay, which is committed only if the call ends well. A panic, an overspent budget or a bad write drops it, and the action gets an outcome of the engine's.
Timers are a B+ tree in the engine's own pages, and run with migrations at the end of a tick, within a sixteenth of the cap.
**Why.** In a second game, one index out of bounds stopped all four witnesses, and a siege that was due in tick 32 was still open in tick 135 because nobody had acted.
No hash changes for a game that uses none of this. Budgets begin with the version that a game names.

## Telling the game's fault from the machine's

| Fault | What happens | Why |
| --- | --- | --- |
| A panic in the game's code | an outcome, in every version | no certified history holds one, since it stopped the witness |
| A panic in the engine under a ledger call | the witness stops, as before | a thread counts how deep it is in the engine, and a panic leaves the count raised |
| A damaged page, and then a panic on the `None` | the page is fetched, and the tick runs again | the ledger's health is looked at first |
| No memory, or no stack | the process aborts | Rust does not unwind for these |
| A flipped bit that makes the game panic | this witness's hash is not the quorum's, and it is repaired | as for any flipped bit. No test covers this very case |

We first planned to run a failed call twice and check its records against their hashes. That could only have stopped a witness which the quorum repairs anyway.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Ending a call that overspends | unwinding from the ledger | returning `None`: a loop such as `while ledger.entity(id).is_none()` would never end |
| A loop without the ledger | naming it | a deadline differs from witness to witness. WebAssembly with fuel would end it, and was not tried |
| A dropped write | fails the call, in strict versions | returning `bool` breaks games that use `set_entity` as an expression, and is easy to ignore |
| A failed settlement | its own outcome, and the actions' writes stay | undoing the actions means running the tick again, once for each settlement that fails |
| A refused join | no receipt | with no account to remember its number, it could get a receipt twice |
| New ids | one cursor, so creating actions run on one thread | hashed ids would fill every shard's arrays: about 900 MB, estimated |
| Listing an area | as the tick found it | a live list would make every move in the area conflict with every listing |
| Dice in a tick without actions | `is_seed_secret` is false | a signed seed would cost a signature for each overdue tick after a halt. The last tick's seed is public too |

The stock game is not strict. One trade may fill up to 400 waiting pools, which the trades that opened them paid for in earlier ticks, and a budget for each tick would fail that settlement.

## What it costs

160,000 actions of one unit, which is the cap for 4 cores, on 2 threads of a busy virtual AMD EPYC (load average 70 to 105), with no network: `cargo run --release -p hollowmere-rules --example failures`.

| Every action | ms, three runs |
| --- | --- |
| writes its citizen | 81, 75, 109 |
| and panics | 593, 612, 597; in a quieter minute 368, 335, 372 |
| and overspends | 555, 518, 545 |
| and creates an entity | 454, 435, 433 |
| and sets a timer | 145, 137, 138 |
| and writes one shared counter | 298, 355, 234 |

Unwinding costs several times a unit, but is spread over all threads. Creating and counting are serial. Timers that are set for very many different ticks each rewrite a page on one thread, which was not timed.
A surprise: `entity == Entity::default()` called `memcmp` on
empty slices, whose dangling pointers are slow in glibc's AVX-512 code. That was a third of the example's serial part.
