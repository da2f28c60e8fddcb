# One index could hide an action from a citizen's past

**Fixed,** as long as one index in reach is honest.

**Cause.** `Explorer.past` took the first index that named any tick, and stayed with it.

**Fix.** It asks every index that eight gateways name, all at once, checks each tick that they name, and takes the newest ten. Simply joining the lists would skip ticks:
a list that passes some over reaches further back than an honest one, and the next page would begin there.

**Cost.** A page costs eight requests and one for each index, and waits up to 10 s for silent ones.

**What remains.** If all of them leave a tick out, only the account's last 512 numbers show it. A header commits to one tick's receipts and to nothing across ticks,
so proving that an action is in no tick takes a proof for every tick.

**Tests.** "an index hides nothing while another is honest", in `web/test/explorer.test.ts`.
