# The journal

One file for each decision: the problem, the options with their figures, what failed, and the wrong guesses. A figure is of the commit
named beside it, and [bench/](../bench/README.md) has the present ones. Where a losing design was built, `git show` its commit.

| | The question |
| --- | --- |
| **An action's way** | |
| [signatures](signatures.md) | Which signatures, certificates and hashes? |
| [lanes](lanes.md) | How do 2 MB a tick reach 64 witnesses in one hop? |
| [slowest-waits](slowest-waits.md) | When does a lane seal, so that few actions miss their cut? |
| [packed-batches](packed-batches.md) | How few bytes does an action need between witnesses? |
| [transport](transport.md) | How do witnesses talk, so that lost packets cost no time? |
| [spectators](spectators.md) | How do those who only watch cost the players nothing? |
| [uplink](uplink.md) | How do votes go before players in a plain queue, when nobody knows the link's rate? |
| [ordering-engine](ordering-engine.md) | Whose consensus, and what had to be built around it? |
| [votes wait for the disk](votes-wait-for-the-disk.md) | How does one slow disk build up no queue in the engine? |
| [leaders](leaders.md) | Who leads, so that failed leaders do not add up? |
| [censorship](censorship.md) | When may a voter blame a leader for what its cut leaves out? |
| [starving](starving.md) | How does a witness get what cheats keep from it, when half of those who claim it lie? |
| [relays](relays.md) | How much may a leader name that lagging voters lack, when cheats can feign them? |
| [asking-less](asking-less.md) | What may a witness that is behind ask for, without filling its own link? |
| [seed](seed.md) | Where do dice come from that no player can foresee, without a further hop? |
| [orderer](orderer.md) | How is ordering tested without a runtime, a log or an engine? |
| [cometbft](cometbft.md) | Would an engine off the shelf have done? |
| [execution](execution.md) | How do 18,000 actions run in 100 ms? |
| [tick-budget](tick-budget.md) | Where does a tick's time go, beside the prototype and the roofline? |
| [one-witness](one-witness.md) | How does one machine give a witness 190,000 actions a second, and where does its time go? |
| [where-the-time-goes](where-the-time-goes.md) | At full size, how far is each step from its limit, and which machines are last? |
| [record-load](record-load.md) | What did one witness need to hold 190,000 actions a second, and how far is it from the floor? |
| [doors at the record](doors-at-the-record.md) | Why did doors refuse a load that the machines bore, and who leaves a late witness? |
| [barriers](barriers.md) | Why did a tick take three times its share of the cores, and what does a busy neighbour cost now? |
| [turns](turns.md) | Which checks can a module's code do without, and when are pages worth reading ahead? |
| [after-the-turns](after-the-turns.md) | What does a tick cost beside its turns, and which step need not wait for a stalled thread? |
| [gateway-wakings](gateway-wakings.md) | What does a gateway wake for? |
| [allocator](allocator.md) | Is an allocator of our own worth its risk? |
| [flat-state](flat-state.md) | How do entities change in place, while a world stays a value? |
| [hashing-in-lanes](hashing-in-lanes.md) | How are thousands of short inputs hashed side by side? |
| [an-actions-own-cost](an-actions-own-cost.md) | What do sorting, receipts, the rules and a signature cost for one action? |
| [compare-before-signing](compare-before-signing.md) | How does the world survive a split vote? |
| [luck](luck.md) | What keeps nondeterministic rules from being certified by trying again? |
| [witness-core](witness-core.md) | How is the running witness built, so that it can be tested directly, and what does a failed assertion do? |
| [delivery](delivery.md) | What is left to do for a player when the certificate comes? |
| [packed-updates](packed-updates.md) | What can an update leave out, if every proof stays? |
| [lean-updates](lean-updates.md) | How do a crowd's changes and a login fit in a quarter of their bytes, and what is slow among the other ways in? |
| [fillers](fillers.md) | What does a tiny packet do for a lossy line, and why do datagrams stay small? |
| [rounds](rounds.md) | Who writes the updates, and at what pace? |
| [one-scheduler](one-scheduler.md) | Whose bytes go first, and what does a gateway give up when it cannot serve all? |
| [showing](showing.md) | What must be on the disk before a player sees a tick? |
| [receipts](receipts.md) | How is it proved that an action never applied? |
| [the-present](the-present.md) | How does a client know that a tick is current? |
| [crowds](crowds.md) | How does a tick reach 15,000 players, or 7,000 in one place? |
| [scenes](scenes.md) | How does a scene cost only what changed in it, and what is shown of 215,000 in one place? |
| [failover](failover.md) | When should a client leave its witness? |
| [client-policy](client-policy.md) | How do three clients retry and change witness alike, without feeding an overload? |
| [one-budget](one-budget.md) | How does a client tell a full door from a cheat, and stay put in an overload? |
| [recovery](recovery.md) | How are players back as soon as the world is? |
| [control-loop](control-loop.md) | What bounds the connections and copies that players add to any trouble? |
| [patience](patience.md) | How late may an action be, when a late world and a censor look alike? |
| [catching-up](catching-up.md) | What does it cost a gateway to give all its players the ticks of a halt? |
| [cheats-under-load](cheats-under-load.md) | Where do players wait beside cheats, what may a spoiled term cost, and who should move? |
| [nearest](nearest.md) | How does it find a near one, when the near ones may be cheats? |
| [browser](browser.md) | Can a page check every tick while it draws a crowd? |
| [drawing-the-map](drawing-the-map.md) | How does the page draw 2,000 citizens without a GPU, and rest when little moves? |
| [one-click](one-click.md) | Does a click get as much from a tick as a script? |
| [walking](walking.md) | How does a key get an answer at once, when the citizen moves only with a tick? |
| [folding-floods](folding-floods.md) | How does a conversation stay readable beside a spam script? |
| [passkeys](passkeys.md) | How does a citizen outlive its browser? |
| [guardians](guardians.md) | How do friends bring a citizen back, with a delay that no halt uses up and no byte that an older client refuses? |
| [keys-in-a-browser](keys-in-a-browser.md) | How does a citizen outlive the witness that served its page? |
| [what-the-page-stores](what-the-page-stores.md) | Which world may a link choose, and what outlives a reload or a full storage? |
| [python-client](python-client.md) | How small can a client be that still verifies everything? |
| [packages](packages.md) | How does a stranger install it, and get a bot running in a minute? |
| **The world** | |
| [lazy-rules](lazy-rules.md) | How do 3 million things live without being touched? |
| [adventure](adventure.md) | What makes the game last an evening, give a script no edge, and able to grow? |
| [exactly-once](exactly-once.md) | What must be remembered so that nothing applies twice? |
| [joining](joining.md) | Who gets a slot, when keys are free? |
| [market](market.md) | How do 400,000 trade, so that neither speed nor numbers count and every cost is bounded? |
| [social](social.md) | How do players find, write to and shut out each other, without a change to the engine or to old clients? |
| [gift-and-land](gift-and-land.md) | What may a newcomer have and hold, when a swarm can be ten thousand newcomers? |
| [game-interface](game-interface.md) | What is the engine's, and what may a game touch? |
| [rules-interface](rules-interface.md) | How can rules that are not compiled in be played by the same executor? |
| [wasm](wasm.md) | How do rules run so that they cannot diverge or hang, and what bounds a tick of them? |
| [game-kit](game-kit.md) | How is a game built, tested and edited without compiling the engine, and what does a module cost a witness? |
| [module-votes](module-votes.md) | How does a module reach every witness, follower and replay, with nothing installed? |
| [state-tree](state-tree.md) | How is one state undone, read and saved all at once? |
| [storage-layout](storage-layout.md) | How do 20 GB lie on a disk? |
| [page-patches](page-patches.md) | How is a changed page saved without writing it? |
| [page-reads](page-reads.md) | How are cold pages read cheaply? |
| [history](history.md) | How is every tick kept, though any disk may be lost? |
| [writing-history](writing-history.md) | What does it cost to keep an action? |
| [bytes-once](bytes-once.md) | How often does a witness go over an action's bytes? |
| [founding](founding.md) | How do strangers start a world? |
| [committee](committee.md) | Whose keys count for a tick, so that seats can change hands later? |
| [succession](succession.md) | How does a running witness change committees, with no fork, no halt and no late tick? |
| [hand-over-chain](hand-over-chain.md) | How does someone who holds only the founding record follow seats that change hands? |
| [amendments](amendments.md) | How do they change its rules? |
| [frozen-history](frozen-history.md) | How do we know that a new build can still replay a world's past? |
| [false-lengths](false-lengths.md) | What may a length that a stranger claims cost? |
| **Under strain** | |
| [forgetting](forgetting.md) | When may a witness vote whose log may be old or lost, and how are two processes on one key noticed? |
| [rejoin](rejoin.md) | Why does one handshake cover both votes and attestations, and where does it live? |
| [restarts](restarts.md) | When may a witness vote, if a restored disk looks like a power cut? |
| [one judge of the folders](one-judge-of-folders.md) | What may a witness conclude from folders that may be empty, old, unreadable or unmounted? |
| [known certificates](known-certificates.md) | How does a witness never sign against a certificate that it has? |
| [unseen restores](unseen-restores.md) | Which forks and losses can no witness prevent? |
| [ageing](ageing.md) | What ages out in a long fault, and what happens then? |
| [trailing](trailing.md) | What do players get when a gateway's link cannot carry their updates? |
| [suspected-wrong-answers](suspected-wrong-answers.md) | Which of the wrong answers that reading suggested are real? |
| [reopening](reopening.md) | How do operators resume a world that has too few logs left? |
| [errors-and-absence](errors-and-absence.md) | What does a node do with a file that it cannot read? |
| [deployments](deployments.md) | What may log readers, editors, proxies and stray files do to a witness? |
| [links](links.md) | How does a witness that starts, or has moved, get all its links at once? |
| [clocks](clocks.md) | What may a wrong clock cost, and who tells the operator? |
| [catch-up](catch-up.md) | How does it get 20 GB from peers who may lie? |
| [peers](peers.md) | What does a witness remember of each peer, and what does a cheat suffer? |
| [fetcher](fetcher.md) | Whom does it ask for ticks and state, so that cheats cost little time? |
| [replay](replay.md) | How does a witness that slept gain on the world? |
| [pieces](pieces.md) | How does one tick come from many peers at once? |
| [replay-speed](replay-speed.md) | How fast can all signatures of history be checked? |
| [notices-and-live-tables](notices-and-live-tables.md) | How is an operator told once, and how does a Parquet table stay current in few files? |
| [signing-again](signing-again.md) | Where do the seconds go after a restart or a pause, and when is a checkpoint due? |
| [followers](followers.md) | How are more players served without more votes? |
| [explorer](explorer.md) | How does a stranger check a tick, an action or a citizen's past, through an index that may lie? |
| [floods](floods.md) | What can 21 cheats make the rest do? |
| [gateway-budgets](gateway-budgets.md) | What can one script make a gateway hold or send, and who yields when it is full? |
| [fair-door](fair-door.md) | Whose actions get in when a lane is full? |
| [door-costs](door-costs.md) | What does a door spend on an action? |
| [full-house](full-house.md) | Who waits when the world is full? |
| [spreading](spreading.md) | How are players spread, with no gain for a cheat? |
| [overload](overload.md) | What happens when players ask for more than it can do? |
| [one-controller](one-controller.md) | How much may a tick hold, if players are to get it in time? |
| [busy-cores](busy-cores.md) | How does a witness see its limit before anything is late, and why did honest doors look shut? |
| [full-world](full-world.md) | Why did an overload still make players move, and why were admitted actions old? |
| [work](work.md) | How much may one tick hold, and who gets to fill it? |
| [memory](memory.md) | What do full ticks leave in memory, and what bounds it? |
| [capacity](capacity.md) | What kept four cores from three times the peak? |
| [budgets](budgets.md) | Which bounds follow from the cap and the link, and what does each peer cost? |
| [release-profile](release-profile.md) | Does link-time optimization help? |
| [slow-machines](slow-machines.md) | What if the leader, or over a third of the machines, is slow? |
| [whole-witness](whole-witness.md) | What did the quicker parts gain together, and what gives way now? |
| [half-a-core](half-a-core.md) | How do 64 witnesses fit on one machine? |
| [full-size](full-size.md) | What holds on 64 machines, and what gives way first? |
| [the-target](the-target.md) | What did 100,000 players on 64 machines show, and where does the world give way? |
| [one queue](one-queue.md) | How can a fallen cap return at once without overshooting, and how much room do busy cores leave? |
| [a proof of fullness](a-proof-of-fullness.md) | How does a client tell a full world from a door that lies? |
| [a late relay](a-late-relay.md) | What does a relay give up when it falls behind? |
| [a third dead](a-third-dead.md) | On 64 machines, what happens when 21 die, and when they return? |
| **How we know** | |
| [fuzzing modules and letters](fuzzing-modules-and-letters.md) | How does a fuzzer reach a module's costly shapes? |
| [checker](checker.md) | How do bots and a checker avoid flattering us? |
| [excuses](excuses.md) | What does the checker let pass, and how often? |
| [fault-injection](fault-injection.md) | How are real processes broken, with no switch in what ships? |
| [real-packets](real-packets.md) | How does one machine show what players' TCP does to a witness's link? |
| [judging](judging.md) | How do 20 bots' machines judge 19 million actions without each fetching them all? |
| [cheats](cheats.md) | How is a witness made to cheat plausibly? |
| [lab-operators](lab-operators.md) | When do the lab's simulated operators vouch and reopen? |
| [hostile-players](hostile-players.md) | What can one laptop with free keys do, and how do attacks keep up with the defences? |
| [simulator](simulator.md), [simulator-bugs](simulator-bugs.md) | What do thousands of seeds show, what does work cost in them, and what did they find? |
| [planted-bugs](planted-bugs.md) | Can those checks fail at all? |
| [test-suite](test-suite.md) | How do 2,000 tests run in minutes, and how do their helpers stay out of what ships? |
| [model-checks](model-checks.md) | What can one cheat of four do to the rules of ordering, if every move is tried? |
| [determinism](determinism.md) | Does every machine compute the same bits? |
| [audit](audit.md) | What did a checker find that was written from the documents alone? |
| [direct updates](direct-updates.md) | Why did a full gateway collapse, and what does an update cost now? |
| [the cost of a peer](cost-of-a-peer.md) | What does each of 63 links cost, and which rules against overload failed? |
| [windows](windows.md) | How does a tick run in parallel when its turns hang together? |
| [packing](packing.md) | How does an action fit into 81 bytes without a compressor? |
| [archived states](archived-states.md) | How can an audit start at any week? |
| [shared history](shared-history.md) | When may a seat delete old history? |
| [growing](growing.md) | How does a world add and remove seats and slots? |
| [cold keys](cold-keys.md) | How does an offline key vote, and replace a stolen hot one? |
| [counting](counting.md) | How does the counting of votes change while old histories still replay? |
| [upgrades](upgrades.md) | How does any change to what a tick computes begin, while witnesses install it one at a time? |
| [relay feed](relay-feed.md) | How does a machine without the state serve a witness's players? |
| [record night](record-night.md) | Does the target hold, with relays, spectators, failures and cheats? |
| [night behind relays](night-behind-relays.md) | Why did players open so many connections, and wait 5 s behind relays? |
| [the night again](the-night-again.md) | What does the night take now, and what stands in the way? |
| [falling behind](falling-behind.md) | Why does a witness on a busy host stay behind after a short queue? |
| [sweeps](sweeps.md) | How does the cost of old ticks grow with the ticks wanted, and not with the players? |
| [fates without ticks](fates-without-ticks.md) | How does a player learn a fate on a full link, or in line? |
| [held folders](held-folders.md) | How does no file land beneath a mount point, however short the disk's absence? |
| [last secrets](last-secrets.md) | When may a client delete a secret? |
| [relay uplink](relay-uplink.md) | What keeps a relay's feed going when its players fill its link? |
| [relay trials](relay-trials.md) | How does the lab judge relays, and what do they bear? |
| [follower links](follower-links.md) | How does a far follower keep up, and a witness hide behind one? |
| [bugs in rules](bugs-in-rules.md) | How is one call undone, and how do timers and migrations run? |
| [named entities](named-entities.md) | How does a stream follow what is far away? |
| [game kit](game-kit.md) | What does a studio need to ship its own game? |
| [outside runs](outside-runs.md) | What did each check of the shipped clients under faults show? |
| [the outside check of the grown system](outside-check-grown.md) | Do the promises hold through relays, overloads, new modules, guardians and an upgrade? |
| [past runs](past-runs.md) | What did earlier programs measure? |
| [residues](residues.md) | What did older fixes leave, and which of it is real? |

