# Handles, mute lists and letters

**Decision.** Version 5 of the rules keeps handles in a hash table of entities, and lists and letters in five pages of the citizen. A handle travels inside the name's text, the new verbs have only old outcomes, and a letter is encrypted to its recipient's owner keys.
**Reason.** One script posted 1,477 scam lines in 30 s under real players' names, and nobody could find a friend who was out of sight. The engine was not to change, and clients of 6df7ebea stop at any byte that they cannot read.
**Result.** No full tick of a new verb takes more processor time than one of walks, and the usual mix takes as long as before. [docs/reference/social.md](../docs/reference/social.md) is the specification.

The options in these tables were argued, and only the last of each was built.

## Showing a handle

| Option | Why not |
| --- | --- |
| A fifth sight, or a field after the name | The engine has four sights, and an old client that meets unknown bytes in a neighbour ends as outdated |
| Only in the state, looked up for each speaker | In a crowd that is hundreds of proofs a tick for each page, just when a spammer is at work |
| **After the name, behind a tab** | An old client shows `Ada @ada`, and an old bot that compares names no longer matches. A join cannot hold a tab, so none can forge the mark |

A new outcome would likewise end an old bot that shares its citizen with a new page. So a taken handle is `plot_taken`, and the libraries translate. That is the ugliest part, and shows in the JSON of the API and in exports.

## Look-alikes

Unicode's table of confusables changes with each release, has thousands of rows, and would have to be the same in a module and three clients for ever. So handles are ASCII, and names stay free for all other scripts.
Mapping `rn` to `m` depends on the order of replacements, since `r_n` becomes `rn`. Mapping `m` to `rn` takes one pass over single characters.
Handles cannot be changed or given up. That needs no rule for how long an old one stays blocked, and lets lists name ids for good. A swarm can squat.

## The directory

| Option | Why not |
| --- | --- |
| Pages of one entity | Each proof would carry 4,096 page hashes, and all claims would run on one thread |
| A tree made with `create` | Its ids collide with the market's, and a lookup would take several proofs |
| **65,536 fixed ids below the slots that votes can add** | The market must step over them. Two proofs find a handle, and one shows that it is free |

Entries hold a 64-bit mark in place of the handle, so a claim compares 341 numbers at most and works out one look.

## Whose key reads a letter

| Option | Why not |
| --- | --- |
| One published key for letters | Each further device needs its secret, so it must be wrapped, shared and rotated after each revocation. A command that forgot to rotate would leave a thief reading on |
| One sealed box for each key | Several actions for one letter, of which some may expire |
| **One secret, wrapped for each owner key in the letter itself** | 16 bytes of the 256 for each key, and a new device cannot read old letters. Nothing is set up, and a revocation works at once |

The rules see only opaque bytes, so a better format needs no vote. We first took `chacha20poly1305` from RustCrypto. It switched on features of `chacha20`, under `rand` and so under the whole engine. AWS-LC was shipped already.

## Floods of letters

A plain ring lets any stranger erase all unread letters. Refusing letters when a box is full lets that stranger block it instead, and refusing those of muted citizens would make a list change an outcome.
A box for friends and one for strangers would make each letter read two pages, of which a hint can name only one, so a flood could make a tick wait for the disk. So each of four mailboxes lists its own friends, and favours them when it makes room.

## Prices

`modules social 4`, an example of the sandbox: ticks of 104,000 units in memory, as a module on 4 threads, with the fullest lists and mailboxes. Each figure is the slowest such tick's processor time in ms, in three runs on a machine with a load of 180 to 300.

| Verb | Price | Runs |
| --- | --- | --- |
| walks, for comparison | 1 | 540, 512, 505 |
| speech, for comparison | 5 | 278, 289, 330 |
| claim_handle | 8 | 290, 293, 291 |
| mute, 62 ids | 8 | 427, 482, 475 |
| subscribe | 8 | 392, 408, 440 |
| befriend | 8 | 219, 209, 204 |
| letter, pushing three out | 8 | 471, 430, 494 |
| letter, all to one citizen, and so on one thread | 8 | 263, 257, 259 |
| visit, all to one | 2 | 440, 410, 428 |

By arithmetic such a tick rewrites at most 53 MB of pages, and one of speech about as much. No tick of these verbs was timed with its pages on disk.

**A wrong guess: verbs that nobody sends cost nothing.** Six more variants made a walk take 8,083 fuel in place of 7,902, and 18,000 actions of the usual mix 1.036, 1.014 and 1.035 times the processor time of version 4's module, run in turn.
Reading `move`, `gather` and `attack` without borsh brought a walk to 7,681, and the ratio to 0.993, 1.008 and 1.014. The rarer verbs still take up to 4% more fuel.

## What remains

- A letter cannot be deleted, and a citizen who is recovered under a new key cannot open the earlier ones.
- A list of 900 does not outlast a swarm that keeps joining. Only the doors' bound on joins slows that.
- The Rust lookups in `hollowmere-bot` know only Hollowmere's records. Another game's Rust client gets the layouts and the encryption, and does its own lookups.
