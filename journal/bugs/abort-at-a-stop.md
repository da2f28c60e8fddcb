# A stop soon after a start aborted the witness

**Fixed.** Every program ends through one function that calls `_exit`, because the C library's `exit` runs destructors under threads that still work. A node keeps SIGTERM and SIGINT blocked and pending, so that no moment has the default action and none loses the signal. A tester (model) found it.

**How it showed.** 7 of 65 stops in the first 20 ms after the admin port answered ended with SIGABRT. AWS-LC's destructor had locked its generators, and the thread `links` then asked for random bytes.

| Also | Fix |
| --- | --- |
| A signal before the node served killed it, with status 143. | The first line of `main` blocks both signals. A thread polls a `signalfd`, and ends the process at once while there is nothing to wind down. |
| A signal just before a start afresh was taken by a handler, and lost with the old program. | Nobody reads the `signalfd`. A pending signal and the mask outlast `exec`. A flag that is checked before `exec` would still miss a handler that has not run yet. |
| A stop could end the process with 0 while a panic's hook still wrote its note. | The first thread that fails claims the status. Any other exit waits for it, for 10 s at most. |

1,200 stops of witnesses and followers at random moments after `main` began, most within 0.1 s of a start or of the admin port's first answer, all ended with 0.

Joining the threads was no option: the rules may loop, and a disk may hang.

**Cost.** `hollowmere::main` no longer returns, so a game's own `main` runs no destructors after it. A signal that comes while the loader still runs, before `main`, kills the process as it does any other.

**Tests.** Both in `tests/disks/stops.rs` fail with the program of 0.2.0, by the signal itself. The tester's script shows the abort. `a_stop_that_comes_while_a_bug_is_noted_hides_neither_the_note_nor_the_status` fails if an exit does not wait.
