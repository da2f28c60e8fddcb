# Wrong answers that were only suspected

Independent tests of d66bea8a left leads that they had read in the code or seen once, and older entries admitted residues. This is what became of each.
"Read" means that the code was read again, and nothing was run.

## Fixed

| Suspicion | Entry |
| --- | --- |
| An empty world id turns Python's check off | [a slip makes liars](bugs/a-slip-makes-liars.md) |
| An unreadable chain is taken for none | [unreadable chain](bugs/unreadable-chain-taken-for-none.md) |
| `rejoin` accepts a lapsed citizen | [lapsed rejoin](bugs/rejoin-as-a-lapsed-citizen.md) |
| `walkTo` takes an expired move for no way | [no way](bugs/no-way-after-an-expired-move.md) |
| Rust's `Player` keeps URLs by seat number | [forgotten witness](bugs/player-forgets-a-newcomer.md) |
| A sentry refuses a join that applies | [one request ends another](bugs/one-request-ends-another.md) |
| An index claims ticks that it did not search | [unsearched ticks](bugs/index-claimed-unsearched-ticks.md) |
| A retired witness gives no shared tick | [shared history](bugs/shared-history-needed-a-state.md) |
| `cold submit` passes a withdrawal for cast, and a witness named `add` hides that word | [withdrawal by name](bugs/withdrawal-by-name.md) |
| A rotation drops the vote on sharing | [votes on sharing](bugs/votes-on-sharing-lose-their-owner.md) |
| A seat's applied action is proved displaced | [shared numbers](bugs/applied-pledge-proved-displaced.md) |
| A pause of a gateway lets its turns lapse | [lapsed turns](bugs/pause-lets-turns-lapse.md) |
| Limits follow a new number of seats only at the next start | [limits](bugs/gateway-limits-after-growth.md), [sockets](bugs/sockets-after-growth.md) |
| Four sentences of `status`, `doctor` and `nominate` | [small false words](bugs/operators-small-false-words.md) |
| A false "no state hash has a quorum" | [lost parent](bugs/dispute-over-a-lost-parent.md) |
| A review of rules that rarely differ names an innocent action | [innocent action](bugs/innocent-action-named.md) |
| Below 16 seats, `status` gives shared history too little slack | [slack](bugs/slack-below-sixteen-seats.md) |
| `replay` says that a busy witness "gives no certified tick" | [silent source](bugs/silent-source-called-wrong.md) |
| Two `nominate --add` of one seat at once mix their groups | [half a ballot](bugs/half-a-ballot.md) |
| A replay from one archive fails at the end of a coded chapter | It ends before that chapter's end: `a_replay_from_one_seats_archive_ends_with_its_last_whole_tick` |

## No wrong answer (read)

| Suspicion | Why not |
| --- | --- |
| A game's outcome that begins with `0xfe` passes for the engine's | Under strict rules it is `broken_limit`. Earlier versions must replay as they were |
| `Entity::default()` leaves the entity's pages | Every witness computes and proves the same. The manual said more than the engine does, and was corrected |
| A bare `claim` or `equip` from a second device takes the next quest or piece | The receipt is true, and the verbs cannot change. `finish` and `swap` name what they mean |
| One door that loses joins hides the others' refusals | The client says that the join expired, which it has proved |
| An outdated `act` exits with 1 after a success | It says that the action applied, and that it cannot read the outcome |
| A rightful key that has never acted is refused | The refusal says that the id may have changed hands. No record can tell the two cases apart |
| After an interrupted `replace-key`, the file's `secret` is the dead key | The file has the live key too, and the next `act` finishes the change |
| A client in line learns no fates | They come late, with its next place |
| A node that was just cut off looks current to its operator for 2 s | `/status` and `/metrics` give the node's own phase and tick, which are true. No node can tell a cut from a late packet sooner. `/ready`, which claims the present, waits for a quorum |

## True, and beyond any client

The [threat model](../docs/internals/threat-model.md) states these.

| Residue | Why it stays |
| --- | --- |
| `halted` in a running world, if every witness in reach is cut off, starting or lying | Silence has no proof |
| Indexes leave an action out of a citizen's past | It would take a proof for every tick |
| Stream version 1 shows a record up to 15 ticks late | Only released clients speak it |
| Rust's bare `Client` trusts its clock and keeps no chain | It has no network or disk. `Player` does both |
| Two runs on one key draw the same number once in 10^12 | They share nothing but the key |
| Clearing a site's data deletes its keys | A page has no other storage |

## Open

| Suspicion | State |
| --- | --- |
| After a fork, a downloading node serves the other branch for a while | Shown by a test. [No node can prevent it](unseen-restores.md#downloads-after-a-fork) |
