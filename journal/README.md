# The journal

One file for each decision: the problem, the options with their figures, what failed, and the wrong guesses. A figure is of the commit
named beside it, and [bench/](../bench/README.md) has the present ones. Where a losing design was built, `git show` its commit.

| | The question |
| --- | --- |
| **An action's way** | |
| [signatures](signatures.md) | Which signatures, certificates and hashes? |
| [lanes](lanes.md) | How do 2 MB a tick reach 64 witnesses in one hop? |
| [ordering-engine](ordering-engine.md) | Whose consensus, and what had to be built around it? |
| [leaders](leaders.md) | Who leads, so that failed leaders do not add up? |
| [censorship](censorship.md) | When may a voter blame a leader for what its cut leaves out? |
| [starving](starving.md) | How does a witness get what cheats keep from it, when half of those who claim it lie? |
| [seed](seed.md) | Where do dice come from that no player can foresee, without a further hop? |
| [orderer](orderer.md) | How is ordering tested without a runtime, a log or an engine? |
| [cometbft](cometbft.md) | Would an engine off the shelf have done? |
| [execution](execution.md) | How do 18,000 actions run in 100 ms? |
| [compare-before-signing](compare-before-signing.md) | How does the world survive a split vote? |
| [witness-core](witness-core.md) | How is the running witness built, so that it can be tested directly, and what does a failed assertion do? |
| [delivery](delivery.md) | What is left to do for a player when the certificate comes? |
| [showing](showing.md) | What must be on the disk before a player sees a tick? |
| [receipts](receipts.md) | How is it proved that an action never applied? |
| [crowds](crowds.md) | How does a tick reach 15,000 players, or 7,000 in one place? |
| [scenes](scenes.md) | How does a scene cost only what changed in it, and what is shown of 215,000 in one place? |
| [failover](failover.md) | When should a client leave its witness? |
| [recovery](recovery.md) | How are players back as soon as the world is? |
| [control-loop](control-loop.md) | What bounds the connections and copies that players add to any trouble? |
| [patience](patience.md) | How late may an action be, when a late world and a censor look alike? |
| [catching-up](catching-up.md) | What does it cost a gateway to give all its players the ticks of a halt? |
| [nearest](nearest.md) | How does it find a near one, when the near ones may be cheats? |
| [browser](browser.md) | Can a page check every tick while it draws a crowd? |
| [drawing-the-map](drawing-the-map.md) | How does the page draw 2,000 citizens without a GPU, and rest when little moves? |
| [one-click](one-click.md) | Does a click get as much from a tick as a script? |
| [keys-in-a-browser](keys-in-a-browser.md) | How does a citizen outlive the witness that served its page? |
| [python-client](python-client.md) | How small can a client be that still verifies everything? |
| [packages](packages.md) | How does a stranger install it, and get a bot running in a minute? |
| **The world** | |
| [lazy-rules](lazy-rules.md) | How do 3 million things live without being touched? |
| [adventure](adventure.md) | What makes the game last an evening, give a script no edge, and able to grow? |
| [exactly-once](exactly-once.md) | What must be remembered so that nothing applies twice? |
| [joining](joining.md) | Who gets a slot, when keys are free? |
| [market](market.md) | How do 400,000 trade, so that neither speed nor numbers count and every cost is bounded? |
| [gift-and-land](gift-and-land.md) | What may a newcomer have and hold, when a swarm can be ten thousand newcomers? |
| [game-interface](game-interface.md) | What is the engine's, and what may a game touch? |
| [state-tree](state-tree.md) | How is one state undone, read and saved all at once? |
| [storage-layout](storage-layout.md) | How do 20 GB lie on a disk? |
| [history](history.md) | How is every tick kept, though any disk may be lost? |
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
| [links](links.md) | How does a witness that starts, or has moved, get all its links at once? |
| [clocks](clocks.md) | What may a wrong clock cost, and who tells the operator? |
| [catch-up](catch-up.md) | How does it get 20 GB from peers who may lie? |
| [peers](peers.md) | What does a witness remember of each peer, and what does a cheat suffer? |
| [fetcher](fetcher.md) | Whom does it ask for ticks and state, so that cheats cost little time? |
| [replay](replay.md) | How does a witness that slept gain on the world? |
| [signing-again](signing-again.md) | Where do the seconds go after a restart or a pause, and when is a checkpoint due? |
| [followers](followers.md) | How are more players served without more votes? |
| [explorer](explorer.md) | How does a stranger check a tick, an action or a citizen's past, through an index that may lie? |
| [floods](floods.md) | What can 21 cheats make the rest do? |
| [gateway-budgets](gateway-budgets.md) | What can one script make a gateway hold or send, and who yields when it is full? |
| [fair-door](fair-door.md) | Whose actions get in when a lane is full? |
| [overload](overload.md) | What happens when players ask for more than it can do? |
| [work](work.md) | How much may one tick hold, and who gets to fill it? |
| [memory](memory.md) | What do full ticks leave in memory, and what bounds it? |
| [capacity](capacity.md) | What kept four cores from three times the peak? |
| [slow-machines](slow-machines.md) | What if the leader, or over a third of the machines, is slow? |
| [half-a-core](half-a-core.md) | How do 64 witnesses fit on one machine? |
| [full-size](full-size.md) | What holds on 64 machines, and what gives way first? |
| **How we know** | |
| [checker](checker.md) | How do bots and a checker avoid flattering us? |
| [excuses](excuses.md) | What does the checker let pass, and how often? |
| [fault-injection](fault-injection.md) | How are real processes broken, with no switch in what ships? |
| [cheats](cheats.md) | How is a witness made to cheat plausibly? |
| [hostile-players](hostile-players.md) | What can one laptop with free keys do, and how do attacks keep up with the defences? |
| [simulator](simulator.md), [simulator-bugs](simulator-bugs.md) | What do thousands of seeds show, what does work cost in them, and what did they find? |
| [planted-bugs](planted-bugs.md) | Can those checks fail at all? |
| [test-suite](test-suite.md) | How do 600 tests run in minutes, and how do their helpers stay out of what ships? |
| [model-checks](model-checks.md) | What can one cheat of four do to the rules of ordering, if every move is tried? |
| [determinism](determinism.md) | Does every machine compute the same bits? |
| [audit](audit.md) | What did a checker find that was written from the documents alone? |
