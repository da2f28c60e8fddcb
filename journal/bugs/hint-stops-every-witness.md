# One verb stopped every witness, if a game's hint panicked on it

**Fixed.** Every call of the game that is given a player's or an operator's bytes now runs inside `in_rules`. No hash changes.

- **Found by** an independent test of execution, with a small game whose hints decode verbs as its `apply` does.
- **How it showed.** A citizen sent a verb of one byte. All four witnesses exited with 70, and did so again at each start. With the same slip in `describe`, `replay --export` died at that tick.
- **Cause.** Only calls with a ledger went through `Play::run`. `reads`, `may_settle`, `describe` and `check` were called bare, so their panics passed for the engine's. The hints were also asked about joins, changes of keys and votes, which `apply` never sees.
- **Fix.** `state/src/questions.rs` makes those four calls. After a panic a hint is the default, bytes are shown in hex, and parameters are refused. A hint counts as a running call, so `status` names one that loops.
- **Left unguarded on purpose:** `name`, `version_newest`, `strict_since` and `migrates`. They get no player's bytes. A stand-in answer would enter the state, and a fixed build would then replay history differently.
- **Cost.** Each hint notes its call, which is some 20 plain stores. That was not measured. A hint's panic is not logged, since the same slip in `apply` is.
- **Tests.** The three in `crates/state/tests/games/careless.rs`.
