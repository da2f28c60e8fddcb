# One handshake for rejoining

The nonce stays. The rules for a halt, with the roll call and the consents, were replaced by those of [restarts.md](restarts.md).

**Decision.** A witness that starts draws one nonce, and sends one `RollCall`. Each peer's one answer shows the caller's last votes and its attestations.
The handshake lives in `witness` (`replica/roll_call.rs`). Ordering only supplies and judges the votes, and its rules for admission are unchanged.
**Reason.** Two handshakes asked the same question, "what did my key sign?", each with its own nonce, timer and way of counting answers. Attestations are unknown to ordering,
and a committee that changes hands will have one ordering for each epoch, so the question belongs to the part that outlasts them.
[forgetting.md](forgetting.md) says why the rules are safe.

## What there was

| | `RollCall` and `Present` | `Recall` and `Recalled` | now |
| --- | --- | --- | --- |
| shows | votes, a finalization, whether the log is whole | attestations | all of these |
| nonce | the lane's, which a consent names | a second one | the lane's |
| repeated | every 300 ms until admitted | every 350 ms until 42 had answered | every 300 ms until both hold |
| answered while the state loads | yes | no | yes |
| answered on a full disk | yes | no | yes |
| answers that a cheat can draw | 400 a second | 400 a second | 10 a second |

## Why no guarantee is lost

A witness attests only if ordering has admitted it **and** 42 peers have answered, as before. Admission gets the same answers as before, one for each peer and call, and its model check is untouched.
Each peer's first answer is read for attestations, as before.

Two rows of the table let more peers count among the 42: those that are loading their state, and those whose disk has failed. Such a peer shows no attestations. But peers keep
attestations only in memory, so the same peer's answer a moment later, after its start, was as empty and did count.

## Options

| Option | Why not |
| --- | --- |
| Drop the attestations, and let the nonce cover them | In a moving world it would do, if every start waited for the certificates up to its nonce's cut. In a halt no such cut comes, and an old log or a consent would lose the one check that it has. |
| Keep the handshake in ordering, and give it the attestations as opaque bytes | They change 63 times in a tick, so the attester would have to share its state behind a lock. And each epoch's ordering would call the roll anew. |
| Move admission to `witness` too | Its rules speak of views and lanes, which are ordering's, and will start afresh in each epoch. |

None of these was built.

## What it costs

Seven simulated witnesses, 200 ms apart, 20 seeds each. The builds are 654f982 and 0b253f3, so other changes lie between them too. Figures are medians, and no run was 0.01 s slower.

| Seconds until signing again | before | after |
| --- | --- | --- |
| one witness killed | 2.61 | 2.61 |
| one wiped | 3.01 | 3.01 |
| all killed, the last of them | 2.97 | 2.96 |

## What we got wrong

**"What a peer shows is genuine, so it can go into the log."** A key that once cheated has signed two hashes for one tick, and one answer could show both. The attester kept the first and the log
the last. That did no harm to a key that was faulty already, but the new assertion that the log holds one hash for a tick would have let a peer stop the process. It was found by asking of each assertion
what a peer can feed it. Now only the first is taken over (`the_first_hash_that_a_peer_shows_for_a_tick_is_logged_and_rules_out_any_other`).

**"A genuine attestation is worth its check."** A witness that has just started has no state yet, so every tick is open to it. A cheat could answer its roll call with 256 attestations that the key had really signed, long ago,
and another cheat with 256 others. One such answer took 211 ms of processor time on the task that every tick goes through, so 21 cheats could add about 4.4 s to every start, and all of it went into the log. `654f982` had the same check.
The missing invariant is that **a check is spent only on a tick that this witness might yet sign**. The lists now wait until the roll call is over, which is before the first signature and after catching up
(`old_attestations_that_a_peer_shows_to_a_witness_that_is_behind_are_never_checked`).

**"No vote left before its sync."** Seed 2811272 halted for good, at 654f982 too. A witness was killed while it wrote a vote to nullify. Its next start read that entry, and the engine sent the vote. Then a power cut took the
entry back, the journal took the gap for a torn end, and a peer showed the vote: a lost log, beside two dead witnesses. Unshown, it would have been a forgotten vote. The missing invariant is that **the journal never drops a complete copy of itself**: each start writes one, and
it was on the disk, behind the gap. It is now kept. The real runtime syncs the file system when it starts, so we do not believe that a real witness could have met this. The simulator's disk is harsher.
We first had the log sync its last segment at every start. That cured the seed too, but repeats what the runtime does. It also shifted the simulator's draws, and
`starved-voters-fetch-a-chain-from-one-peer.toml` then had a tick of 2,008 ms, so that weakness in fetching is not quite gone: without the sync, at f8b0776, 1 of 30 other seeds of that workload has a late tick too. The halt is kept as a workload
(`power-cut-takes-back-a-vote-that-a-restart-had-read.toml`).
