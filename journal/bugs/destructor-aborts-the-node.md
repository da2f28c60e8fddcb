# A game's destructor that panics while its call is undone aborts every witness

**Open,** but no longer silent. An independent test of games' panics showed it on real processes.

**How it shows.** A game kept coins in a value whose `Drop` asserted that they were paid in. A verb overspent its budget while that value lived, and all four witnesses died of SIGABRT, again at each start.
The log named no tick, action or line.

**Cause.** The engine undoes a call by unwinding, and Rust aborts if a destructor panics meanwhile. The hooks hushed that panic like any other of the game's.

**What was done.** The hook now names the tick, the action and the destructor's line. That costs one comparison for each panic.

**Why the abort stays.** Rust gives no way to catch it. A hook that parks the thread for good would let one player leak a thread with each action, and the tick's borrowed state with it.
Only rules in another process or a sandbox would help, as against a stack overflow. Neither was built.

**Tests.** `an_abort_by_a_destructor_names_the_action_and_the_line`, in `crates/state/tests/games/destructors.rs`. `a_destructor_that_panics_while_its_call_is_undone_stops_nothing` is expected to fail.
