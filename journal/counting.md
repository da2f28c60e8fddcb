# One switch for the counting of votes

**Decision.** A new world has the corrected counting in its first state. An older world gets it by itself, in the tick after its last seat has said in a pledge that its build has it.
Five bugs needed a change of what a tick computes, and the histories of 93ed34e and d66bea8a must still replay bit for bit. Old builds record a pledge exactly as new ones do,
so no build disagrees with another before the switch, and no seat has an old build after it. [docs/reference/counting.md](../docs/reference/counting.md) has the rules. The switch has since become the first of [the upgrades](upgrades.md).

## The options

They were weighed by reading. Only the chosen one was built.

| Option | Why it lost |
| --- | --- |
| Change the rules with no switch, as the shelved work did | `vectors/frozen/votes-d66bea8a` would not replay, and a removal in a rolling upgrade would split the vote. |
| A new version of the rules, by amendment | Versions are the game's, and other games have their own. Operators could also forget the vote, and with cold keys it costs a quorum of offline signatures. |
| A field in the founding record | It is hashed into the world id, so every released client would refuse every new world. The first state's root is already in the record, and no client computes it. |
| New verbs for the corrected votes | Old builds give them no receipt, so the first such vote splits the builds, whoever casts it. |
| A new action that says "upgraded" | The state cannot note it without splitting the builds. All seats would have to say it in one tick, or gossip an aggregate signature. |
| Switch on a quorum's word | The rest then diverge while they are alive and needed. With three of four upgraded and one of those restarting, no hash has a quorum. |
| A quorum's word, and a notice | The same halt comes later, and an old build cannot show its operator the notice. |
| No switch for new worlds either, only pledges | A founder who never starts would leave a new world with the bugs. |

## What it costs

- A dead or unwilling seat keeps an older world on the first counting until a quorum replaces or removes it. `status` names it. That removal is itself counted the old way, so `nominate --remove` then checks that those who stay are linked to the voter's witness. That check sees the moment of each vote only, and not the moment at which a cold ballot is cast.
- Followers and newcomers with an old build must upgrade before the last seat does.
- A pledge's nonce has 40 random bits where it had 64. An old build's nonce passes for the mark once in 16 million starts.
- Both countings stay in the code for ever. They differ in seven places, each of which asks `Counting`.
- The simulator's worlds keep the first counting, so that its recorded seeds mean what they meant. Trials of real processes have the corrected one.

Until the switch, an older world keeps the bugs. `an_older_world_has_no_fault_of_the_first_counting_while_it_upgrades` is expected to fail.

## What needed no switch

The fate of pledges, `--withdraw`, the seat that `cold sign` names, and the nominations of 0.1.0 in `status` were fixed in the commands and the gateway.

## The frozen history

`vectors/frozen/votes-d66bea8a` is 1,219 ticks of 16 witnesses of d66bea8a, driven by its own commands. It has a cold key, votes to share with pledges of the same numbers, an amendment, a rotation that takes
another candidate's name, a cold ballot that counts twice, a growth, a removal on two dead seats' votes that renumbers a voter, an amendment that a vote against adopts, and an adoption that keeps the hot key's vote to share.
