# What ages out, and what happens on the far side

**Decision.** Whatever a witness drops by age must be something that it can get again, or that nobody needs any more. `crates/lab/tests/long_faults.rs` ends a halt, a cut and a pause on both sides of each span of ordering.
**Reason.** No test had a fault of over five minutes beside distance and players, and [a lane died](bugs/dead-lane-after-a-long-fault.md) just beyond that. Ticks are 600 ms here. After a halt, 512 of them pass in about 5 s.

## Ordering

| Constant | Span | What ages out | Beyond it |
| --- | --- | --- | --- |
| `wants::LAPSE` | 1.5 s | a request for a batch or a cut | Whoever still needs it asks again in each round. |
| `gate::ASK_MEMORY` | 1.8 s | an unsure peer's question | It asks every 300 ms. |
| `admission::HALT` | 2.5 s | the belief that the world moves | The engine starts without a nonce. |
| `LATE_MEMORY` | 3 s | a late certificate | The door opens fully. |
| `STRAY_TICKS` | 8 ticks | a batch that this witness does not claim | It is fetched again if a cut names it. The owner keeps its own. |
| `TWIN_MEMORY` | 5 s | a twin | The witness draws a new nonce. |
| `LEFT_OUT_CUTS` | 16 cuts | the belief that its lane is named | The door shuts, and the witness is not ready. |
| `ANSWER_LIFE` | 15 s | a peer's word on the time | Pings renew it. |
| `FETCHED_TICKS`, `UNSAVED_TICKS_MAX` | 32 ticks | nothing: they bound how far fetching and signing run ahead | |
| `RATIONED_TICKS` | 64 ticks | a lane's fork | The lane is fetched without rations. |
| `Action::LIFE_TICKS` | 100 ticks | an action | It is rejected as expired. |
| `TICKS_AHEAD_MAX`, and 32 more | 128 and 160 ticks | final cuts' batches | History brings those ticks. |
| `ORPHAN_TICKS` | 512 ticks | a claimed batch that no cut names | It is fetched again from its owner, which keeps it. |
| `mark::AGE_MAX` | 10 min | a stopped witness's mark | It starts unsure, and needs sure peers or a vouch. |
| `engine::TIMEOUT` | 10, 20 and 30 min | a view without a proposal, one without a notarization, and a term | The engine gives the term up by itself. |
| `DOUBT_MAX` | 15 min | doubt of a clock that jumped | The clock is believed: [T9](bugs/T9-clocks-ahead.md). |

These count something else than time, so a fault's length does not decide them. The storms and the seeds meet them.

| Constant | Span | Beyond it |
| --- | --- | --- |
| `view_retention` | 8 views | The newest finalization stands for older views, and is repeated. |
| `VOTES_KEPT`, `seconding::KEPT` | 40 and 256 votes | The engine repeats the one vote without which a view cannot end. |
| `QUORUMS_MAX`, `OFFERS_MAX`, `ROOMS_KEPT` | 6 quorums, 4 offers, 4 views | Quorums are fetched, and bids repeated. |
| `FAILED_TERMS_MAX`, `FETCHING_TERMS_MAX`, `TRUSTING_TERM_EVERY` | 8, 16 and 32 terms | Deadlines grow, and bids name only what all hold. |
| `PINGS_MAX` | 8 pings | The backoff finds the pace. |
| `packing::KEPT_BATCHES` | 1,024 batches | The receiver asks for the dictionary. |
| `EPOCHS_KEPT` | 2 epochs | The mark forgets an epoch that is over. |
| `TERM_VIEWS` | a million views, or a week | The leader changes. No test runs so long. |

## The rest of a witness

Only those up to 30 minutes that a halt, a cut or a pause of a witness can reach lie within the lengths of that test.

| Constant | Span | What ages out |
| --- | --- | --- |
| `Lease::LENGTH`, `Proof::WAIT_MAX` | 2 and 4 s | the proof that the newest tick is the present |
| `PeerTable`'s silences | 1.8 and 20 s | a peer, and its report |
| `quic::SILENCE_MAX`, `CALL_TIME_MAX`, followers' `SILENCE_MAX` | 5, 6 and 2 s | a link, a call, and a follower's link |
| `ANSWER_AGE_MAX`, `PATH_MEMORY` | 6 and 10 s | a twin's answer, and a path's round trip |
| `NOTICE_LIFE`, `PONG_LIFE` | 10 and 15 s | a peer's stop, and its clock |
| `DOWNLOAD_AFTER`, `SHORTCUT_TICKS_MIN`, `REPLAY_TICKS_MAX` | 8 s, 50 and 400 ticks | the hope to replay: the witness downloads |
| `ABSENT_PEERS_WAIT` | 60 s | the wait for absent holders of a record or a state |
| `EVIDENCE_TICKS`, `WINDOW_TICKS`, `HOUSEKEEPING_LAG_MAX` | 4, 256 and 256 ticks | attestations, and states that wait for a checkpoint |
| `FAREWELL_TICKS`, `NOTICE_TICKS` | 32 and 200 ticks | the old epoch, and a hand-over's notice |
| a reopening's bar | 128 ticks | that a member was not counted |
| [offences](../docs/internals/timeouts.md) | 0.6 s to a day | a penalty |
| `PIN_IDLE_MAX`, `PIN_AGE_MAX` | 15 s and 6 min | a state that a peer downloads |
| `SETTLE_TICKS`, `RECALL_TICKS_MAX` | 32 and 128 ticks | an epoch's wait for motions, and how far a stream recalls |
| `cold_keys::FRESH_TICKS` | 1,000 ticks | a new seat's right to adopt a cold key without notice |
| `motion::LIFE_MS`, `ROTATION_GAP_MS` | 30 days | a motion, and the gap between two rotations |
| `NOTICE_TICKS_USUAL` | 3 days | an amendment's notice |
| `FRESH_DAYS`, `SETTLED_DAYS`, `WHOLE_DAYS`, `LAPSE_DAYS` | 1, 2, 3 and 7 days | pledges, and whole copies of shared history |
| `lapse_ticks` | 28 days with a million slots | an idle citizen who earned nothing |
