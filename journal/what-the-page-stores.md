# What the page stores, and what it takes from its host

**Decision.** A link chooses the world only where the host says so, since a missing file proves nothing. A chain of hand-overs that loses its room leaves a digest.
A signed action is stored until its fate is known. Tabs change the keyring in turns, and the page always plays with the best key that it holds.
**Why.** Each replaces a rule that had been given one more case for each bug, and that still took an absence for a fact: no file, no chain, no pending action, no key.

## Which world

Three bugs in a row ([N70](bugs/N70-cookies-unpinned-the-page.md), [N84](bugs/N84-a-firewall-unpinned-the-page.md), [N93](bugs/N93-a-firewall-s-own-page.md)) were ways to make `world.json` look missing, and a fourth was known.

| Option | |
| --- | --- |
| Believe only a 404 to a request without cookies | A host that wants a login refuses that request in just the ways that mean "missing" |
| Ship a `world.json` that says "any" with the page | Copying a new build over the old would overwrite the host's own |
| **The host writes `{ "world": "any" }`** | Hiding files can now only stop the page. A static host without the file must add one |

## Chains that lose their room

Links to forged worlds can fill the 5 MiB of local storage, so a write may evict other worlds' chains. Sparing the worlds in which the browser has a key would leave onlookers exposed. IndexedDB only has a larger quota to fill.
So an evicted chain leaves its length and a hash of its seat changes, about 100 characters. Its world opens once a witness gives those changes again. The hash leaves the certificates out, since two can prove one change.

## Actions across a reload

Session storage knows which tab owns an action, but is lost with the tab. Web Locks would tell whether that tab lives, but need https. So every page that opens looks up all stored actions, and never sends one again.
Walking, gathering and hunting are not stored: errands send several a tick.

The first draft deleted a replacement key once a lookup proved its action rejected. Reading it again showed that this could lose the citizen: the tab that sent the action may be alive, and sign it anew.
Now only that tab deletes the key. Otherwise the key stays until the citizen is forgotten, and saving is locked until 200 ticks after the click.

## A second claim

`claim` names no quest. Tabs of one browser see each other's claims in storage. Two devices share nothing but the world, which shows a claim only once it has applied, and no action can be made conditional on another key's.
So the second claim finished the next quest if that was complete, and could hand over its goods. Only the rules can close that case, and version 3 does: `finish` names its quest.

Every other verb was read for the same fault, which is to act on something that the sender did not name:

| Verb | Unnamed | Decision |
| --- | --- | --- |
| `equip` | the piece that it throws away | the same fault, and it destroys goods. `swap` names the piece. It does not name the uses left, which change with every blow |
| `retract`, `offer` | the offer that ends | left: no goods move, and the offer can be made again |
| `mend` | the piece, and so the price | left: a piece that another device has just put on is whole, so the verb fails |
| `build` | whether it claims the plot | left: it names the plot and the material |
| `cancel`, `accept` | nothing | they name the order or the terms |

- **New verbs beside the old.** To give `claim` a field, or to retire it, would break every released bot in a world that amends.
- **No new failure.** A late `finish` is `no_such_target`, because a released client throws on a receipt that it cannot read, also one of another device.
- **Libraries do not rewrite `act(claim)`.** A program may send two claims without waiting, and mean two quests. `act_as_seen` names what the caller sees. The page and the command line know the version in force; the libraries try the new verb,
  and send the old one if it is `malformed`.
- **New worlds begin with the newest version.** They used to begin with 1. `--rules-version` is for trying an amendment.

A world keeps the fault until it amends. A page of 0.1.0 that is hosted apart from the witnesses says that it is outdated in a world of version 3.

## Clearing the site's data

That deletes all that a page can store, and so the key. A copy that outlives it must lie outside the browser's storage. A key file downloaded at every join would be one, but would leave the owner's key on every shared computer, out of reach of "forget".
So the player saves the copy. What could be removed was the reason to clear: [a cheat's cookies](bugs/N71-cookies-under-one-domain.md).