## Bugs

One file for each bug that a review of 58e2bd5 found, or that was found while those were mended. S is for forks and lost data, A for lost keys and wrong answers, H for halts and holes, T for the 2 s and the tests, and N for the later ones. Those without a number were found after the release at 93ed34e. [The known issues](../docs/known-issues.md) list what is open.

| | What broke | |
| --- | --- | --- |
| [S1](bugs/S1-skipped-ticks.md) | one cheat made honest witnesses skip saved ticks | fixed |
| [S2](bugs/S2-old-disks-fork.md) | witnesses on old disks forked the world | fixed |
| [S3](bugs/S3-founding-repeated.md) | repeating the founding after a lost disk forked the world | fixed |
| [S4](bugs/S4-unreadable-history.md) | a witness deleted a history file that it could not read, with saved ticks in it | fixed |
| [S5](bugs/S5-leavers-took-history.md) | leavers who followed the guide took history with them | fixed |
| [S6](bugs/S6-living-key-erased.md) | the guide's steps let one cheat destroy a living witness's key | fixed |
| [S7](bugs/S7-panic-at-a-fork.md) | the witness with the true history panicked at a fork | fixed |
| [S8](bugs/S8-history-behind-the-agenda.md) | history could lag by more ticks than the agenda goes back | fixed |
| [A1](bugs/A1-a-witness-owns-the-newcomer.md) | a witness could own every citizen that joined through it | fixed |
| [A2](bugs/A2-the-page-loses-a-key.md) | the page lost or overwrote a citizen's only key | fixed |
| [A3](bugs/A3-interrupted-replace-key.md) | an interrupted `act replace-key` stranded the citizen, and trying again lost it | fixed |
| [A4](bugs/A4-one-receipt-for-two-calls.md) | `act` confirmed deeds that did not happen, and called one safe to repeat that did | fixed |
| [A5](bugs/A5-stale-nodes.md) | a node that was cut off, or had just woken, gave an old tick as the newest | fixed |
| [A6](bugs/A6-lookups-go-back-in-time.md) | lookups went back behind what the client had shown | fixed |
| [A7](bugs/A7-a-record-older-than-its-tick.md) | a client's own record was older than its receipts, under a newer tick's number | fixed |
| [A8](bugs/A8-the-page-says-what-did-not-happen.md) | the page said that a retracted offer was accepted, claimed a quest twice, and mixed up an id's holders | fixed |
| [A9](bugs/A9-operators-tools-said-false-things.md) | operators' tools said what was false | fixed |
| [A10](bugs/A10-vacant-in-a-guess.md) | a game was told that entities which exist are vacant | fixed |
| [A11](bugs/A11-forgotten-chain.md) | the command line and the libraries forgot the chain of hand-overs | fixed |
| [A12](bugs/A12-a-gap-hides-receipts.md) | a gap could hide another key's receipts | fixed |
| [H1](bugs/H1-lone-notarization.md) | a notarization that one witness alone held halted the world for good | fixed |
| [H2](bugs/H2-long-cut-never-fetched.md) | a witness never fetched the batches of a cut of over 32 ticks | fixed |
| [H3](bugs/H3-slow-links.md) | on links of over 500 ms, a needed witness could never vote again | fixed |
| [H4](bugs/H4-different-deputies.md) | witnesses drew different deputies, term after term | fixed |
| [H5](bugs/H5-dispute-across-a-hand-over.md) | a dispute before a hand-over failed an assertion in honest witnesses | fixed |
| [H6](bugs/H6-ground-leaves.md) | eight players could make the state impossible to download | fixed |
| [H7](bugs/H7-pinned-log.md) | one cheat kept every log from being pruned | fixed |
| [H8](bugs/H8-full-log-disk.md) | a log disk that had filled never emptied, and a witness that lacked the rules filled it | fixed |
| [H9](bugs/H9-disk-error-taken-for-a-bug.md) | a passing disk error, or one bad sector, stopped a witness for good | fixed |
| [H10](bugs/H10-hung-archive.md) | an archive that hung stopped the witness, at any stranger's request | fixed |
| [H11](bugs/H11-old-ticks-held-by-streams.md) | one address made a witness hold gigabytes that no limit counted | fixed |
| [H12](bugs/H12-slow-readers.md) | cheats that read slowly exhausted every witness's memory | fixed |
| [H13](bugs/H13-false-record.md) | a false record took 40 times its size in memory | fixed |
| [H14](bugs/H14-costs-beyond-their-bounds.md) | four costs escaped their bounds | partly fixed |
| [H15](bugs/H15-wiped-successor.md) | a successor that lost its disk never came back | fixed |
| [H16](bugs/H16-late-leaver.md) | a leaver that was down across the switch never retired | fixed |
| [H17](bugs/H17-captured-follower.md) | one restart of its source handed a follower to a cheat | fixed |
| [H18](bugs/H18-every-state-lost.md) | with every state folder lost, a world with all its history never started | fixed |
| [H19](bugs/H19-halts-that-no-consent-ends.md) | halts that no consent ended | fixed |
| [H20](bugs/H20-one-reader-holds-up-history.md) | one reader of history held up everybody's old ticks and fates | fixed |
| [H21](bugs/H21-followers-locked-out.md) | 64 networks stopped every follower | fixed |
| [H22](bugs/H22-behind-a-proxy.md) | behind a proxy, one address locked all players out, or escaped its limits | fixed |
| [H23](bugs/H23-sniped-joins.md) | one witness could keep every newcomer out, or fill all slots | fixed |
| [H24](bugs/H24-one-witness-hangs-the-rust-client.md) | one witness hung the Rust client, or erased a fate | fixed |
| [H25](bugs/H25-one-witness-captures-a-client.md) | one witness could capture or exhaust the TypeScript client, and end the Python one | fixed |
| [H26](bugs/H26-clients-stick-with-no-liar.md) | clients stuck although nobody lied | fixed |
| [H27](bugs/H27-small-holes.md) | a key in an error, dev controls for any site, and cards that endorsers never saw | fixed |
| [T1](bugs/T1-flood-of-reports.md) | one cheating leader filled everybody's links, and was not replaced | fixed |
| [T2](bugs/T2-long-terms.md) | after failed terms, a healthy quorum stayed off the clock | partly fixed |
| [T3](bugs/T3-cap-of-the-dead.md) | the dead kept the cap high, so a flood made ticks late | partly fixed |
| [T4](bugs/T4-expiry-after-a-pause.md) | a pause of 2 s, or cheats, made honest actions expire | partly fixed |
| [T5](bugs/T5-lost-packets.md) | with a bare quorum, lost packets make ticks late | partly fixed |
| [T6](bugs/T6-starved-voters.md) | leaders that starved voters made ticks late | fixed |
| [T7](bugs/T7-spoiled-terms.md) | leaders that spoil their terms make ticks late | open |
| [T8](bugs/T8-slow-recoveries.md) | recoveries miss their allowance | partly fixed |
| [T9](bugs/T9-clocks-ahead.md) | after a quorum's clocks were ahead, the world stands still | partly fixed |
| [T10](bugs/T10-after-a-hand-over.md) | after a hand-over, honest answers counted as false, and advice was stale | fixed |
| [T11](bugs/T11-eased-tests.md) | some tests were eased after a failure, or pass only with their seed | partly fixed |
| [T12](bugs/T12-a-day-under-load.md) | `a_day_under_load` failed | fixed |
| [N1](bugs/N1-no-join-at-a-follower.md) | nobody could join through a follower that was set up by the guide | fixed |
| [N2](bugs/N2-join-blamed-the-network.md) | a join that expired in a halt blamed the newcomer's network | fixed |
| [N3](bugs/N3-slack-in-a-rush.md) | a rush of ticks used up a client's patience with an honest witness | fixed |
| [N4](bugs/N4-unreadable-votes-counted-as-whole.md) | a log with an unreadable segment of votes counted as whole | fixed |
| [N5](bugs/N5-orphaned-notarization.md) | a start beyond a notarization that nobody could follow halted the world for good | fixed |
| [N6](bugs/N6-stalled-copy.md) | after a heal, a finished download waited 5 to 15 s for its records | fixed |
| [N7](bugs/N7-last-state-overwritten.md) | the last state of a world was overwritten with an older one | fixed |
| [N8](bugs/N8-lost-asks-fill-the-window.md) | a fetch asked nobody for 12 s after its link was back | fixed |
| [N9](bugs/N9-no-download-past-a-hole.md) | in a halt, nobody downloaded past a record whose every copy was destroyed | fixed |
| [N10](bugs/N10-swapped-card.md) | one cheat could have a quorum nominate its own card | fixed |
| [N11](bugs/N11-not-ready-taken-for-absent.md) | clients took witnesses that were not ready for absent ones | fixed |
| [N12](bugs/N12-no-vouch-beside-an-empty-seat.md) | the lab's operator does not vouch beside a seat that was never filled | fixed |
| [N13](bugs/N13-retired-witness-served-no-history.md) | a retired witness served no history | fixed |
| [N14](bugs/N14-an-action-dropped-over-the-allowance.md) | an action that a tick dropped as over the allowance was not sent again | fixed |
| [N15](bugs/N15-lost-request-keeps-the-only-holder-out.md) | a lost request kept the only holder of a tick from being asked for 30 s | fixed |
| [N16](bugs/N16-leavers-log-never-archived.md) | a leaver's newest ticks never reached its archive | fixed |
| [N17](bugs/N17-copied-files-unnoticed.md) | holes in history stayed for minutes, and a leaver could be told that the only sound copy may go | fixed |
| [N18](bugs/N18-slow-at-two-gateways.md) | players who ended a halt at two gateways stayed behind for over 10 s | fixed |
| [N19](bugs/N19-slow-end-of-a-dispute.md) | the end of a dispute waited for the next repeat of the reports | fixed |
| [N20](bugs/N20-live-without-a-tick.md) | the TypeScript client said `live` after 10 s without a tick | fixed |
| [N21](bugs/N21-errors-read-as-absence.md) | an error, or a name, was taken for an answer about a file | fixed |
| [N22](bugs/N22-damaged-segment-never-mended.md) | a damaged segment was never mended from a leaver | fixed |
| [N23](bugs/N23-unreadable-state-overwritten.md) | a world's last state was overwritten because it could not be read for a moment | fixed |
| [N24](bugs/N24-consent-without-effect-released-votes.md) | a consent that had no effect let held votes leave | fixed |
| [N25](bugs/N25-status-advised-only-a-vouch.md) | the status did not say when vouches are not enough | fixed |
| [N26](bugs/N26-halt-hidden-by-a-cheat.md) | the lab took a halt behind a cheat for a running world | fixed |
| [N27](bugs/N27-waiting-newcomer-not-named.md) | nobody named a newcomer that waited for a vouch | fixed |
| [N28](bugs/N28-held-vote-left-after-restart.md) | a vote that was held back left after a restart, against one that its key had forgotten | fixed |
| [N29](bugs/N29-lost-log-answered-probes-early.md) | a witness with a lost log could help to a lease on a stale tick | fixed |
| [N30](bugs/N30-old-disk-unnoticed-after-hand-over.md) | just after a hand-over, a forgotten attestation did not make the new epoch's log old | fixed |
| [N31](bugs/N31-full-disk-ignored-its-mark.md) | a witness with a full disk called its log whole, though its mark was ahead | fixed |
| [N32](bugs/N32-unknown-cuts-were-free.md) | requests for unknown cuts could fill the ordering thread | fixed |
| [N33](bugs/N33-losing-branches-kept.md) | a cheating leader could fill the logs of a third of the honest witnesses | fixed |
| [N34](bugs/N34-logs-fill-in-a-halt.md) | in a halt, cheats could fill every witness's log and memory with batches | partly fixed |
| [N35](bugs/N35-a-leaver-starves-its-newcomer.md) | from the second hand-over on, a leaver could keep its newcomer from catching up | fixed |
| [N36](bugs/N36-checks-for-an-invalid-cut.md) | a cheating leader gets more signatures checked than the protocol states | partly fixed |
| [N37](bugs/N37-floods-of-claims.md) | cheats' claims could keep the ordering thread busy | fixed |
| [N38](bugs/N38-holders-believed-any-url.md) | `holders` took whoever answered at a URL for a witness | fixed |
| [N39](bugs/N39-lost-behind-a-follower.md) | a follower's players lost what a dying source had admitted | fixed |
| [N40](bugs/N40-join-removed-an-owners-key.md) | `join` removed the last copy of an owner's key | fixed |
| [N41](bugs/N41-false-exit-statuses.md) | players' commands exited with 0 when they had not succeeded | fixed |
| [N42](bugs/N42-paths-fill-the-storage.md) | links could still fill the page's storage | fixed |
| [N43](bugs/N43-cookies-lock-python-out.md) | one witness's cookies could lock the Python client out of the others | fixed |
| [N44](bugs/N44-chain-lost-in-silence.md) | the Python client failed to keep its chain, and said nothing | fixed |
| [N45](bugs/N45-one-url-stopped-all-votes.md) | one witness's unsound URL kept every operator from voting | fixed |
| [N46](bugs/N46-the-repair-of-bad-memory-panicked.md) | the repair of a divergence from bad memory ended in a panic | fixed |
| [N47](bugs/N47-another-citizens-order-cancelled.md) | the page could cancel the order of a citizen who was just chosen | fixed |
| [N48](bugs/N48-root-left-folders-behind.md) | `doctor` as root left folders that the service could not use | fixed |
| [N49](bugs/N49-python-kept-cancelled-actions.md) | the Python client kept some cancelled actions for ever | fixed |
| [N50](bugs/N50-stays-with-a-cut-off-witness.md) | a client that had spent its connections stayed with a witness that was cut off | fixed |
| [N51](bugs/N51-a-short-skip.md) | a client skipped ticks although it was fewer than 16 behind | fixed |
| [N52](bugs/N52-signed-too-far-behind.md) | an action that is signed while its client is over 96 ticks behind expires | fixed |
| [N53](bugs/N53-a-cheat-shakes-off-rivals.md) | a cheat kept a client behind the world with well-timed ticks from history | fixed |
| [N54](bugs/N54-spent-allowance-slows-a-client.md) | a spent allowance slowed a client for seconds after a halt | fixed |
| [N55](bugs/N55-slow-download-after-a-storm.md) | after lost messages, a download took up to 22 s to go on | fixed |
| [N56](bugs/N56-history-counted-as-log.md) | a trial took history that was filling its bound for a log without one | fixed |
| [N57](bugs/N57-late-readmission-on-far-links.md) | on far links, lost logs beside a wait for vouches are readmitted late | gone with the roll call |
| [N58](bugs/N58-a-restart-forgot-its-dissent.md) | a restarted witness waited out a view that its own earlier vote had doomed | fixed |
| [N59](bugs/N59-sixty-four-on-one-machine.md) | 64 witnesses on one machine miss their limits in a flood and after a blackout | open |
| [N60](bugs/N60-a-state-beyond-the-log-went-unheeded.md) | signers forked the world although their own states or archives had the later ticks | fixed |
| [N61](bugs/N61-an-output-replaced-a-key.md) | `verify --save` and `found assemble --out` overwrote keys | fixed |
| [N62](bugs/N62-frames-hidden-in-a-draft.md) | one cheat and a kill could overwrite archived history with junk | fixed |
| [N63](bugs/N63-a-batch-like-an-envelope.md) | a batch that looked like an envelope could not be passed on | fixed |
| [N64](bugs/N64-a-forgotten-successor.md) | witnesses that had forgotten a hand-over never heard of it from the successor | fixed |
| [N65](bugs/N65-every-log-lost.md) | a world in which every witness has lost its log never resumes | fixed |
| [N66](bugs/N66-rejected-in-another-world.md) | `look fate` called an action rejected that had applied in its own world | fixed |
| [N67](bugs/N67-a-waiting-tab-stayed-logged-in.md) | a tab that was waiting for its first tick kept a key that was to be forgotten | fixed |
| [N68](bugs/N68-an-honest-witness-framed.md) | one cheat could make the page say that an honest witness had lied | fixed |
| [N69](bugs/N69-a-witness-wrote-to-the-terminal.md) | a witness could write what it liked to a player's terminal | fixed |
| [N70](bugs/N70-cookies-unpinned-the-page.md) | cookies could unpin the page, so that a link chose its world | fixed |
| [N71](bugs/N71-cookies-under-one-domain.md) | a witness's cookies can lock a browser out of others under its domain | fixed in Chromium |
| [N72](bugs/N72-a-clock-that-is-ahead.md) | a client whose clock is ahead never says that it is live | fixed |
| [N73](bugs/N73-late-after-a-long-halt.md) | after a long halt, new ticks are late until the overdue ones are certified | open |
| [N74](bugs/N74-short-split-on-far-links.md) | on far links, a bare quorum can miss its allowance after a short split | fixed |
| [N75](bugs/N75-sent-away-with-a-spent-budget.md) | soon after a halt, players whom a leaver sends away can wait for seconds | fixed |
| [N76](bugs/N76-held-up-answers-slow-a-download.md) | after answers that were held up, a download can wait twice for 6 s | fixed |
| [N77](bugs/N77-newcomer-on-far-links.md) | on far links, a newcomer does not take its seat while the world moves | fixed |
| [N78](bugs/N78-a-tick-after-logging-out.md) | a tick that came between logging out and the reload broke the page | fixed |
| [N79](bugs/N79-behind-after-a-halt-beside-the-dead.md) | beside dead witnesses, a few players stay behind for over 10 s after a halt | open |
| [N80](bugs/N80-retire-tripped-over-a-pruned-file.md) | `retire` failed when its running witness removed a file | fixed |
| [N81](bugs/N81-every-tick-after-a-long-halt.md) | after a long halt, a TypeScript client that wants every tick lags behind | fixed |
| [N82](bugs/N82-an-early-enter-was-lost.md) | an Enter that came just as the chat appeared was lost | fixed |
| [N83](bugs/N83-logged-out-and-playing-on.md) | after logging out, another tab played on until its reload, and a late sign-in undid it | fixed |
| [N84](bugs/N84-a-firewall-unpinned-the-page.md) | cookies could still unpin the page, at a host that refuses them with 403 | fixed |
| [N85](bugs/N85-tests-that-counted-on-luck.md) | tests of the page and the library counted on luck | fixed |
| [N86](bugs/N86-a-test-counted-on-a-quick-restart.md) | a test of two tabs counted on a restart within 12 s | fixed |
| [N87](bugs/N87-follower-misses-a-fork.md) | a follower downloaded the other branch of a fork unawares | fixed |
| [N88](bugs/N88-host-waited-for-the-whole-disk.md) | a trial's host waited for every program's writes, and missed its start | fixed |
| [N89](bugs/N89-players-skipped-after-a-stall.md) | the test of four operators failed after a stall | fixed |
| [N90](bugs/N90-tests-on-a-busy-machine.md) | tests that depended on other programs' use of the machine | fixed |
| [N91](bugs/N91-a-consent-at-the-wrong-moment.md) | a test gave a consent while its witness asked for none | fixed |
| [N92](bugs/N92-a-scroll-after-the-chat.md) | a chat that scrolled just as it was removed threw an error | fixed |
| [N93](bugs/N93-a-firewall-s-own-page.md) | cookies could still unpin the page, at a host that answers them with 404 or a page of its own | fixed |
| [N94](bugs/N94-a-refusal-at-the-wrong-door.md) | the command line took one door's refusal for another's, and blamed the newcomer's network | fixed |
| [split vote](bugs/luck-certified-a-split-vote.md) | a split vote was executed again until a quorum happened to agree | fixed |
| [failed reads](bugs/keeping-errors-as-absence.md) | failed reads were taken for absence, and sound files were overwritten | fixed |
| [follower ring](bugs/keeping-follower-ring.md) | followers that followed each other dropped actions | fixed |
| [password](bugs/operators-password-in-status.md) | a password in the address list was shown to anybody | fixed |
| [hung disk](bugs/operators-hung-state-disk.md) | a hung state disk is not reported while the witness still signs | fixed |
| [page's keys](bugs/page-keys-and-fates.md) | the page left keys behind, saved dying ones, hid fates, and acted twice on a double click | fixed |
| [page's fields](bugs/page-fields-and-news.md) | a price edited from 100 to 200 became 2, and five answers about keys and gifts were wrong | fixed |
| [two ways out](bugs/clients-two-ways-out.md) | a client's lookups and its stream used different proxies | fixed |
| [one index](bugs/clients-one-index-hid-an-action.md) | one index could hide an action from a citizen's past | fixed |
| [parser errors](bugs/parser-errors-lack-cors.md) | the HTTP parser's refusals have no CORS header | open |
| [filling index](bugs/filling-index-denied-actions.md) | an honest index denied actions while it filled | fixed |
| [buried sources](bugs/follower-buried-its-sources.md) | after a pause of its sources, a follower buried them in copies | fixed |
| [no seat at the switch](bugs/newcomer-had-no-seat-at-the-switch.md) | a newcomer was told that it had no seat | fixed |
| [following](bugs/clients-following-what-is-not-there.md) | clients waited for what no witness would stream, and joined games that they could not read | fixed |
| [links](bugs/links-six-flaws.md) | six flaws of the first QUIC links | fixed |
| [unreadable report](bugs/faultcheck-unreadable-report.md) | an unreadable report let unstable rules sign again | fixed |
| [lost report](bugs/faultcheck-report-not-written.md) | a finding of unstable rules is lost if its report cannot be created | fixed |
| [true log](bugs/restarts-true-log-taken-for-old.md) | a true log was taken for an old one after a kill | fixed |
| [second reopening](bugs/reopening-beside-a-hand-over.md) | a reopening beside a hand-over is slow, and can need a second one | partly fixed |
| [seed 6610218](bugs/seed-6610218.md) | a killed witness signs again after 11.3 s | open |
| [skipped seam](bugs/faultcheck-seam-skipped.md) | a failed read skips the comparison of branches beside a hole | fixed |
| [unreadable label](bugs/faultcheck-unreadable-label.md) | a folder whose label cannot be read is not checked | fixed |
| [false claims](bugs/faultcheck-unreadable-file-claims-all.md) | one unreadable history file makes a node claim every tick | fixed |
| [older checkpoint](bugs/faultcheck-older-checkpoint-wins.md) | the state for a fixed build can be replaced by an older one | fixed |
| [copy after a storm](bugs/peers-copy-stalls-after-a-storm.md) | a download can wait 12 s for records | fixed |
| [destroyed tick](bugs/sharing-stops-at-a-destroyed-tick.md) | no chapter after a destroyed tick is shared | open |
| [second reading](bugs/second-reading-of-seats.md) | twelve faults in seats, cold keys and shared history | half fixed |
| [web tests](bugs/web-tests-under-load.md) | tests that have failed on a busy machine | partly fixed |
| [a slip makes liars](bugs/a-slip-makes-liars.md) | a number given as text made a library drop every honest witness | fixed |
| [addresses that were not reached](bugs/addresses-that-were-not-reached.md) | a NAT's new port, a name's fifth address, a sentry's second, and a narrow path | half fixed |
| [applied pledge proved displaced](bugs/applied-pledge-proved-displaced.md) | an applied pledge was proved displaced | fixed |
| [archive on large sectors](bugs/archive-on-large-sectors.md) | an archive on a disk with sectors over 4 KiB could not be used | fixed |
| [backup ends an unknown state](bugs/backup-ends-an-unknown-state.md) | an unreadable state stopped being unknown once a backup took its place | fixed |
| [bad sector under pages](bugs/bad-sector-under-pages.md) | one unreadable sector under `pages` is never mended | fixed |
| [ballot given up and counted](bugs/ballot-given-up-and-counted.md) | `cold submit` gave up a ballot that then counted | fixed |
| [base on another branch](bugs/base-on-another-branch.md) | a certificate did not bind a later base | fixed |
| [batches full links](bugs/batches-full-links.md) | a rush can halt a world whose links are far slower than their operators said | mostly fixed |
| [bucket prefix rewritten](bugs/bucket-prefix-rewritten.md) | a bucket's prefix was silently rewritten | fixed |
| [busy doors starve votes](bugs/busy-doors-starve-votes.md) | players at full doors kept votes out | fixed |
| [cancelled call keeps its place](bugs/cancelled-call-keeps-its-place.md) | a Python call that timed out left a client running | fixed |
| [catchup far followers](bugs/catchup-far-followers.md) | a follower that is far from its sources, on a lossy path, stays seconds behind | open |
| [cold ballot names another seat](bugs/cold-ballot-names-another-seat.md) | in a removal's notice, `cold sign` named the wrong seat | fixed |
| [damage waited for a filling](bugs/damage-waited-for-a-filling.md) | a damaged segment waited for the end of a long filling | fixed |
| [damaged head hid earlier states](bugs/damaged-head-hid-earlier-states.md) | a damaged `head` hid all earlier archived states | fixed |
| [dead lane after a long fault](bugs/dead-lane-after-a-long-fault.md) | after a fault of over five minutes, a witness took actions and never got them applied | fixed |
| [dev loses its udp port](bugs/dev-loses-its-udp-port.md) | `dev` and the tests lost their UDP ports | fixed |
| [draft omits a holder](bugs/draft-omits-a-holder.md) | a test of reopening waited for ever, one time in twenty | fixed |
| [earlier nominations unseen](bugs/earlier-nominations-unseen.md) | nominations of 0.1.0 vanished from `status`, and still counted | fixed |
| [export deletes its tables](bugs/export-deletes-its-tables.md) | an export deleted its tables when its oldest file was moved away | fixed |
| [fates never come after a skip](bugs/fates-never-come-after-a-skip.md) | after a skip, Python's waiting actions got their fates minutes late or never | fixed |
| [findings had one copy](bugs/findings-had-one-copy.md) | a kill or a damaged note gave unstable rules a second try | fixed |
| [follower feeds the leavers](bugs/follower-feeds-the-leavers.md) | after a removal, a follower dropped actions while the leavers ran | fixed |
| [founding needs vouches](bugs/founding-needs-vouches.md) | a world that is founded under the service unit needs vouches | fixed |
| [fragment drafts stayed](bugs/fragment-drafts-stayed.md) | what a kill left of a fragment stayed for good | fixed |
| [full archive forgotten](bugs/full-archive-forgotten.md) | a full archive deleted history if its setting was lost before the vote to share | fixed |
| [halt wipes the line](bugs/halt-wipes-the-line.md) | a halt of 10 s wiped the line | fixed |
| [hint stops every witness](bugs/hint-stops-every-witness.md) | one verb stopped every witness, if a game's hint panicked on it | fixed |
| [history file that reads again](bugs/history-file-that-reads-again.md) | a history file that read again was denied | fixed |
| [ids that are no slot](bugs/ids-that-are-no-slot.md) | the libraries followed ids that are no citizen's | fixed |
| [index claimed unsearched ticks](bugs/index-claimed-unsearched-ticks.md) | the index claimed ticks that it had not searched | fixed |
| [interrupted export never resumes](bugs/interrupted-export-never-resumes.md) | an interrupted export failed at every later run | fixed |
| [kills put a reopening off](bugs/kills-put-a-reopening-off.md) | kills in a halt put a reopening off beyond a restored witness's allowance | open |
| [last state has a rotten page](bugs/last-state-has-a-rotten-page.md) | one flipped bit in the last state halts the world | fixed |
| [late archive never compared](bugs/late-archive-never-compared.md) | an archive that read again after its witness had rejoined was not compared | fixed |
| [late in a flood after a wipe](bugs/late-in-a-flood-after-a-wipe.md) | two ticks were late when a witness was wiped during a flood | not reproduced |
| [late votes seemed to call off](bugs/late-votes-seemed-to-call-off.md) | votes after an acceptance seemed to call it off | fixed |
| [log pruned the last copy](bugs/log-pruned-the-last-copy.md) | the log pruned the last copy of ticks whose segment had vanished | fixed |
| [log wrote over a returned disk](bugs/log-wrote-over-a-returned-disk.md) | the history log wrote over, and removed, the files of a disk that had returned | fixed |
| [lookups take the logs threads](bugs/lookups-take-the-logs-threads.md) | slow name lookups took the threads that sync the log | fixed |
| [lost network taken for a halt](bugs/lost-network-taken-for-a-halt.md) | clients said that the world had halted when only their own network was down | fixed |
| [newcomer stopped in the notice](bugs/newcomer-stopped-in-the-notice.md) | a newcomer that was stopped before its seat began stayed stopped, and the world halted at the switch | fixed |
| [newcomers sentry drops actions](bugs/newcomers-sentry-drops-actions.md) | during the notice, a newcomer's sentry takes actions and drops them | fixed |
| [no way after an expired move](bugs/no-way-after-an-expired-move.md) | TypeScript's `walkTo` said that there was no way when a move had expired | fixed |
| [old libraries wait for a record](bugs/old-libraries-wait-for-a-record.md) | on a full link, `act` of d66bea8a's libraries returns late | fixed |
| [old newcomers seated after the switch](bugs/old-newcomers-seated-after-the-switch.md) | newcomers with an old build were seated under the corrected counting | fixed |
| [old reopening ends a stop](bugs/old-reopening-ends-a-stop.md) | a reopening of an earlier epoch, shown late, ends a signer's stop | fixed |
| [outside late after stalled links](bugs/outside-late-after-stalled-links.md) | in one flood, the world stood still for 9 s after short stalls of its links | not reproduced |
| [packing certificate length](bugs/packing-certificate-length.md) | history took every certificate to be as long as the founders' | fixed |
| [page file end never moved](bugs/page-file-end-never-moved.md) | the store took its page file for as long as it was at the start | fixed |
| [page small false words](bugs/page-small-false-words.md) | the page dropped a join without a word, and other small faults | fixed |
| [page waits behind itself](bugs/page-waits-behind-itself.md) | the page waited in line behind itself | fixed |
| [panic beside strangers bars a start](bugs/panic-beside-strangers-bars-a-start.md) | a panic in a thread that reads strangers' packets barred the witness from starting | fixed |
| [passing faults cost the mark](bugs/passing-faults-cost-the-mark.md) | passing faults cost a witness its mark | half fixed |
| [piped key and a failed write](bugs/piped-key-and-a-failed-write.md) | with a piped key, one failed write hung or ended the witness | fixed |
| [player forgets a newcomer](bugs/player-forgets-a-newcomer.md) | Rust's `Player` forgot a living witness after seats were renumbered | fixed |
| [ready while actions expire](bugs/ready-while-actions-expire.md) | after a long halt, the public status says `ready` while actions expire | fixed |
| [reboot across a switch](bugs/reboot-across-a-switch.md) | one reboot across a change of seats, beside one dead seat, halted the world | fixed |
| [receipts never told](bugs/receipts-never-told.md) | receipts that a client had verified were never told | fixed |
| [rejoin as a lapsed citizen](bugs/rejoin-as-a-lapsed-citizen.md) | `rejoin` returned a client for a citizen that had lapsed | fixed |
| [removal to dead seats](bugs/removal-to-dead-seats.md) | a removal handed the world to dead seats | fixed |
| [reopening across a removal](bugs/reopening-across-a-removal.md) | a reopening across a removal takes renumbered witnesses for forgers | fixed |
| [reopening ignores a damaged state](bugs/reopening-ignores-a-damaged-state.md) | a reopening ignores the certificate of a damaged state | fixed |
| [reopening ignores archives](bugs/reopening-ignores-archives.md) | a reopening ignores the certified ticks in its members' own archives | fixed |
| [replay cleared its folder](bugs/replay-cleared-its-folder.md) | `replay --work` deleted whatever lay in the place of its state | fixed |
| [replay gave up on a slow tick](bugs/replay-gave-up-on-a-slow-tick.md) | `replay` gave up on a tick that was still arriving | fixed |
| [rotation takes a name](bugs/rotation-takes-a-name.md) | one seat vetoed a quorum's candidate by taking its name | fixed |
| [scrub forgot its place](bugs/scrub-forgot-its-place.md) | a restart lost the scrub's place, and the rot that it had found | fixed |
| [sentry takes a newcomer](bugs/sentry-takes-a-newcomer.md) | after any newcomer, every sentry kept closing the link to its witness | fixed |
| [shared history needed a state](bugs/shared-history-needed-a-state.md) | a world that shared its history stayed halted once every state was lost | fixed |
| [shared reads stalled followers](bugs/shared-reads-stalled-followers.md) | readers of shared history stalled a witness's followers | fixed |
| [shown after a lost hand over](bugs/shown-after-a-lost-hand-over.md) | `reopen show` refused a true certificate from after a lost hand-over | fixed |
| [shown certificate forgotten](bugs/shown-certificate-forgotten.md) | a restart forgets the certificate from `reopen show` | fixed |
| [shown fork ignored](bugs/shown-fork-ignored.md) | a shown certificate of another branch was accepted in silence | fixed |
| [six seeds](bugs/six-seeds.md) | random simulations that fail on time | partly fixed |
| [start hangs on the folders lock](bugs/start-hangs-on-the-folders-lock.md) | a witness that learned a hand-over while it opened its state hung for good | fixed |
| [state set aside is forgotten](bugs/state-set-aside-is-forgotten.md) | a witness sets an unreadable state aside, forgets it, and signs a second branch | fixed |
| [status judges by the wrong committee](bugs/status-judges-by-the-wrong-committee.md) | in a halt, `status` advised a risky step where a safe one would do | fixed |
| [stream takes another way](bugs/stream-takes-another-way.md) | Rust's stream failed where its lookups worked | fixed |
| [testcheck rotten pieces](bugs/testcheck-rotten-pieces.md) | an honest holder of a rotten copy was blamed | fixed |
| [thief with the links](bugs/thief-with-the-links.md) | a thief who held a seat's links could adopt a cold key | fixed |
| [turn in line thrown away](bugs/turn-in-line-thrown-away.md) | a newcomer at the front of the line went to its back | fixed |
| [two changes at once](bugs/two-changes-at-once.md) | a wiped witness that learns two changes of seats at once reports a disk failure | fixed |
| [two kept chains](bugs/two-kept-chains.md) | the command line and the libraries did not read each other's chain | fixed |
| [two tests depend on their seed](bugs/two-tests-depend-on-their-seed.md) | the tests of a rush and of a slow leader fail with some seeds | partly fixed |
| [unfit mark folder passes for a reboot](bugs/unfit-mark-folder-passes-for-a-reboot.md) | a mark folder that could not be used passed for a reboot | fixed |
| [unmounted log counts as lost](bugs/unmounted-log-counts-as-lost.md) | a log disk that was away for a while counted as lost | fixed |
| [unreadable chain taken for none](bugs/unreadable-chain-taken-for-none.md) | Python and TypeScript took an unreadable chain for none | fixed |
| [vote against adopts](bugs/vote-against-adopts.md) | after a removal, a vote against an amendment adopted it | fixed |
| [votes on sharing lose their owner](bugs/votes-on-sharing-lose-their-owner.md) | a vote on sharing followed the hot key, and not the owner | fixed |
| [votes wait in line](bugs/votes-wait-in-line.md) | no operator could vote while players had all the places | fixed |
| [waiter learns no hand overs](bugs/waiter-learns-no-hand-overs.md) | a waiter learned no hand-overs | fixed |
| [withdrawal by name](bugs/withdrawal-by-name.md) | `nominate --withdraw NAME` left the vote to remove NAME standing | fixed |
| [archived state beyond a hole](bugs/archived-state-beyond-a-hole.md) | no witness loads an archived state, so a world with holes can halt for good | fixed |
| [backup with as high a number](bugs/backup-with-as-high-a-number.md) | a backup ends an unknown state if its checkpoints' numbers are as high | fixed |
| [cancelled act sent later](bugs/cancelled-act-sent-later.md) | Python sent an action after its call was cancelled | fixed |
| [chain with a hole](bugs/chain-with-a-hole.md) | a kept chain with a hole, or behind a dangling link, was taken for none | fixed |
| [dead names under node](bugs/dead-names-under-node.md) | under Node, names whose lookups hang hold up the sound ones | fixed |
| [fates crawl after an outage](bugs/fates-crawl-after-an-outage.md) | after a long outage, fates came many minutes late | fixed |
| [late disk condemns a true log](bugs/late-disk-condemns-a-true-log.md) | a start without the disk of log and state makes the true log old | fixed |
| [unmounted archive counts as read](bugs/unmounted-archive-counts-as-read.md) | an archive whose disk is not mounted counts as read | fixed |
| [silent gateways cost a turn](bugs/silent-gateways-cost-a-turn.md) | two silent gateways cost a waiter its turn at a healthy one | fixed |
| [slow readers pass their bound](bugs/slow-readers-pass-their-bound.md) | slow readers once held more memory than their bound | fixed in the test |
| [bucket without downloads seemed healthy](bugs/bucket-without-downloads-seemed-healthy.md) | a bucket that refused every download passed for healthy | fixed |
| [doctor passed what a start refuses](bugs/doctor-passed-what-a-start-refuses.md) | `doctor` passed two settings that a start refuses | fixed |
| [full disk hid the index](bugs/full-disk-hid-the-index.md) | a nearly full disk hid the whole index | fixed |
| [going back broke the replay](bugs/going-back-broke-the-replay.md) | going back before the switch of counting left a history that could not be replayed | fixed |
| [hung bucket stalled followers](bugs/hung-bucket-stalled-followers.md) | a bucket that hung stalled a witness's followers | fixed |
| [parity came too late](bugs/parity-came-too-late.md) | beside a quick download, a vote's parity came too late | fixed |
| [zstd shortage counted as a bug](bugs/zstd-shortage-counted-as-a-bug.md) | memory that zstd was refused counted as a bug | fixed |
| [a queue for each link](bugs/a-queue-for-each-link.md) | each link of a cheat held its own unread answers | fixed |
| [absent keys refused](bugs/absent-keys-refused.md) | no vouch counted beside a bucket that refuses absent keys | fixed |
| [dispute over a lost parent](bugs/dispute-over-a-lost-parent.md) | equal builds can seem to differ | fixed |
| [false record of any size](bugs/false-record-of-any-size.md) | one source could take over a gigabyte with a false record of any tick | fixed |
| [gateway limits after growth](bugs/gateway-limits-after-growth.md) | a gateway kept the limits of its old number of seats | fixed |
| [heavy streams on a full link](bugs/heavy-streams-on-a-full-link.md) | on a full link, players skipped ticks, and heavy streams cost light ones their places | fixed |
| [many addresses fill the proxy](bugs/many-addresses-fill-the-proxy.md) | some dozens of addresses can fill the shipped nginx | partly fixed |
| [neighbours kept from joining](bugs/neighbours-kept-from-joining.md) | a script keeps the neighbours at its address from joining | open |
| [newcomer logs a halt](bugs/newcomer-logs-a-halt.md) | a newcomer logged a halt at a switch that was on time | fixed |
| [notes removed before rewritten](bugs/notes-removed-before-rewritten.md) | hand-overs and shown certificates could lose their last copy when they were rewritten | fixed |
| [one request ends another](bugs/one-request-ends-another.md) | at a sentry, one join's answer refused the others of its stream | fixed |
| [operators small false words](bugs/operators-small-false-words.md) | four small false words of the operator's commands | fixed |
| [replay from one archive](bugs/replay-from-one-archive.md) | a replay from one archive of a sharing world could fail at its end | fixed |
| [resume passes the line](bugs/resume-passes-the-line.md) | anybody passes the line by claiming to resume | open |
| [secret in a followed path](bugs/secret-in-a-followed-path.md) | a follower published a secret in the path of a URL that it follows | fixed |
| [act waits while a stream trails](bugs/act-waits-while-a-stream-trails.md) | while a stream trails, `act` does not return an applied fate | fixed |
| [archive away for a moment](bugs/archive-away-for-a-moment.md) | an archive that was away for a moment counted as missing once it was back | fixed |
| [disks come back one by one](bugs/disks-come-back-one-by-one.md) | disks that came back one by one made the true log old | fixed |
| [earlier state comes first](bugs/earlier-state-comes-first.md) | witnesses took a state from before a hole, though an archive had a later one | fixed |
| [note in an unread archive](bugs/note-in-an-unread-archive.md) | the note of followed ticks excused an archive that was never read | fixed |
| [unoptimised build overflowed its stack](bugs/unoptimised-build-overflowed-its-stack.md) | an unoptimised build overflowed its stack at every start | fixed |
| [archive not read again](bugs/archive-not-read-again.md) | a witness signed a reopening on an old look at its archive, or on a look at its mount point | fixed |
| [clients requests to odd fronts](bugs/clients-requests-to-odd-fronts.md) | node read a refusal's body without a limit, and Python gave up a POST on a closed connection | fixed |
| [command line played another game](bugs/command-line-played-another-game.md) | the command line played in another game's world | fixed |
| [courier missed the slots door](bugs/courier-missed-the-slots-door.md) | the courier of a join missed the slot's own door | fixed |
| [draft taken for a note](bugs/draft-taken-for-a-note.md) | a test took a note's draft for the note | fixed |
| [false hand overs shut out a successor](bugs/false-hand-overs-shut-out-a-successor.md) | one stranger's false hand-overs kept a successor from being heard | fixed |
| [filled hole bars the replay](bugs/filled-hole-bars-the-replay.md) | after a reopening with holes no witness replayed, though the holes were filled | fixed |
| [follower dropped an action as its link died](bugs/follower-dropped-an-action-as-its-link-died.md) | a follower dropped an accepted action when its link had just gone silent | fixed |
| [follower fed a cut off source](bugs/follower-fed-a-cut-off-source.md) | a follower gave its actions to a source that was cut off | half fixed |
| [followers in a ring](bugs/followers-in-a-ring.md) | followers in a ring stayed ready while no witness took actions | fixed |
| [greedy readers](bugs/greedy-readers.md) | greedy readers starved followers, and had leaves hashed for free | partly fixed |
| [half a ballot](bugs/half-a-ballot.md) | `cold submit` said "Counted" for half a ballot | fixed |
| [halt dropped the front of the line](bugs/halt-dropped-the-front-of-the-line.md) | a halt sent the first in line to its end | fixed |
| [hand over ahead of its record](bugs/hand-over-ahead-of-its-record.md) | an archived hand-over bound a reopening to a tick that nobody could reach | partly fixed |
| [innocent action named](bugs/innocent-action-named.md) | a report of nondeterministic rules could blame an innocent action | fixed |
| [join at a follower in a full world](bugs/join-at-a-follower-in-a-full-world.md) | a newcomer at a follower could not join while the witnesses were full | fixed |
| [kill while entering](bugs/kill-while-entering.md) | a kill while a member entered a reopening cost its log | fixed |
| [late amendment counted](bugs/late-amendment-counted.md) | `cold submit` said "Counted" for an amendment that came too late | fixed |
| [late log beside an outage](bugs/late-log-beside-an-outage.md) | a late log disk beside a bucket's outage made the true log old | fixed |
| [leaver denied its archive](bugs/leaver-denied-its-archive.md) | a retired witness without its log denied its archive | fixed |
| [leaver raised false alerts](bugs/leaver-raised-false-alerts.md) | a retired witness raised false alerts | fixed |
| [mender ended a doubt](bugs/mender-ended-a-doubt.md) | the mender ended the doubt about a damaged last record | fixed |
| [one refusal spoke for all](bugs/one-refusal-spoke-for-all.md) | one door's refusal of a join passed for that of all witnesses | fixed |
| [only the leaver has the base](bugs/only-the-leaver-has-the-base.md) | stopped members did not ask the leaver, who alone had the base | fixed |
| [pause lets turns lapse](bugs/pause-lets-turns-lapse.md) | a pause of a gateway let the turns in its line lapse | fixed |
| [rotation takes a key](bugs/rotation-takes-a-key.md) | one seat could veto a quorum's candidate by taking its key | fixed |
| [rotten state beside a dead seat](bugs/rotten-state-beside-a-dead-seat.md) | one flipped bit in the last state halted the world beside a dead seat | fixed |
| [rush on few cores](bugs/rush-on-few-cores.md) | on too few cores, ticks are late as a rush begins | open |
| [silent source called wrong](bugs/silent-source-called-wrong.md) | `replay` blamed the URL and the founding record for a slow witness | fixed |
| [simulated gateway was not paced](bugs/simulated-gateway-was-not-paced.md) | the simulated gateway wrote to a shared link all at once | fixed |
| [slack below sixteen seats](bugs/slack-below-sixteen-seats.md) | below 16 seats, shared history seemed to have too little slack | fixed |
| [slow after two storms](bugs/slow-after-two-storms.md) | after two storms, the quorum was on the clock too late | partly fixed |
| [sockets after growth](bugs/sockets-after-growth.md) | a witness opened sockets for new seats only at its next start | fixed |
| [status advised a refused cancel](bugs/status-advised-a-refused-cancel.md) | around a restarted member, `status` gave wrong advice | fixed |
| [two alerts at the wrong time](bugs/two-alerts-at-the-wrong-time.md) | one alert ended too soon, and one came too early | fixed |
| [waiting newcomer said ready](bugs/waiting-newcomer-said-ready.md) | a newcomer that waited for its election said `ready` | fixed |
| [waiver dropped an unread archive](bugs/waiver-dropped-an-unread-archive.md) | a waiver for an attestation also waived an unread archive | fixed |
| [check forgot the sync at opening](bugs/check-forgot-the-sync-at-opening.md) | the simulator's check forgot that opening a file syncs it | fixed |
| [stop waits for leisure](bugs/stop-waits-for-leisure.md) | on a full machine, a stop waits for work of the lowest priority | fixed |
| [log line split a traced call](bugs/log-line-split-a-traced-call.md) | a line of the log split a traced call | fixed |
| [halts that wait for operators](bugs/halts-that-wait-for-operators.md) | some halts wait for operators, although faults should cost only time | open |
| [logins wait at a growth](bugs/logins-wait-at-a-growth.md) | logins wait at a growth whose newcomers have just rebooted | partly fixed |
| [advice forgot the absent](bugs/advice-forgot-the-absent.md) | `status` advised vouches and a risky reopening, although an absent witness could end the halt | fixed |
| [destructor aborts the node](bugs/destructor-aborts-the-node.md) | a game's destructor that panics while its call is undone aborts every witness | open |
| [exit when a disk failed again](bugs/exit-when-a-disk-failed-again.md) | a witness exited when its disk failed again | fixed |
| [failed state cost later periods](bugs/failed-state-cost-later-periods.md) | one failed state cost those of the next ten minutes | fixed |
| [known delays could hide worse](bugs/known-delays-could-hide-worse.md) | three checks of the lab could hide a failure | fixed |
| [long reports held the thread](bugs/long-reports-held-the-thread.md) | long reports that cheats sent together held the ordering thread | fixed |
| [long terms carried no actions](bugs/long-terms-carried-no-actions.md) | in a far world, a cheat that claimed nothing kept the long term's cut empty | fixed |
| [paused client verifies its backlog](bugs/paused-client-verifies-its-backlog.md) | a paused TypeScript client verifies its whole backlog | fixed |
| [restores that spared the key](bugs/restores-that-spared-the-key.md) | a log that went back passed for the true one, although the key's folder had not gone back | fixed |
| [slow disks and far links](bugs/slow-disks-and-far-links.md) | slow disks and far links make ticks late | open |
| [starved gateways](bugs/starved-gateways.md) | gateways that all lack processor time serve late, and actions expire | open |
| [unfinished state kept the disk full](bugs/unfinished-state-kept-the-disk-full.md) | an unfinished archived state kept the disk full | fixed |
| [stranded members](bugs/members-stranded-by-their-disks.md) | disks that change just after a reopening leave a base that too few can reach | open |
| [mounts that the note misses](bugs/mounts-that-the-note-misses.md) | a witness wrote beneath mount points that it had not noted | fixed |
| [stalled downloads](bugs/downloads-stalled-on-full-cores.md) | two downloads of the state stood still on full cores | fixed |
| [left by the last fixes](bugs/left-by-the-last-fixes.md) | what independent tests of the last fixes found | open |
| [no seed founded a new world](bugs/no-seed-founded-a-new-world.md) | no random seed founded a world with the corrected counting | fixed |
| [stale first tick](bugs/stale-first-tick.md) | a cheating gateway can begin a stream with an old tick, and then skip | fixed |
| [a cut off witnesss relay said all is well](bugs/a-cut-off-witnesss-relay-said-all-is-well.md) | the relay of a cut-off witness said that all is well | fixed |
| [a relay passed on its followers no](bugs/a-relay-passed-on-its-followers-no.md) | a relay passed on its follower's "I lack it" | fixed |
| [a relay replayed an outage](bugs/a-relay-replayed-an-outage.md) | a relay replayed an outage tick by tick | fixed |
| [a search lost its progress](bugs/a-search-lost-its-progress.md) | a search of skipped ticks lost its progress with each move | fixed |
| [a skip without surroundings](bugs/a-skip-without-surroundings.md) | a relay sent skips without surroundings | fixed |
| [abandoned lookups cut a relay off](bugs/abandoned-lookups-cut-a-relay-off.md) | abandoned lookups cut a relay off from its witness | fixed |
| [abort at a stop](bugs/abort-at-a-stop.md) | a stop soon after a start aborted the witness | fixed |
| [build gave another commits module](bugs/build-gave-another-commits-module.md) | `hollowmere build` gave another commit's module, or another game's | fixed |
| [call off removes guardians](bugs/call-off-removes-guardians.md) | "Call the change off" removed the guardians | fixed |
| [cancellation stops a revocation](bugs/cancellation-stops-a-revocation.md) | `cancel_recovery` kept a revocation from being signed anew | fixed |
| [deep recursion overflowed the native stack](bugs/deep-recursion-overflowed-the-native-stack.md) | a valid module overflowed the native stack, and stopped every witness for good | fixed |
| [failed clearing keeps stakes](bugs/failed-clearing-keeps-stakes.md) | a failed clearing destroyed its traders' stakes | fixed |
| [fates crawled behind a relay](bugs/fates-crawled-behind-a-relay.md) | fates crawled behind a relay | fixed |
| [headroom took a third of the cap](bugs/headroom-took-a-third-of-the-cap.md) | the lanes' headroom took a third of a tight cap | fixed |
| [hung disks were all well](bugs/hung-disks-were-all-well.md) | a disk that hung or was away was "all is well" | fixed |
| [migration begins at anothers place](bugs/migration-begins-at-anothers-place.md) | a migration began where an earlier one was cut off | fixed |
| [module that refuses the world](bugs/module-that-refuses-the-world.md) | a module that refused the world's parameters could come into force | fixed |
| [mute lists leak](bugs/mute-lists-leak.md) | muted citizens showed after a reload, in other tabs and to spectators | fixed |
| [named pages one by one](bugs/named-pages-one-by-one.md) | a stream that named many busy pages never kept up at a relay | fixed |
| [no fate on a full link](bugs/no-fate-on-a-full-link.md) | on a full link or in line, a returning player got no tick and no fate | fixed |
| [old backup drops a key](bugs/old-backup-drops-a-key.md) | a restored citizen file could drop a key that opens letters | fixed |
| [one share for a carrier behind a relay](bugs/one-share-for-a-carrier-behind-a-relay.md) | behind a relay, all players at one address had one share | fixed |
| [page drops letters](bugs/page-drops-letters.md) | the page dropped its copies of read and sent letters | fixed |
| [page forgets the last key](bugs/page-forgets-the-last-key.md) | the page forgot a citizen's last key | fixed |
| [passkey never read back](bugs/passkey-never-read-back.md) | a passkey that restored nothing was called saved | fixed |
| [recover leads away from its key](bugs/recover-leads-away-from-its-key.md) | `recover` sent a player away from the approved key | fixed |
| [recovery ends in silence](bugs/recovery-ends-in-silence.md) | a recovery ended in silence | fixed |
| [rehearsal repeats a migrations first tick](bugs/rehearsal-repeats-a-migrations-first-tick.md) | `try-module` reported no bug for a migration that fails | fixed |
| [replaced key loses letters](bugs/replaced-key-loses-letters.md) | the page's "Replace this key" destroyed letters | fixed |
| [revoked bot walks for ever](bugs/revoked-bot-walks-for-ever.md) | a bot whose key was revoked walked for ever | fixed |
| [second key crowds out recovery](bugs/second-key-crowds-out-recovery.md) | a second key could block its owner's verbs of recovery | fixed |
| [sets lost in json](bugs/sets-lost-in-json.md) | `social.hidden` did not survive JSON | fixed |
| [slow disk in a bare quorum](bugs/slow-disk-in-a-bare-quorum.md) | one somewhat slow disk stopped a bare quorum | fixed |
| [small faults of the page](bugs/small-faults-of-the-page.md) | small faults of the page | fixed |
| [social deeds before the wait](bugs/social-deeds-before-the-wait.md) | deeds that name a handle failed in a halt, and letters with a fast clock | fixed |
| [the checker passed late fates](bugs/the-checker-passed-late-fates.md) | the checker passed fates that took minutes | fixed |
| [timers cannot grow memory](bugs/timers-cannot-grow-memory.md) | `wake` and `migrate` could never grow their memory | fixed |
| [true disk refused after a reboot](bugs/true-disk-refused-after-a-reboot.md) | a true disk was refused after a reboot | fixed |
| [upgrade on a stale pledge](bugs/upgrade-on-a-stale-pledge.md) | an upgrade began without seats that had gone back | fixed |
| [upload calls an amendment off](bugs/upload-calls-an-amendment-off.md) | `amend` hid that a vote can call an adopted amendment off | fixed |
| [uploads passed a relay](bugs/uploads-passed-a-relay.md) | strangers' uploads passed a relay, and filled its witness's link | fixed |
| [votes on a hidden log](bugs/votes-on-a-hidden-log.md) | a witness voted on a hidden log | fixed |
| [a fate waits for its record in line](bugs/a-fate-waits-for-its-record-in-line.md) | in line, `act()` hung though the client had the receipt | fixed |
| [a late answer taken for a lie](bugs/a-late-answer-taken-for-a-lie.md) | after a stall, an honest gateway's answer was taken for a lie | fixed |
| [a late gateway holds fates back](bugs/a-late-gateway-holds-fates-back.md) | one bad gateway could hold a player's fates back for ever | fixed |
| [archive alarm outlasted its error](bugs/archive-alarm-outlasted-its-error.md) | an archive's alarm outlasted a failed refill | fixed |
| [copied export lacked actions](bugs/copied-export-lacked-actions.md) | an export that went on from a copy lacked actions for good | fixed |
| [copied note made a full archive](bugs/copied-note-made-a-full-archive.md) | a seat that copied in a full archive's files became one, in silence | fixed |
| [cut archive was called whole](bugs/cut-archive-was-called-whole.md) | `doctor` called a half-copied archive whole | fixed |
| [describe blocks the gateway](bugs/describe-blocks-the-gateway.md) | a module's `describe` blocks the gateway | fixed |
| [doctor did not call relays](bugs/doctor-did-not-call-relays.md) | `doctor` did not call relays' URLs, and blamed UDP | fixed |
| [duckdb and a growing file](bugs/duckdb-and-a-growing-file.md) | duckDB fails on an export that is kept current | fixed |
| [empty cache name meant here](bugs/empty-cache-name-meant-here.md) | an empty `XDG_CACHE_HOME` meant the current folder | fixed |
| [folder of a page was served wrongly](bugs/folder-of-a-page-was-served-wrongly.md) | a page's folder was served wrongly | fixed |
| [follower ignored second urls](bugs/follower-ignored-second-urls.md) | a follower used only the first URL of each seat | fixed |
| [following export needed its source](bugs/following-export-needed-its-source.md) | a following export ended if its source was away at its start | fixed |
| [full disk looked like opening](bugs/full-disk-looked-like-opening.md) | with a full log disk, `status` said that the witness was reading it | fixed |
| [full log blocked a new archive](bugs/full-log-blocked-a-new-archive.md) | a full log blocked the replacement of the archive whose death had filled it | fixed |
| [gateways are never learned](bugs/gateways-are-never-learned.md) | citizen files and running bots never learn new gateways | open |
| [hand overs in the log were not read](bugs/hand-overs-in-the-log-were-not-read.md) | `verify` and a start ignored the hand-overs in the log | fixed |
| [in area worked before it was charged](bugs/in-area-worked-before-it-was-charged.md) | `in_area` worked before it was charged | fixed |
| [late ticks bring connections](bugs/late-ticks-bring-connections.md) | a late tick brings a storm of connections | partly fixed |
| [letters stayed shut after an interruption](bugs/letters-stayed-shut-after-an-interruption.md) | letters stayed shut after an interrupted `replace-key` | fixed |
| [limit on address space](bugs/limit-on-address-space.md) | a limit on address space passes the start, and then crashes the node | fixed |
| [line beside a narrow link](bugs/line-beside-a-narrow-link.md) | players stand in line beside a link that has room | open |
| [moved key was never synced](bugs/moved-key-was-never-synced.md) | a power cut after a move emptied the key and its notes | fixed |
| [old state made the archive missing](bugs/old-state-made-the-archive-missing.md) | a state from a backup made the true archive "missing" | fixed |
| [one gateway freezes the page](bugs/one-gateway-freezes-the-page.md) | one gateway freezes the page | partly fixed |
| [refused notice hid halts](bugs/refused-notice-hid-halts.md) | one refused notice kept later halts from being posted | fixed |
| [relay repeats its followers lie](bugs/relay-repeats-its-followers-lie.md) | a relay repeats its follower's lie | fixed |
| [relay under two urls](bugs/relay-under-two-urls.md) | two URLs of one relay broke its link several times a second | fixed |
| [reserve was never taken again](bugs/reserve-was-never-taken-again.md) | a witness that once started on a full disk never took its reserve | fixed |
| [restart ended on unreadable settings](bugs/restart-ended-on-unreadable-settings.md) | a witness that restarted itself ended if it could not read its settings | fixed |
| [returning witnesses end the patience](bugs/returning-witnesses-end-the-patience.md) | returning witnesses end a bare quorum's patience too soon | fixed |
| [searches fill a relays link](bugs/searches-fill-a-relays-link.md) | strangers' searches fill a witness's link to its relay | fixed |
| [sentries blamed the newcomer](bugs/sentries-blamed-the-newcomer.md) | in a halt, sentries ended a join with a false reason | fixed |
| [sentry does not share a full lane](bugs/sentry-does-not-share-a-full-lane.md) | behind a sentry a full lane is not shared | open |
| [sentry named no other gateway](bugs/sentry-named-no-other-gateway.md) | a sentry without an address list stranded its players | fixed |
| [small logs after a long halt](bugs/small-logs-after-a-long-halt.md) | small logs after a long halt | fixed |
| [stolen cores in a bare quorum](bugs/stolen-cores-in-a-bare-quorum.md) | stolen cores slow a bare quorum | open |
| [strangers text in the terminal](bugs/strangers-text-in-the-terminal.md) | `--json` passed controls to the terminal, and plain output garbled many scripts | fixed |
| [two relays make a false halt](bugs/two-relays-make-a-false-halt.md) | two relays of one witness count as two witnesses | fixed |
| [verify refused true answers](bugs/verify-refused-true-answers.md) | `verify` called an honest witness's entities false | fixed |
| [tests that raced on a crowded machine](bugs/tests-that-raced-on-a-crowded-machine.md) | tests that raced on a crowded machine | fixed |
| [a flooders door](bugs/a-flooders-door.md) | actions expire at the door of a witness that floods | fixed |
| [stale notes of disks](bugs/stale-notes-of-disks.md) | sound nodes were refused for a note that was out of date | fixed |
| [the keys disk is not held](bugs/the-keys-disk-is-not-held.md) | the key's disk is neither held nor watched | fixed |
| [deed at the start of a halt](bugs/deed-at-the-start-of-a-halt.md) | `act write` fails if a halt begins just after it starts | open |
| [ended key counted as copied](bugs/ended-key-counted-as-copied.md) | the page forgot a replaced key whose only copy it refused | fixed |
| [old tab deletes replaced key](bugs/old-tab-deletes-replaced-key.md) | an open tab of 0.2.0 deleted the key that a new tab replaced | fixed |
| [own change of guardians alarms](bugs/own-change-of-guardians-alarms.md) | a second tab made the player's own change of guardians look like a stranger's | fixed |
| [recovery silent on old storage](bugs/recovery-silent-on-old-storage.md) | a finished recovery raised no alarm in a browser that had last run 0.2.0 | fixed |
| [silent host at a first visit](bugs/silent-host-at-a-first-visit.md) | the page gave up on a host that was silent once | fixed |
| [taker hides behind a second key](bugs/taker-hides-behind-a-second-key.md) | whoever recovered a citizen could hide behind a second key | fixed |
| [a clean stop logged an error](bugs/a-clean-stop-logged-an-error.md) | a clean stop logged an error | fixed |
| [a search after every move](bugs/a-search-after-every-move.md) | a search after every move | fixed |
| [a stall counted as a full link](bugs/a-stall-counted-as-a-full-link.md) | a stall counted as a full link | fixed |
| [a stalling witness slows its relay](bugs/a-stalling-witness-slowed-its-relay.md) | a stalling witness slows its relay | fixed |
| [a relay was blind to its queue](bugs/a-relay-was-blind-to-its-queue.md) | a relay did not notice that its link had become slower | fixed |
| [a blip emptied an older relay](bugs/a-blip-emptied-an-older-relay.md) | a witness's blip made its relay of 0.2.0 shed players for 30 s | fixed |
| [a stalled witness keeps its players](bugs/a-stalled-witness-keeps-its-players.md) | a witness that stalls whole or saves slowly does not trail | open |
| [relays do not recover from a storm](bugs/relays-do-not-recover-from-a-storm.md) | at 250,000 players, relays that fell behind sent everybody away again and again | open |
| [two trials shared their marks](bugs/two-trials-shared-their-marks.md) | a trial that ended removed the marks of another | fixed |
| [a pipe that was removed at once](bugs/a-pipe-that-was-removed-at-once.md) | a witness could fail to start with a key from a pipe | fixed |
| [the lab hid the upcoming tick](bugs/the-lab-hid-the-upcoming-tick.md) | in a workload with a cheat, every relay had its ticks late | fixed |
| [added branches beat the limits on compiling](bugs/added-branches-beat-the-limits-on-compiling.md) | a valid module of 44 kB took 25 s and 4.7 GB to compile | fixed |
| [bulk writes merged all locals](bugs/bulk-writes-merged-all-locals.md) | bulk writes of unknown length took 9 times the memory to compile | fixed |
| [a whole old export was refused](bugs/whole-old-export-was-refused.md) | an export of 0.2.0 was refused if its last action was a seat's | fixed |
| [the key's disk came back unnoticed](bugs/the-keys-disk-came-back-unnoticed.md) | no tick is noted beside the key until a restart | fixed |
| [modules were untried on arm](bugs/modules-were-untried-on-arm.md) | nobody had run a module on ARM | fixed |
| [new worlds on native rules](bugs/new-worlds-on-native-rules.md) | new worlds could be founded on rules that nothing guards | fixed |
| [players who stayed at a late gateway](bugs/players-who-stayed-at-a-late-gateway.md) | players who stayed at a late gateway | fixed |
| [a fallen cap returned slowly](bugs/a-fallen-cap-returned-slowly.md) | a cap that fell needed 20 s to double | open |
| [a known key returned in silence](bugs/a-known-key-returned-in-silence.md) | a key that the page had seen became an owner's in silence | fixed |
| [a lost root disk under the unit](bugs/a-lost-root-disk-under-the-unit.md) | under the service unit, a lost root disk needed a step that the guide leaves out | fixed |
| [a scratch volume bars every start](bugs/a-scratch-volume-bars-every-start.md) | a scratch volume inside a container's volume barred every later start | fixed |
| [attested tick forgotten at a reboot](bugs/attested-tick-forgotten-at-a-reboot.md) | a reopening left out an attested tick without a word | fixed for a halt |
| [couriers used up the moves](bugs/couriers-used-up-the-moves.md) | couriers used up the tries for leaving censors | fixed |
| [idle doors refused beside a dead third](bugs/idle-doors-refused-beside-a-dead-third.md) | with a third dead, idle doors refused | partly fixed |
| [names turned the text](bugs/names-turned-the-text.md) | a name turned the text around it | fixed |
| [one answer hung a client](bugs/one-answer-hung-a-client.md) | one gateway's answer hung the TypeScript client, the page and the Python client | fixed |
| [slow disks were always excused](bugs/slow-disks-were-always-excused.md) | the checker excused any slow disk | fixed |
| [warnings went unread](bugs/warnings-went-unread.md) | warnings went unread, and two were false | fixed |
| [witnesses stayed behind](bugs/witnesses-stayed-behind.md) | witnesses stayed behind at the record's load | open |
| [a shared scene waited for its first reader](bugs/a-shared-scene-waited-for-its-first-reader.md) | a shared scene waited for its first reader | fixed |
| [held actions blamed the door](bugs/held-actions-blamed-the-door.md) | after an overload, clients blamed doors for actions that they held back themselves | partly fixed |
| [an old request for a proof](bugs/an-old-request-for-a-proof.md) | a relay or a follower forgot a request for a proof after 3 s | fixed |
| [a moved follower refuses its archive](bugs/a-moved-follower-refuses-its-archive.md) | a follower on another machine refuses its copied archive | open |
| [a download halted a bare quorum](bugs/a-download-halted-a-bare-quorum.md) | a starved witness needed 80 s for a download, while the world needed its signature | open |
| [players are back later](bugs/players-are-back-later.md) | after a halt or a rush, players need over 10 s again | open |
