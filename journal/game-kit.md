# A kit for other games

**Decision.** The TypeScript client takes a game's layouts as a value, and the stock game is one such value. The template is a project of two crates with a page and a bot. A replay exports Parquet.
**Why.** A second game, Marches, had needed a bundler trick, a keeper bot, polling and its own scripts for history. Layouts that are values give types without a generator.
Rules in a crate of their own cannot reach the engine's I/O, and their lints run in 9 s. Parquet carries its types, so no reader has to guess them.

## Marches, again

Rewritten on the template, it has no pins, keeper, polling or bundler trick, and its 146 lines of timer wheel, ids and rosters are gone. `.ci/outside` plays it in all three clients, and asserts that its page asks for no entity over HTTP.
The rewrite was made with the engine's source at hand, so it shows that the kit is enough, and not that the documents are. The guide gained what the first attempt had looked up in the source: the limits of an entity, the ranges of ids, `read_record` and how to serve a page.
It still cannot throw a robbed player back home, since a citizen moves only in its own actions.

Three unoptimised worlds at once on 3 cores kept halting, and their play took 105 s. One after another they take 51 s.

## From the documents alone

A model that had not seen the engine or the port above rewrote Marches once more, from the first attempt's source, the template and the user documents of d66bea8a. It opened no source of the engine. It read the rustdoc of `hollowmere-game` once, and two `--help` texts.
The project took the engine from a local Git URL with no lock file, and 30 crates resolved to newer versions than ours. The first build took 12 minutes on 2 busy cores, with the upper crates at `opt-level = 1`.

The rules came to 369 lines and the page to 83, with no pins, keeper, polling or bundler trick. The rules had two compile errors, and the page and the Python bot ran as first written.
Under `dev`, two players in Chromium shared a guild's chat, took a fort by sealed bid and taxed a caravan. In those 18 s their pages made one HTTP request, a lookup of the fort. The bot's siege was due in tick 49 and ended in tick 49.
An amendment migrated all 47 players in its first tick. DuckDB 2.0 and pandas 3.1 read the same 120, 66 and 197 rows from the export.

| The documents were | About | Learnt from |
| --- | --- | --- |
| wrong | `signer().is_owner`: `signer` returns an `Option` | the compiler |
| wrong | the table of ids, which left out slots that are added by vote. The raider would never have robbed those citizens, and no test would have shown it | rustdoc |
| wrong | "every call": `reads` and `may_settle` were missing, and how to ask for `settle` | rustdoc |
| unclear | a write that moves another citizen. It got a receipt for success, and no trace | running it |
| unclear | who is "visible" to `in_area`, and that a citizen cannot be deleted | rustdoc |
| silent | the version that `migrate` is given, and how to read signatures from outside the clone | the compiler |
| silent | whether `create` uses an id again, and that a lapsed citizen's id passes to a newcomer | rustdoc |
| silent | a verb's size, and the allowance | `docs/protocol.md` |
| silent | how to vote under `dev`, its world's size, `--game-params`, and that `--bots` gives another game idle citizens | a guess, and `--help` |
| silent | `b.encode`, Python's `fate.outcome` and the world's sizes in the clients | the first attempt |
| silent | that an export needs the game's own program, and how it shows joins and the engine's outcomes | running it |

All of these are in the documents now. `dev` also said that witnesses must "reach each other" when the rules had stopped them.

## The first attempt's ten bugs

| Bug | Test |
| --- | --- |
| Nondeterministic rules were certified | `a_coin_toss_halts_the_world_until_the_build_is_fixed_and_its_history_replays`, in `examples/beacons/tests/unstable.rs` |
| An outside game did not compile; nor did a copy of the example | `.ci/outside build` |
| A loop looked like a network fault | `an_action_that_does_not_end_is_named_and_does_not_hold_up_a_stop` |
| `dev` hung after an edit; a panic did not name its action | `a_panic_fails_one_action_and_dev_names_it_and_says_when_edited_rules_do_not_fit` |
| The npm client misreported another game | `what cannot be followed is refused at once, and another game before a citizen is made` |
| Dropped writes left no trace | `a_bad_write_is_named_and_from_the_strict_version_on_fails_its_action`, `a_write_that_would_move_another_citizen_is_named` |
| Following a book never failed | `a_player_stops_if_what_it_follows_is_not_in_the_world`, `an id that could become a slot is not followed while it is none`, `test_what_cannot_be_followed_is_refused_at_once` |
| A closed pipe caused a panic | `a_command_whose_reader_has_gone_finishes_its_work_and_keeps_its_status` |

The rewrite found that moving another citizen still left no trace. That is now logged and does not fail the call, so no history changes. Only strict calls are checked, which keeps it off the stock game's path.

## The export

JSON lines and CSV were not built. Their readers infer types, and a column of hex can look like numbers, while the fields of a verb differ from row to row. So described values are JSON text in a typed column.
The `parquet` crate is used without Arrow, which adds six crates. Version 60 would have brought a second `zstd`.

A trial's history had 196 ticks, 1,573,378 receipts and 500,000 entities, in an archive of 222 MB. The runs alternated on 3 cores of a busy AMD EPYC, with the upper crates at `opt-level = 1`.

| | Seconds | Processor seconds | Peak MB |
| --- | --- | --- | --- |
| `replay` | 7.1, 6.9, 7.0 | 19, 17, 18 | 457 |
| with `--export` | 23.6, 26.6, 25.8 | 48, 53, 52 | 636 |

The actions take 102 MB, and the 1,744,684 rows of entities 194 MB. DuckDB 2.0 gives an hourly price in 0.3 s, and pandas 3.1 reads all actions in 4 s.
Rows are made on all cores, but compressed on the thread that executes. That is the first thing to move if an export must be faster.
Pages are left out: the stock game's are mostly noise from the founding, at 1 to 4 kB for each change.
