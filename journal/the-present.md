# How a client knows that a tick is current

**Decision.** A tick passes for the present only with a quorum's signatures on a challenge that the client drew. The client counts on from that proof, and after 12 s its wall clock must agree too.
**Reason.** A certificate proves that a tick was the newest once, and a clock can be wrong either way. Second opinions prove nothing, since one cheat can name all the addresses that a new client knows.
Followers already had such a proof, so no byte had to change.
**Cost.** One request and 43 Ed25519 checks when a program starts. With a clock that is ahead it needs that every 5 s, and a library's lookup fails where it gave an old answer.

## The problem

Two faults had one cause. A new program was given an old tick if the four witnesses that it asked all gave one ([A6](bugs/A6-lookups-go-back-in-time.md)), and a client whose clock was ahead
said `catching_up` for ever ([N72](bugs/N72-a-clock-that-is-ahead.md)). Both clients see the same frames at the same readings of their clocks.

## Options

| | | |
| --- | --- | --- |
| Ask 22 witnesses, not 4 | 22 requests | An address is no identity: one cheat answers at 22 of them. |
| Go by the ticks' pace | free | Calls a client live that is kept 30 s behind. |
| Send an action, and time its receipt | one action | Sound, but a watcher has no key, and it spends the allowance. |
| The followers' proof, when the clock doubts a tick | 3.2 KB at 64 witnesses, by count | Built first. A clock that is behind doubts nothing, and hid as much age as it was behind. |
| **That proof before every program's first answer** | one more round among the witnesses at each login, which all who wait share | chosen |

N72's entry had said that no fix could rest on what is proved. That was wrong: it overlooked the followers' lease.

## Details that matter

- `hollowmere look` asks for a proof for 3 s, and labels an answer that is old or unproved with its tick. Demanding the proof was tried, and made `look` fail in a halt.
- A witness may give ticks and no proof, so each client goes on to others. The first Python version did not, and waited for ever.
- A cheat among the 43 can sign a tick far in the future. So a proof only ever admits a tick, and never sets a floor, which one cheat could use to refuse every answer.
- A proof overrules the wall clock for 12 s. After a halt the world gains on the clock, and a proof that was kept would let a witness hold a client that far behind for good.
- A stream asks only while it does not gain on its clock, so the end of a halt does not bring every player's request at once.
- The proof decides `health` and what counts as current, and not when to change witness. A client whose clock is ahead still spends its budget of connections on doubt.

## A hidden hand-over

An old committee's members answer with the newest tick that they know, so its proof seldom understated the present. But the leaver, 21 cheats and 21 honest members who lag at the old committee's last tick are a quorum,
while the other 21, the newcomer and the cheats certify on. Now a witness that has signed its committee's last tick signs no more challenges for that committee. Once that tick is certified, 22 honest members refuse, and no proof can be made.
A client that knew the hand-over refused such a proof anyway, so nothing is lost.

## What remains

A tick passes for 4 s after its boundary, since every answer takes time to arrive. Whoever holds 43 keys of a past committee can prove any present to a client that knows no later one, just as it can certify any tick.
Rust's `Client` has no I/O, and goes by the clock unless its caller undertakes to fetch proofs with `require_proof`. `Player`, `Bot` and the command line do.
