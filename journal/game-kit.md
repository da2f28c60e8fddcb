# A kit for other games

**Decision.** The TypeScript client takes a game's layouts as a value, and the stock game is one such value. The template is a project of two crates with a page and a bot. A replay exports Parquet.
**Why.** A second game, Marches, had needed a bundler trick, a keeper bot, polling and its own scripts for history. Layouts that are values give types without a generator.
Rules in a crate of their own cannot reach the engine's I/O, and their lints run in 9 s. Parquet carries its types, so no reader has to guess them.

## Marches, again

Rewritten on the template, it has no pins, keeper, polling or bundler trick, and its 146 lines of timer wheel, ids and rosters are gone. `.ci/outside` plays it in all three clients, and asserts that its page asks for no entity over HTTP.
The rewrite was made with the engine's source at hand, so it shows that the kit is enough, and not that the documents are. The guide gained what the first attempt had looked up in the source: the limits of an entity, the ranges of ids, `read_record` and how to serve a page.
It still cannot throw a robbed player back home, since a citizen moves only in its own actions.

Three unoptimised worlds at once on 3 cores kept halting, and their play took 105 s. One after another they take 51 s.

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
