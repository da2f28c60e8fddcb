# How a client knows that a tick is current

**Decision.** A tick that is over 4 s old by the client's clock passes for the present only with a quorum's signatures on a challenge that the client drew.
**Reason.** A certificate proves that a tick was the newest once. Second opinions prove nothing, since one cheat can name all the addresses that a new client knows.
Followers already had such a proof, so no witness and no byte had to change.
**Cost.** Nothing with a right clock in a healthy world. Otherwise one request and 43 Ed25519 checks every 5 s, and a library's lookup fails where it gave an old answer.

## The problem

Two faults had one cause. A new program was given an old tick if the four witnesses that it asked all gave one ([A6](bugs/A6-lookups-go-back-in-time.md)), and a client whose clock was ahead
said `catching_up` for ever ([N72](bugs/N72-a-clock-that-is-ahead.md)). Both clients see the same frames at the same readings of their clocks.

## Options

| | | |
| --- | --- | --- |
| Ask 22 witnesses, not 4 | 22 requests | An address is no identity: one cheat answers at 22 of them. |
| Go by the ticks' pace | free | Calls a client live that is kept 30 s behind. |
| Send an action, and time its receipt | one action | Sound, but a watcher has no key, and it spends the allowance. |
| **The followers' proof, when the clock doubts a tick** | 3.2 KB at 64 witnesses, by count | chosen |
| That proof before every program's first answer | one more round among the witnesses at each login | Not built. It would also cover a clock that is behind. |

N72's entry had said that no fix could rest on what is proved. That was wrong: it overlooked the followers' lease.

## Details that matter

- `hollowmere look` asks for no proof. It labels an answer that is over 2.4 s old with its tick and age, so that answer does not pass for the present. Demanding the proof was tried, and made `look` fail in a halt.
- A cheat among the 43 can sign a tick far in the future. So a proof only ever admits a tick, and never sets a floor, which one cheat could use to refuse every answer.
- A proof counts for 12 s. After a halt the world gains on the clock, and a proof that was kept would let a witness hold a client that far behind for good.
- A stream asks only while it does not gain on its clock, so the end of a halt does not bring every player's request at once.
- The proof decides `health` and what counts as current, and not when to change witness. A client whose clock is ahead still spends its budget of connections on doubt.

## What remains

A clock that is behind hides as much age as it is behind. Around a hand-over, a witness that hides it can use the old committee's proof for as long as a quorum of that committee still answers.
