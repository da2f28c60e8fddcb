# The Python client

**Decision.** The Python client is written in Python from `docs/reference/protocol.md`, on arkworks, libsodium and BLAKE3. Each connection has a verifier of its own,
and after a gap the fates of waiting actions are proved over HTTP. It leaves out the search for a near witness, hedging and recall.
**Reason.** One wheel then runs everywhere, a reader can check it against the specification, and it is a third test of that specification.
What it leaves out costs time in rare cases, and never a right answer.

## Options

Only the chosen ones were built.

| Question | Chosen | Against |
| --- | --- | --- |
| Bind the Rust client, or write one? | write | A binding has the whole control loop for free, but needs a wheel for each platform, or Rust on the user's machine |
| Start from the audit's client? | no | The audit would then check a system with a part of that system |
| BLS | `py-arkworks-bls12381`, which is typed and hashes to G1 under our tags | Ethereum's and Chia's libraries fix the other variant, with signatures in G2 |
| Borsh | 200 lines that read layouts from type annotations | `borsh-construct` had its last release in 2021, and its values have no static types |
| HTTP and WebSockets | `aiohttp`, which does both | two libraries |

**A verifier for each connection.** The other clients keep one set of scenes for both connections, so a delta from one witness may meet another's thinning, and the specification needs a kind of failure that convicts nobody.
Here a new connection resumes without scenes, and is checked only against what it sent itself. That costs one set of whole scenes for each connection, and a second check of each certificate during a trial.

**Gaps.** Recall needs the arithmetic of windows and a search that a witness can drag out. `GET /v1/fate` gives one proof, which the client verifies anyway for lookups.
The price is that a caller does not learn what its citizen's other keys did in the gap. Never skipping would have been smaller still, but a laptop that slept for a day would then check 144,000 certificates, which is five minutes.

**Tables.** Items, recipes and creatures are generated from the Rust by the test that generates the page's, with `Literal` types, so `mypy` catches a misspelt good.

## Figures

In a dev world with 1,800 entries in sight, following a citizen took 6.4 ms of processor time a tick, of which a certificate is 2.0 ms (one run, on a busy machine).
Every scene is hashed anew in each tick, so the cost grows with the crowd. It was not measured in a large one, nor under load.

The protocol's vectors passed on the first run, lies included. Against running witnesses, a stand-in hides a receipt, holds ticks back, falls silent and swallows actions, and each time the client must
lose no tick and get one receipt. Another test kills the client's witness, and then a second one, which halts the world.

In one halt of 60 s among four witnesses, the client opened 7 connections. Its waiting action was proved expired 0.3 s after the heal, and the next had applied 0.4 s later.
