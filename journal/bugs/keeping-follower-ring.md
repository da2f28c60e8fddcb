# Followers that followed each other dropped actions

**Fixed.**

**How it showed.** Two followers each followed a witness and the other. Of 100 admitted actions 25 were never applied, and 50 with one witness down.

**Cause.** An action that came back was refused as `duplicate`, which counted as delivered.

**Fix.** A duplicate goes to the next source. If none takes it, it is offered again after 1.1 s, when gateways have forgotten it. A follower remembers for 5 to 10 s where each action went, and sends it to the next source if it returns. So an action tries every way out of a ring in turn.
Sending only to sources that are nearer to a witness would have no rings, but a cheat could claim to be nearest, and get every action.

**Cost.** One hash and about 50 bytes for each action. A ring that reaches no witness posts an action about 16 times from each follower.

**Tests.** `followers_that_follow_each_other_swallow_no_action`, with five shapes of ring.
