# New worlds could be founded on rules that nothing guards

**Fixed for new worlds,** and narrowed for old ones. `found` refuses another game's native rules, since a module does their job and cannot toss a coin, loop or overflow. The bug was known from [the work on luck](../luck.md).

**How it showed.** With rules that go by a hash set's order, three of four witnesses agree on most tosses. That tick is certified, and a fixed build cannot replay it.

**Cause.** Nothing can make native code deterministic, and `found assemble` took a program's own rules by default.

**Fix.**

- `assemble`, `endorse` and `seal` refuse such a draft, so that an assembler with an older program gets no endorsement from this one.
- `amend` refuses a vote for such rules in a world that was founded on a module.
- A world that has them opens, runs and replays as before. Its witnesses execute each tick twice while the state names no module, so the cost ends by itself with the vote.
- `dev` still makes a world of native rules. Whoever keeps an old world needs that to try a build, and one person holds all its keys.

**Cost.** Twice the processor time for execution in those worlds, unless the operator passes `--execute-twice=false`. A native game that has founded no world yet must become a module.

**What remains.** Twice is not proof: by calculation about 1% of fair coin tosses still pass four witnesses unnoticed, where 12% did. `fickle_rules_get_no_signature_even_if_a_quorum_agrees_at_its_first_try` stays an expected failure.

**Tests.** In `examples/beacons/tests`: `a_new_world_is_founded_on_the_module_and_not_on_the_native_rules`, `an_operators_witness_executes_native_rules_twice_unless_it_is_told_not_to`, and the refused vote in `so_is_its_module_by_the_stock_program`. The first and the last were seen failing with the earlier programs. The second cannot start its witness with those, which lack the flag.
`a_world_of_native_rules_votes_their_module_in` covers the way out, which worked before too. No test counts the executions after that vote.
