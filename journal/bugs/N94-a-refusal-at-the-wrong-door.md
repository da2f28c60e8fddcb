# N94: the command line took one door's refusal for another's, and blamed the newcomer's network

**Fixed.**

**How it showed.** On a busy machine, "and the command line does not blame the newcomer's network for it" failed in two runs of four, after [N85](N85-tests-that-counted-on-luck.md) had given it a new world, whose first ticks come in a rush.
One door refused the join and the other lost it, yet the newcomer was told that no witness takes newcomers from its network. With the doors' traffic noted, it happened in 4 joins of 12.

**Cause.** When its own witness is silent or behind, the client sends a copy of each action to a second one. It reported that one's refusal too, and the join counted it against the own witness.

**Fix.** The Rust client reports `join_elsewhere` only from its own witness, as those in TypeScript and Python do.

**Cost.** None.

**Attack.** Only its author tried it, by repeating the case that showed it: 84 joins of 84 were told rightly.

**Tests.** "the command line does not take one door's refusal for that of another, which has fallen silent" in `web/test/joining.test.ts`. The test that first failed is unchanged.
