# Model checks of ordering

**Decision.** Stateright explores the rule against censorship and the pacemaker for four witnesses, one of them a cheat. The models call the shipped structs,
and run as unit tests: `crates/ordering/src/cuts/model.rs` and `pacemaker/model/`. [forgetting](forgetting.md) has the third, of rejoining, and [succession](succession.md#the-model) the fourth.
**Reason.** Both rules fail when a cheat tells different peers different things at just the right moments. A script tries the moments that its author thought of,
and a model tries all within its limits. A model in a language of its own would have checked the design, but the holes below were in single lines of the code.
The models found six holes. Three are closed. Three remain: each lets one cheat fail a term, and has a test that expects the counterexample.

To see every state count and counterexample: `cargo test --release -p hollowmere-ordering ::model:: -- --nocapture`.

## The rule against censorship

Each honest witness has a shipped `Lane`, with its `Claims`. The leader runs `Proposer`, on probation or not, and a voter runs `omitted_lane`. A step is one hop.
In every step the cheat gives each peer any of its batches, in any order, and tells it any claims about them. A routine report leaves every 7 hops, and every
fetch takes all three tries, which is 8 hops. The model counts ages instead of reading a clock, so its states repeat and a run has no end in time.

| What the owner signed | The promise | States |
| --- | --- | --- |
| Two rivals | No honest voter complains of an honest leader | 143,760 |
| Two batches in a row | The same | 158,682 |
| 33 batches, claimed at their true size or at the largest | The same | 2,005 each |
| One batch, and it is honest | A cut that leaves it out earns a complaint after `Pace::inclusion`, a report and two hops: 26 hops | 458 |

The model finds four planted bugs. One is the rule of 7101467, in which a report was one tip: the cheat frames a leader with 33 batches, and also with a fork.
The others are a witness that makes no second-hand claims, one that makes no first-hand claims, and a leader that never fetches.

**What it found.** At 57aa7b3 a fetch was limited by the *largest* size that anybody claimed. A cheat that claimed 33 small batches at 256 KiB each made the leader
fetch two at a time, and a voter complained after 17 hops. Each claimer now has its own window.

**What it leaves out.** There is one lane, and no cut becomes final during a run. No batch is heavy, has a bad signature or waits to be checked, so the model says
nothing about bandwidth, prices or a lane's bounds. The honest lose no message, and all send their routine reports in the same hop. A league needs more than four
witnesses. The rules for when to report and when to fetch are the model's own copy of `lanes/reports.rs`, and so is the rule of 7101467, less its guess about
tips that it could not follow. A fork with a third batch on top did not finish in 15 s, and was split into the first two rows.

## The pacemaker

Each honest witness has a shipped `Pacemaker` and `Votes`, over an engine of some thirty lines that notarizes, nullifies and finalizes with three votes, and passes
on every quorum. A hop is 100 ms. The cheat sends any peer its proposals, bids, backings, complaints and votes, and any notarization or
nullification that its own vote completes. A run covers one term, or the end of one term and all of the next. Every run checks four promises:

1. A term ends, or makes the due tick final, within its last deadline and two hops.
2. Nobody gives up an honest leader.
3. A term succeeds if its best bid is honest. A mute witness makes no bid, so it must cost no term.
4. A replaced leader does not win the next draw.

The times count from when the first witness begins the term, or the tick falls due, until the first sees the tick final or the term ended. The rest follow within a hop.

| The term | The cheat's messages | States | Longest, in hops | Promises broken |
| --- | --- | --- | --- | --- |
| An honest leader's, also with its proposal lost to one voter | any | 58 | 4 | |
| A cheating leader's | any | 15,995 | 10 | |
| An honest heir's, after an honest leader | any | 2,697 | 3 | |
| Any after a failed one, with a mute witness in every place and every order of lots | none | 38,136 | 5.6 | |
| A draw whose best bid is honest and in time | any | 7,806 | 5.6 | |
| A draw after a cheating leader, whose lot is the lowest | 3 | 17,848 | 5.6 | |
| A draw whose best bid is honest, but is made late | 4 | 17,704 | 10.9 | 2 and 3 |
| An honest heir's, after a cheating leader | 3 | 12,040 | 8 | 2 and 3 |
| One whose best bid is the cheat's, as heir or by lot | 2 | 116,002 | 11 | 2 |

So with one cheat of four, who leads, a due tick is final within 10 + 8 + 5.6 + 1 = **24.6 hops, and 11 more for each draw that the cheat spoils**. The model
puts no limit on the number of those, because of the first open hole below.

The model finds four planted bugs: backing before `Pace::bidding` is over, not following `Votes::supported`, giving up on one complaint, and deadlines that a
leader's messages put off.

### What it found

Closed:

- **A worse bid than its own.** Witnesses begin a term up to a hop apart, so a backing can take two hops. The best bidder does not count its own backing. So it
  drew with only the cheat's, and voted for any bid that the cheat liked, even the replaced leader's. Now nobody chooses a worse bid than it backed.
- **Two bids from one honest witness.** A witness bids again when it learns of a newer notarization. Voters took the first bid that their ledger allowed, and a
  nullification that the cheat showed to only one of them made them differ. They now take the last, which every ledger allows.

Open:

1. **A late best bid.** The cheat shows the nullification early to one witness, and adds its own bid to make a majority. The best bidder gives up a hop later, and its
   bid takes another, so the early witness backs and chooses a different one. Nothing keeps the cheat from doing so in every draw. With `Pace::bidding` at 2.1 hops, before there were deputies,
   the model found no such split, for any number of messages, but every draw took 6.6 hops instead of 5.6. `Pace::backing` at 2.1 hops only raised the price to 5 messages.
2. **An heir's two bids.** Voters choose an heir at once, so one may take its first bid just before the second arrives. A cheating leader can arrange that.
3. **A notarization that comes too late.** A cheat with the best bid splits the draw, waits until one witness has nullified, and then completes an honest bid's
   notarization. That leader can finalize nothing, and ranks as replaced in the cheat's stead.

### What it leaves out

- A message between the honest takes exactly one hop. None is lost, except the leader's proposal to one voter in one test, so the room for a resend is not checked.
- Only one tick is due. So nobody complains of a slow leader, and no honest leader proposes a view ahead. The engine does not vote a view ahead either.
- A voter can vote for a cut at once, without a fetch. No bid is invalid, and tickets are taken as true. The hop is not measured, and there is no backoff.
- No deputy is drawn, since the term that fails has no tickets. So a draw stands where a deputy might lead, and witnesses never differ about who the deputy is.
- The cheat can use a vote only from the next moment at which anything happens, which may be a hop later. That is why the first open hole shows only after an heir's
  failed term, whose timers add moments between the hops. Nothing in the rules confines it to that case, so the rows without a breach hold only for such a cheat.
- The cheat acts at whole hops and whenever something else happens to its victim, and at most two of its messages may be needed for one effect. It never sends a
  finalization. In one run it makes the same bid to a given peer, on the final view or on the newest notarized one.
- A cheating leader pulses all the time, but may make any witness give it up at any whole hop. That stands for silence, invalid cuts and a second cut in one view.
- A term that is to fail is given up within two hops of the run's start. The sum over runs assumes that every change of term looks like one of those.
- Where the table gives a number of messages, the cheat sends no more than so many in a run, apart from those that make witnesses give a failing term up.

## What failed

The first model of the pacemaker let the cheat send any three messages at any moment, and ran until the tick was final. After 15 s it had got one hop into the run.
Three things made it small enough. A witness's outcomes in each situation are worked out once. A message is sent only at the moment when it changes something, since
it could as well have come then. And a run covers one change of term. Even so a cheat with the best bid needs a limit: 2 messages make 28,332 states, and 3 make 267,701.
